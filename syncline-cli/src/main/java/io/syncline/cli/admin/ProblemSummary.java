package io.syncline.cli.admin;

import java.util.regex.Pattern;

/**
 * Shortens a problem for the admin server, which sends no keys or values of rows. Those can follow
 * the first clause of any message, for example in an error text of SQLite.
 */
final class ProblemSummary {
  private static final Pattern DETAILS = Pattern.compile("[:;]| ?[(\\[]| ['\"]");

  private ProblemSummary() {}

  static String removeDetails(String message) {
    return DETAILS.split(message, 2)[0];
  }
}
