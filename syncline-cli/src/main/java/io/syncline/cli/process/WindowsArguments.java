package io.syncline.cli.process;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the command line that the Windows launcher passes in an environment variable. */
public final class WindowsArguments {
  private static final Pattern TOKEN =
      Pattern.compile("(\\\\*+)(\"++)|[ \\t]++|\\\\++|[^ \\t\"\\\\]++");

  private WindowsArguments() {}

  /** Returns {@code jvmArguments} unless that launcher started this process. */
  public static String[] resolveArguments(String[] jvmArguments) {
    String variable = System.getProperty("syncline.argumentVariable");
    return variable == null
        ? jvmArguments
        : splitCommandLine(System.getenv().getOrDefault(variable, "")).toArray(String[]::new);
  }

  /** Follows the quoting rules of the Microsoft C runtime. */
  static List<String> splitCommandLine(String commandLine) {
    List<String> arguments = new ArrayList<>();
    StringBuilder argument = null;
    boolean isQuoted = false;
    for (Matcher token = TOKEN.matcher(commandLine); token.find(); ) {
      if (token.group().isBlank() && !isQuoted) {
        if (argument != null) {
          arguments.add(argument.toString());
        }
        argument = null;
        continue;
      }
      argument = argument == null ? new StringBuilder() : argument;
      if (token.group(2) == null) {
        argument.append(token.group());
        continue;
      }
      int backslashCount = token.group(1).length();
      argument.append("\\".repeat(backslashCount / 2)).append("\"".repeat(backslashCount % 2));
      for (int quoteCount = token.group(2).length() - backslashCount % 2;
          quoteCount > 0;
          quoteCount--) {
        if (isQuoted && quoteCount > 1) {
          argument.append('"');
          quoteCount--;
        } else {
          isQuoted = !isQuoted;
        }
      }
    }
    if (argument != null) {
      arguments.add(argument.toString());
    }
    return arguments;
  }
}
