package io.syncline.storage.schema;

import io.syncline.core.schema.Affinity;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value.StorageClass;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as SQLite's pragmas describe it.
 *
 * @param columns all columns, generated ones included; empty if the table does not exist
 * @param key the primary key, or the constraint that serves as one, in index order
 */
public record TableInfo(
    String name, List<ColumnInfo> columns, List<IndexColumn> key, boolean hasRowidAlias) {
  public static TableInfo readTable(Database database, String name) {
    boolean isStrict =
        database.queryLong("SELECT strict FROM pragma_table_list(?) WHERE schema = 'main'", name)
            != 0;
    List<ColumnInfo> columns =
        database.queryList(
            "SELECT name, type, \"notnull\", pk, hidden FROM pragma_table_xinfo(?)",
            row ->
                new ColumnInfo(
                    row.getString(0),
                    SqlText.foldCase(row.getString(1)),
                    isStrict,
                    row.getBoolean(2),
                    row.getBoolean(3),
                    row.getBoolean(4)),
            name);
    List<String> keyIndexNames = readIndexNames(database, name, "pk");
    if (!keyIndexNames.isEmpty()) {
      return new TableInfo(name, columns, readIndexColumns(database, keyIndexNames.get(0)), false);
    }
    List<IndexColumn> key =
        columns.stream()
            .filter(ColumnInfo::isKey)
            .map(column -> new IndexColumn(column.name(), "BINARY", false))
            .toList();
    return new TableInfo(name, columns, key, !key.isEmpty());
  }

  /** Returns the indexes of one origin, "pk" or "u" (a UNIQUE constraint), in name order. */
  public static List<String> readIndexNames(Database database, String tableName, String origin) {
    return database.queryList(
        "SELECT name FROM pragma_index_list(?) WHERE origin = ? ORDER BY length(name), name",
        row -> row.getString(0),
        tableName,
        origin);
  }

  /**
   * Returns a FROM term that reads the table's own b-tree, never a secondary index. SQLite ignores
   * NOT INDEXED on a WITHOUT ROWID table, which is stored in the index of its primary key.
   */
  public static String formatTableScan(Database database, String tableName) {
    boolean isWithoutRowid =
        database.queryLong("SELECT 1 FROM pragma_index_info(?, 'main')", tableName) != 0;
    return "main."
        + SqlText.quoteIdentifier(tableName)
        + (isWithoutRowid
            ? " INDEXED BY "
                + SqlText.quoteIdentifier(readIndexNames(database, tableName, "pk").get(0))
            : " NOT INDEXED");
  }

  public static List<IndexColumn> readIndexColumns(Database database, String indexName) {
    return database.queryList(
        "SELECT name, upper(coll), \"desc\" FROM pragma_index_xinfo(?) WHERE key",
        row -> new IndexColumn(row.getString(0), row.getString(1), row.getBoolean(2)),
        indexName);
  }

  /** Returns this table with each full UNIQUE index on NOT NULL columns as its key. */
  public List<TableInfo> readAlternativeKeys(Database database) {
    return database
        .queryList(
            "SELECT name FROM pragma_index_list(?) WHERE \"unique\" AND NOT partial ORDER BY origin DESC, iif(origin = 'u', name, -seq)",
            row -> row.getString(0),
            name)
        .stream()
        .map(indexName -> readIndexColumns(database, indexName))
        .filter(terms -> terms.stream().allMatch(this::canBeKeyColumn))
        .map(this::withKey)
        .toList();
  }

  /** Like {@link #findRowidName}, but empty if the rowid is the key. */
  public Optional<String> findHiddenRowidName(Database database) {
    return hasRowidAlias ? Optional.empty() : findRowidName(database);
  }

  /** Returns a name for the rowid, unless the table has none or SQL cannot name it. */
  public Optional<String> findRowidName(Database database) {
    return database.queryLong("SELECT wr FROM pragma_table_list(?)", name) != 0
        ? Optional.empty()
        : Stream.of("rowid", "_rowid_", "oid")
            .filter(alias -> findColumn(alias).isEmpty())
            .findFirst();
  }

  /** Returns the only storage class besides NULL that {@code column} accepts, if there is one. */
  public @Nullable StorageClass findStrictType(ColumnInfo column) {
    return hasRowidAlias && column.isKey() ? StorageClass.INTEGER : column.findStrictType();
  }

  private boolean canBeKeyColumn(IndexColumn term) {
    return findColumn(term.name())
        .filter(column -> column.isNotNull() && !column.isGenerated())
        .isPresent();
  }

  private TableInfo withKey(List<IndexColumn> terms) {
    List<String> keyNames = terms.stream().map(IndexColumn::name).toList();
    return new TableInfo(
        name,
        columns.stream()
            .map(
                column ->
                    new ColumnInfo(
                        column.name(),
                        column.declaredType(),
                        column.isStrict(),
                        column.isNotNull(),
                        keyNames.contains(column.name()),
                        column.isGenerated()))
            .toList(),
        terms,
        false);
  }

  public List<ColumnInfo> getStoredColumns() {
    return columns.stream().filter(column -> !column.isGenerated()).toList();
  }

  public Optional<ColumnInfo> findColumn(String columnName) {
    return columns.stream()
        .filter(column -> SqlText.isSameName(column.name(), columnName))
        .findFirst();
  }

  /** Returns whether rows with different keys always differ in {@code indexColumns}. */
  public boolean isKeyCoveredBy(List<IndexColumn> indexColumns) {
    return key.stream()
        .allMatch(
            keyColumn ->
                indexColumns.stream()
                    .filter(column -> column.name().equals(keyColumn.name()))
                    .anyMatch(
                        column ->
                            hasRowidAlias || column.collation().equals(keyColumn.collation())));
  }

  /** An index term. An expression has an empty name; the collation is in upper case. */
  public record IndexColumn(String name, String collation, boolean isDescending) {
    /** Returns the column as a term of an index or a constraint. */
    public String formatTerm() {
      return Text.format(
          "%s COLLATE %s%s", SqlText.quoteIdentifier(name), collation, isDescending ? " DESC" : "");
    }
  }

  /** A column; {@code declaredType} is case-folded. */
  public record ColumnInfo(
      String name,
      String declaredType,
      boolean isStrict,
      boolean isNotNull,
      boolean isKey,
      boolean isGenerated) {
    public Affinity getAffinity() {
      return Affinity.ofDeclaredType(declaredType, isStrict);
    }

    public @Nullable StorageClass findStrictType() {
      return isStrict && !declaredType.equals("any")
          ? StorageClass.valueOf(getAffinity().name())
          : null;
    }
  }
}
