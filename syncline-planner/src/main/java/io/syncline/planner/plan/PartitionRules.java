package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.partition.Partitions;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.TargetSchema.TargetTable;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which tables of a partitioned fleet are partitioned, and checks their definitions. */
final class PartitionRules {
  private static final String COPY_ADVICE =
      "create another table with the new definition, copy the rows, and drop this one in a later migration";

  private final Database draft;
  private final Catalog previous;
  private final Diagnostics diagnostics;
  private final Map<Integer, Integer> columnIdsByTableId = new HashMap<>();

  /** The fleet's column name and those that renames have given it, case-folded. */
  private final Set<String> columnNames = new HashSet<>();

  PartitionRules(
      Database draft, Catalog previous, Collection<String> earlierNames, Diagnostics diagnostics) {
    earlierNames.forEach(name -> columnNames.add(foldCase(name)));
    this.draft = draft;
    this.previous = previous;
    this.diagnostics = diagnostics;
  }

  /** Returns {@code catalog}, whose live tables are {@code tables}, with its partition columns. */
  Catalog assignPartitionColumns(Catalog catalog, List<TargetTable> tables) {
    String fleetColumnName = previous.getPartitionColumnName();
    if (fleetColumnName == null) {
      return catalog;
    }
    columnNames.add(foldCase(fleetColumnName));
    for (Table table : previous.getTables()) {
      Column column = table.getPartitionColumn();
      if (column != null) {
        columnIdsByTableId.put(table.getId(), column.id());
        if (!table.isDropped()) {
          columnNames.add(foldCase(catalog.getTable(table.getId()).getColumn(column.id()).name()));
        }
      }
    }
    for (TargetTable table : tables) {
      diagnostics.setLocation("table " + table.table().getName());
      Table origin = table.successor().previous();
      if (origin == null) {
        assignColumn(table);
      } else {
        checkUnchangedRole(origin, table);
      }
    }
    Catalog partitioned = catalog.withPartitionColumns(fleetColumnName, columnIdsByTableId);
    for (Table table : partitioned.getLiveTables()) {
      diagnostics.setLocation("table " + table.getName());
      checkForeignKeys(partitioned, table);
      checkUniqueConstraints(table);
    }
    return partitioned;
  }

  private List<String> listCandidateNames(TargetTable table) {
    return table.successor().info().columns().stream()
        .map(ColumnInfo::name)
        .filter(name -> columnNames.contains(foldCase(name)))
        .toList();
  }

  private void assignColumn(TargetTable target) {
    Table table = target.table();
    List<String> names = listCandidateNames(target);
    if (names.isEmpty()) {
      diagnostics.addChange(Partitions.describeTable(table));
      return;
    } else if (names.size() > 1) {
      diagnostics.addObstacle(
          Text.format(
              "each of the columns %s has the name of a partition column",
              String.join(" and ", names)),
          "rename all but one");
      return;
    }
    String name = names.get(0);
    Column column =
        table.getKeyColumns().stream()
            .filter(key -> isSameName(key.name(), name))
            .findFirst()
            .orElse(null);
    if (column == null || target.successor().info().hasRowidAlias()) {
      diagnostics.addObstacle(
          Text.format(
              column == null
                  ? "the partition column %s is not in the primary key"
                  : "the partition column %s is an INTEGER PRIMARY KEY, whose values Syncline assigns",
              name),
          column == null
              ? Text.format(
                  "declare PRIMARY KEY (%s, ...), or rename the column if every site may hold all rows",
                  name)
              : "declare the table WITHOUT ROWID");
    } else if (!column.isNotNull()
        || (column.affinity() != Affinity.TEXT && column.affinity() != Affinity.INTEGER)
        || column.keyCollation() != Collation.BINARY) {
      diagnostics.addObstacle(
          Text.format(
              "the partition column %s must be TEXT or INTEGER, NOT NULL, and without a collation",
              name),
          Text.format("declare it as %s TEXT NOT NULL", name));
    } else {
      columnIdsByTableId.put(table.getId(), column.id());
      diagnostics.addChange(Partitions.describeTable(table.withPartitionColumn(column.id())));
    }
  }

  private void checkUnchangedRole(Table origin, TargetTable target) {
    Column oldColumn = origin.getPartitionColumn();
    if (oldColumn == null) {
      for (String name : listCandidateNames(target)) {
        if (origin.getLiveColumns().stream().noneMatch(column -> isSameName(column.name(), name))) {
          diagnostics.addObstacle(
              Text.format("a shared table cannot gain the partition column %s", name), COPY_ADVICE);
        }
      }
      return;
    }
    Column column = target.table().getColumn(oldColumn.id());
    if (column.isWidenedKey()
        || column.affinity() != oldColumn.affinity()
        || target.successor().info().hasRowidAlias()) {
      diagnostics.addObstacle(
          Text.format("the partition column %s cannot change its type", column.name()),
          COPY_ADVICE);
    }
  }

  /** A site must hold the parent of each row that it holds. */
  private void checkForeignKeys(Catalog catalog, Table table) {
    Column column = table.getPartitionColumn();
    draft.forEachRow(
        "SELECT id, \"table\", on_delete, on_update FROM pragma_foreign_key_list(?) WHERE seq = 0",
        row -> {
          Table parent = catalog.findLiveTable(row.getString(1)).orElse(null);
          Column parentColumn = parent == null ? null : parent.getPartitionColumn();
          if (parentColumn == null) {
            if (column != null
                && table.getCreatedVersion() == catalog.getVersion()
                && !List.of("NO ACTION", "RESTRICT")
                    .containsAll(List.of(row.getString(2), row.getString(3)))) {
              diagnostics.addWarning(
                  Text.format(
                      "the foreign key from %s to the shared table %s acts only on the partitions of the site that changes the parent; do that at headquarters",
                      table.getName(), row.getString(1)));
            }
          } else if (column == null) {
            diagnostics.addObstacle(
                Text.format(
                    "a shared table cannot refer to the partitioned table %s", row.getString(1)),
                Text.format(
                    "give %s the column %s, or remove the foreign key",
                    table.getName(), parentColumn.name()));
          } else if (!isColumnPair(table, row.getInt(0), column, parentColumn)) {
            diagnostics.addObstacle(
                Text.format(
                    "its foreign key to %s can refer to another partition", row.getString(1)),
                Text.format(
                    "make %s refer to %s.%s in that key, or remove the key",
                    column.name(), row.getString(1), parentColumn.name()));
          }
        },
        table.getName());
  }

  private boolean isColumnPair(Table table, int foreignKeyId, Column column, Column parentColumn) {
    return draft.queryLong(
            """
            SELECT 1 FROM pragma_foreign_key_list(?) AS reference WHERE id = ? AND "from" = ? COLLATE NOCASE
              AND coalesce("to", (SELECT name FROM pragma_table_info(reference."table") WHERE pk = reference.seq + 1)) = ? COLLATE NOCASE""",
            table.getName(),
            foreignKeyId,
            column.name(),
            parentColumn.name())
        != 0;
  }

  private void checkUniqueConstraints(Table table) {
    Column column = table.getPartitionColumn();
    Table origin = previous.findTable(table.getId());
    if (column == null
        || (origin != null
            && origin.getUniqueConstraints().containsAll(table.getUniqueConstraints()))) {
      return;
    }
    for (String indexName :
        draft.queryList(
            "SELECT name FROM pragma_index_list(?) WHERE \"unique\"",
            row -> row.getString(0),
            table.getName())) {
      List<String> names =
          draft.queryList(
              "SELECT coalesce(name, 'an expression') FROM pragma_index_info(?)",
              row -> row.getString(0),
              indexName);
      if (names.stream().noneMatch(name -> isSameName(name, column.name()))) {
        diagnostics.addWarning(
            Text.format(
                "UNIQUE (%s) of %s lacks the partition column %s, so a site checks it only against its own partitions; headquarters lists the duplicates",
                String.join(", ", names), table.getName(), column.name()));
      }
    }
  }
}
