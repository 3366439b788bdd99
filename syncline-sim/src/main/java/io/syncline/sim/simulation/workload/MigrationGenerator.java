package io.syncline.sim.simulation.workload;

import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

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

  /** Returns an addition, a rename, a swap of names, a drop, a re-addition or a transform. */
  public String generateMigration(List<ItemColumn> currentColumns) {
    List<ItemColumn> columns = new ArrayList<>(currentColumns);
    Collections.shuffle(columns, new Random(random.nextLong()));
    String first = columns.get(0).name();
    String second = columns.get(1).name();
    int newId = nextColumnId++;
    String newName = "c" + newId;
    return switch (random.nextInt(columns.size() > MIN_COLUMN_COUNT ? 8 : 7)) {
      case 0, 1 -> formatAddition(newId, newName);
      case 2 -> formatRename(first, newName);
      case 3 ->
          formatRename(first, newName)
              + formatRename(second, first)
              + formatRename(newName, second);
      case 4 -> formatDrop(first) + formatAddition(newId, first);
      case 5 -> formatBackfill(columns.get(0), columns.get(0).createSuccessor(newId, newName));
      case 6 -> formatRebuild(columns, columns.get(0).createSuccessor(newId, first));
      default -> formatDrop(first);
    };
  }

  private static String formatBackfill(ItemColumn source, ItemColumn target) {
    return Text.format(
        "ALTER TABLE item ADD %s; UPDATE item SET %s = '%d:' || %s; %s",
        target.formatDefinition(),
        target.name(),
        target.id(),
        source.name(),
        formatDrop(source.name()));
  }

  /** Gives the table the order of {@code columns}, and converts the first to {@code target}. */
  private static String formatRebuild(List<ItemColumn> columns, ItemColumn target) {
    List<ItemColumn> copied = columns.subList(1, columns.size());
    return Text.format(
        "CREATE TABLE new_item(id INT NOT NULL PRIMARY KEY, %s, %s);"
            + " INSERT INTO new_item SELECT id, '%d:' || %s, %s FROM item;"
            + " DROP TABLE item; ALTER TABLE new_item RENAME TO item;",
        target.formatDefinition(),
        copied.stream().map(ItemColumn::formatDefinition).collect(Collectors.joining(", ")),
        target.id(),
        target.name(),
        copied.stream().map(ItemColumn::name).collect(Collectors.joining(", ")));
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
