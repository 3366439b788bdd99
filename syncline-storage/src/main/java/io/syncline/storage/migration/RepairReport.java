package io.syncline.storage.migration;

import java.util.ArrayList;
import java.util.List;

/**
 * The result of a repair, which its steps append to.
 *
 * @param problems what the user must still resolve, each with its remedy
 */
public record RepairReport(List<String> actions, List<String> problems) {
  public RepairReport() {
    this(new ArrayList<>(), new ArrayList<>());
  }
}
