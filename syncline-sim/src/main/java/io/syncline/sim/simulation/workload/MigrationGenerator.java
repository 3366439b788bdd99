package io.syncline.sim.simulation.workload;

import io.syncline.core.Text;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Generates the migrations of the table {@code item}. */
public final class MigrationGenerator {
  /** Schema version 1. */
  public static final String INITIAL_SCHEMA =
      Text.format(
          """
      CREATE TABLE marker(id INT NOT NULL PRIMARY KEY) WITHOUT ROWID;
      CREATE TABLE item(id INT NOT NULL PRIMARY KEY, %s, %s);
      """,
          new ItemColumn(1, "c1").formatDefinition(), new ItemColumn(2, "c2").formatDefinition());

  private static final int MIN_COLUMN_COUNT = 2;

  private final RandomGenerator random;
  private int nextColumnId = 3;

  public MigrationGenerator(RandomGenerator random) {
    this.random = random;
  }

  /** Returns an addition, a rename, a swap of two names, a drop, or a drop and re-addition. */
  public String generateMigration(List<ItemColumn> currentColumns) {
    List<ItemColumn> columns = new ArrayList<>(currentColumns);
    Collections.shuffle(columns, new Random(random.nextLong()));
    String first = columns.get(0).name();
    String second = columns.get(1).name();
    int newId = nextColumnId++;
    String newName = "c" + newId;
    return switch (random.nextInt(columns.size() > MIN_COLUMN_COUNT ? 6 : 5)) {
      case 0, 1 -> formatAddition(newId, newName);
      case 2 -> formatRename(first, newName);
      case 3 ->
          formatRename(first, newName)
              + formatRename(second, first)
              + formatRename(newName, second);
      case 4 -> formatDrop(first) + formatAddition(newId, first);
      default -> formatDrop(first);
    };
  }

  private static String formatAddition(int id, String name) {
    return "ALTER TABLE item ADD COLUMN " + new ItemColumn(id, name).formatDefinition() + ";";
  }

  private static String formatRename(String oldName, String newName) {
    return "ALTER TABLE item RENAME COLUMN " + oldName + " TO " + newName + ";";
  }

  private static String formatDrop(String name) {
    return "ALTER TABLE item DROP COLUMN " + name + ";";
  }
}
