package io.syncline.storage.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The result of a repair, which its steps append to.
 *
 * @param problems what the user must still resolve, each with its remedy
 * @param tablesWithNewRowids the tables with a missed INSERT whose key SQLite can have assigned, as
 *     it does on every other site without capture
 */
public record RepairReport(
    List<String> actions, List<String> problems, Set<String> tablesWithNewRowids) {
  public RepairReport() {
    this(new ArrayList<>(), new ArrayList<>(), new TreeSet<>());
  }
}
