package io.syncline.storage.drift;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import io.syncline.storage.sqlite.Affinities;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives a replicated table its published name and definition again, keeping its rows. */
final class TableRestoration {
  private static final String CHANGED_TABLE = "_syncline_changed_table";

  private final Database database;
  private final Table table;
  private final SchemaObject definition;
  private final TableInfo expected;
  private final List<String> report;
  private final Map<Column, Value> driftedDefaults = new HashMap<>();
  private final String copyName;

  /**
   * The quoted names of the changed definition's stored columns, by whether the published one has
   * them.
   */
  private Map<Boolean, List<String>> namesByIsPublished = Map.of();

  /**
   * Replicated data that DDL removed and that only a reference can supply.
   *
   * @param affinitiesByColumn the columns whose values were converted to another affinity
   */
  record Loss(
      boolean isWholeTable, List<Column> columns, Map<Column, Affinity> affinitiesByColumn) {
    static final Loss NONE = new Loss(false, List.of(), Map.of());
    static final Loss WHOLE_TABLE = new Loss(true, List.of(), Map.of());

    boolean hasConvertedKey(Table table) {
      return table.getKeyColumns().stream().anyMatch(affinitiesByColumn::containsKey);
    }
  }

  TableRestoration(Database database, Database emptyCopy, Table table, List<String> report) {
    this.database = database;
    this.table = table;
    this.report = report;
    copyName = SchemaObject.findUnusedName(database, "local_recovered_" + table.getName());
    definition = SchemaObject.find(emptyCopy, "table", table.getName()).orElseThrow();
    expected = TableInfo.readTable(emptyCopy, table.getName());
  }

  /**
   * Renames the columns back, through temporary names because of swaps. ALTER TABLE keeps each
   * column's position, and it cannot drop a column that capture reads.
   */
  void undoColumnRenames() {
    List<ColumnInfo> present = TableInfo.readTable(database, table.getName()).columns();
    List<Integer> positions =
        IntStream.range(0, Math.min(present.size(), expected.columns().size()))
            .filter(
                index -> !present.get(index).name().equals(expected.columns().get(index).name()))
            .boxed()
            .toList();
    for (ColumnInfo added : present.stream().skip(expected.columns().size()).toList()) {
      if (expected.findColumn(added.name()).isPresent()) {
        TableInfo current = TableInfo.readTable(database, table.getName());
        String name = "added_" + added.name();
        while (current.findColumn(name).isPresent() || expected.findColumn(name).isPresent()) {
          name += "_";
        }
        renameColumn(added.name(), name);
        report.add(
            Text.format(
                "renamed the added column %s.%s to %s", table.getName(), added.name(), name));
      }
    }
    positions.forEach(index -> renameColumn(present.get(index).name(), "_syncline_" + index));
    for (int index : positions) {
      String name = expected.columns().get(index).name();
      renameColumn("_syncline_" + index, name);
      report.add(
          Text.format(
              "renamed column %s.%s back to %s", table.getName(), present.get(index).name(), name));
    }
  }

  /**
   * Returns whether ALTER TABLE ADD COLUMN explains the present definition. Any other one comes
   * from a rebuild, which copies the rows without capture.
   */
  boolean hasOnlyAddedColumns() {
    String publishedSql = definition.sql().replace("\"", "");
    String sql =
        SchemaObject.find(database, "table", table.getName())
            .map(SchemaObject::sql)
            .orElse("")
            .replace("\"", "");
    List<ColumnInfo> columns = TableInfo.readTable(database, table.getName()).columns();
    int insertionIndex = Arrays.mismatch(sql.toCharArray(), publishedSql.toCharArray());
    return columns.size() > expected.columns().size()
        && columns.subList(0, expected.columns().size()).equals(expected.columns())
        && sql.endsWith(publishedSql.substring(insertionIndex));
  }

  /** Recreates the table. It must have no trigger, and no index other than automatic ones. */
  Loss rebuildTable() {
    TableInfo present = TableInfo.readTable(database, table.getName());
    if (present.columns().isEmpty()) {
      database.executeScript(definition.sql());
      report.add("restored table " + table.getName() + " from the reference");
      return Loss.WHOLE_TABLE;
    }
    table.getCellColumns().forEach(this::readDriftedDefault);
    // The legacy rename leaves other tables' foreign keys pointing at the original name.
    database.executeScript(
        Text.format(
            "PRAGMA legacy_alter_table = ON; ALTER TABLE %s RENAME TO %s; PRAGMA legacy_alter_table = OFF",
            quoteIdentifier(table.getName()), CHANGED_TABLE));
    database.executeScript(definition.sql());
    Loss loss = findLoss(present);
    namesByIsPublished =
        present.getStoredColumns().stream()
            .map(ColumnInfo::name)
            .collect(
                Collectors.partitioningBy(
                    name -> expected.findColumn(name).isPresent(),
                    Collectors.mapping(SqlText::quoteIdentifier, Collectors.toList())));
    boolean hasExtraColumns = !listColumnNames(false).isEmpty();
    if (!loss.isWholeTable() && !tryCopyRows(loss, findRowidName(present))) {
      loss = Loss.WHOLE_TABLE;
    }
    if (loss.isWholeTable() || hasExtraColumns) {
      // The copy has no constraints: a foreign key would restrict the deletes of its parent.
      database.executeScript(
          Text.format(
              "CREATE TABLE %s AS SELECT %s FROM %s",
              quoteIdentifier(copyName),
              present.getStoredColumns().stream()
                  .map(column -> quoteIdentifier(column.name()))
                  .collect(Collectors.joining(", ")),
              CHANGED_TABLE));
    }
    database.executeScript("DROP TABLE " + CHANGED_TABLE);
    if (loss.isWholeTable()) {
      report.add(
          Text.format(
              "restored table %s from the reference, because its key had changed; %s keeps the rows that it had",
              table.getName(), copyName));
      return loss;
    }
    report.add(
        "restored the definition of table "
            + table.getName()
            + (hasExtraColumns ? "; " + copyName + " keeps its added columns" : ""));
    return loss;
  }

  private List<String> listColumnNames(boolean isPublished) {
    return namesByIsPublished.getOrDefault(isPublished, List.of());
  }

  /**
   * Describes the rows of the local_recovered_* copy that can have a write which is in no edit,
   * because its key or column has no published counterpart. Call it once the rows are recovered.
   */
  Optional<String> findUnrecordedRows(Loss loss) {
    List<String> addedNames = listColumnNames(false);
    List<String> publishedNames = listColumnNames(true);
    if ((addedNames.isEmpty() && publishedNames.isEmpty())
        || (!loss.isWholeTable() && (addedNames.isEmpty() || loss.columns().isEmpty()))) {
      return Optional.empty();
    }
    String keyCondition =
        table.getKeyColumns().stream()
            .map(column -> quoteIdentifier(column.name()))
            .map(name -> Text.format("restored.%1$s = copied.%1$s", name))
            .collect(Collectors.joining(" AND "));
    // An added column can be a lost one under another name.
    String renamedCondition =
        loss.columns().stream()
            .map(
                column ->
                    "("
                        + formatAnyEquals(addedNames, "restored." + quoteIdentifier(column.name()))
                        + ")")
            .collect(Collectors.joining(" AND "));
    long rowCount =
        loss.isWholeTable()
            ? database.queryLong("SELECT count(*) FROM " + quoteIdentifier(copyName))
            : database.queryLong(
                Text.format(
                    "SELECT count(*) FROM %s AS copied JOIN %s AS restored ON %s WHERE NOT (%s)",
                    quoteIdentifier(copyName),
                    quoteIdentifier(table.getName()),
                    keyCondition,
                    renamedCondition));
    return rowCount == 0
        ? Optional.empty()
        : Optional.of(
            Text.format(
                "cannot tell whether %,d rows of %s have missed writes: %s. %s keeps them as they were; sync, then repeat any intended write with `syncline sql`",
                rowCount,
                table.getName(),
                loss.isWholeTable()
                    ? "their key had changed"
                    : "an added column can be a renamed one, and has other values",
                copyName));
  }

  private static String formatAnyEquals(List<String> copiedNames, String valueSql) {
    return copiedNames.stream()
        .map(name -> "copied." + name + " IS " + valueSql)
        .collect(Collectors.joining(" OR "));
  }

  /** Returns the defaults that the columns had before {@link #rebuildTable}. */
  Map<Column, Value> getDriftedDefaults() {
    return driftedDefaults;
  }

  private void readDriftedDefault(Column column) {
    Optional<String> defaultSql =
        database.queryFirst(
            "SELECT dflt_value FROM pragma_table_info(?) WHERE name = ? COLLATE NOCASE AND dflt_value NOT NULL",
            row -> row.getString(0),
            table.getName(),
            column.name());
    if (defaultSql.isEmpty()) {
      return;
    }
    Value value;
    try {
      value =
          database.queryFirst("SELECT " + defaultSql.get(), row -> row.getValue(0)).orElseThrow();
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      // SQLite takes an identifier after DEFAULT as text.
      value = Value.ofText(Tokenizer.tokenize(defaultSql.get()).get(0).getName());
    }
    driftedDefaults.put(column, Affinities.convertValue(database, value, column.affinity()));
  }

  private Loss findLoss(TableInfo present) {
    List<Column> lostColumns = new ArrayList<>();
    Map<Column, Affinity> affinities = new HashMap<>();
    for (Column column : table.getColumns()) {
      ColumnInfo found =
          present.findColumn(column.name()).filter(info -> !info.isGenerated()).orElse(null);
      if (column.isDropped() || (found != null && found.getAffinity() == column.affinity())) {
        continue;
      }
      if (found == null && table.getKeyColumns().contains(column)) {
        return Loss.WHOLE_TABLE;
      } else if (found == null) {
        lostColumns.add(column);
      } else {
        affinities.put(column, found.getAffinity());
      }
    }
    return new Loss(false, lostColumns, affinities);
  }

  /**
   * Returns a name of the hidden rowid, to which local tables can refer, if both tables have one.
   */
  private Optional<String> findRowidName(TableInfo present) {
    boolean hasHiddenRowid =
        !expected.hasRowidAlias()
            && database.queryLong(
                    "SELECT max(wr) FROM pragma_table_list WHERE name IN (?, ?)",
                    CHANGED_TABLE,
                    table.getName())
                == 0;
    return Stream.of("rowid", "_rowid_", "oid")
        .filter(
            name ->
                hasHiddenRowid
                    && expected.findColumn(name).isEmpty()
                    && present.findColumn(name).isEmpty())
        .findFirst();
  }

  /** Returns false, and copies nothing, if keys of another type do not fit the published table. */
  private boolean tryCopyRows(Loss loss, Optional<String> rowidName) {
    List<String> names = new ArrayList<>(rowidName.stream().toList());
    List<String> sources = new ArrayList<>(names);
    for (Column column : table.getColumns()) {
      boolean isLost = loss.columns().contains(column);
      if (!column.isDropped() && (!isLost || needsPlaceholder(column))) {
        names.add(quoteIdentifier(column.name()));
        sources.add(isLost ? createPlaceholder(column).toString() : quoteIdentifier(column.name()));
      }
    }
    try {
      database.executeScript(
          Text.format(
              "INSERT OR ABORT INTO %s(%s) SELECT %s FROM %s",
              quoteIdentifier(table.getName()),
              String.join(", ", names),
              String.join(", ", sources),
              CHANGED_TABLE));
      return true;
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      } else if (loss.hasConvertedKey(table)) {
        return false;
      }
      throw new SynclineException(
          Text.format(
              "cannot repair table %s: its rows do not fit the published definition (%s); correct them and repair again",
              table.getName(), Diagnostics.describeError(e)),
          e);
    }
  }

  /** Returns whether a row that lacks a value of {@code column} gets {@link #createPlaceholder}. */
  static boolean needsPlaceholder(Column column) {
    return column.isNotNull() && column.defaultValue().equals(Value.NULL);
  }

  /** Returns a value for a NOT NULL column until the reference or a merge supplies the real one. */
  static Value createPlaceholder(Column column) {
    return switch (column.affinity()) {
      case TEXT -> Value.ofText("");
      case BLOB -> Value.ofBlob(new byte[0]);
      default -> Value.ofInteger(0);
    };
  }

  private void renameColumn(String name, String newName) {
    database.executeScript(
        Text.format(
            "ALTER TABLE %s RENAME %s TO %s",
            quoteIdentifier(table.getName()), quoteIdentifier(name), quoteIdentifier(newName)));
  }
}
