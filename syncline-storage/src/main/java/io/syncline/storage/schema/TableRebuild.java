package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.Text;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.TokenCursor;
import io.syncline.storage.page.TableCopy;
import io.syncline.storage.page.btree.RowidRange;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The copy in which a table's new rows and indexes are built before its migration. If the migration
 * keeps all columns, the copy has only those that the new indexes read.
 */
final class TableRebuild {
  private final String copyName;
  private final String rowidName;
  private final RecordLayout target;
  private final List<SchemaObject> newIndexes;
  private final boolean replacesRows;
  private final TableCopy copy;
  private final List<ColumnInfo> columns;

  /** {@code sourceColumnsByTarget} has the columns of {@code source} that {@code target} keeps. */
  TableRebuild(
      String copyName,
      RecordLayout source,
      RecordLayout target,
      Map<String, String> sourceColumnsByTarget,
      List<SchemaObject> newIndexes) {
    this.copyName = copyName;
    this.target = target;
    this.newIndexes = newIndexes;
    rowidName = source.findRowidName().orElseThrow();
    replacesRows = sourceColumnsByTarget.size() < source.table().columns().size();
    copy = new TableCopy(source.table().name(), copyName, sourceColumnsByTarget);
    Set<String> inputNames = new HashSet<>();
    newIndexes.forEach(
        index ->
            inputNames.addAll(
                target.definition().findInputColumns(skipToTerms(index).getRemainingTokens())));
    columns =
        target.table().columns().stream()
            .filter(column -> replacesRows || inputNames.contains(SqlText.foldCase(column.name())))
            .toList();
  }

  TableCopy getCopy() {
    return copy;
  }

  /** Creates the empty copy, without constraints, and its indexes. */
  void createCopy(Database database) {
    database.executeScript(
        columns.stream()
            .map(this::declareColumn)
            .collect(joining(", ", "CREATE TABLE " + copyName + "(", ")")));
    for (SchemaObject index : newIndexes) {
      database.executeScript(
          Text.format(
              "CREATE INDEX %s ON %s%s",
              getCopyName(index),
              copyName,
              SqlText.getSource(index.sql(), skipToTerms(index).getRemainingTokens())));
    }
  }

  /** Copies the rows in {@code ranges} again. */
  void refreshRows(Database database, List<RowidRange> ranges) {
    List<String> targetNames = new ArrayList<>(List.of(rowidName));
    List<String> sourceNames = new ArrayList<>(targetNames);
    for (ColumnInfo column : columns) {
      String sourceName = copy.sourceColumnsByTarget().get(column.name());
      if (sourceName != null && !column.isGenerated() && !isRowidAlias(column)) {
        targetNames.add(quoteIdentifier(column.name()));
        sourceNames.add(quoteIdentifier(sourceName));
      }
    }
    String condition = " WHERE " + rowidName + " BETWEEN ? AND ?";
    String insertSql =
        Text.format(
            "INSERT OR FAIL INTO %s(%s) SELECT %s FROM main.%s%s",
            copyName,
            String.join(", ", targetNames),
            String.join(", ", sourceNames),
            quoteIdentifier(copy.sourceName()),
            condition);
    for (RowidRange range : ranges) {
      database.execute("DELETE FROM " + copyName + condition, range.first(), range.last());
      database.execute(insertSql, range.first(), range.last());
    }
  }

  /**
   * Returns, by name in the migrated schema, the objects that now hold their B-trees. The table's
   * former rows are in {@code originalName}.
   */
  Map<String, String> mapReplacements(Database database, String originalName) {
    String tableName = target.table().name();
    checkDefinition(database, "table", tableName, target.definition().sql());
    Map<String, String> replacements = new LinkedHashMap<>();
    replacements.put(tableName, replacesRows ? copyName : originalName);
    for (SchemaObject index : newIndexes) {
      checkDefinition(database, "index", index.name(), index.sql());
      replacements.put(index.name(), getCopyName(index));
    }
    return replacements;
  }

  /** Drops the copy's indexes, which have given their entries to the table's. */
  void dropIndexes(Database database) {
    newIndexes.forEach(index -> database.executeScript("DROP INDEX " + getCopyName(index)));
  }

  private String declareColumn(ColumnInfo column) {
    TableDefinition table = target.definition();
    ColumnDefinition definition = table.findColumn(column.name()).orElseThrow();
    Set<Constraint.Kind> keptKinds =
        Set.of(Constraint.Kind.COLLATE, Constraint.Kind.DEFAULT, Constraint.Kind.GENERATED);
    return definition.constraints().stream()
        .filter(constraint -> keptKinds.contains(constraint.kind()))
        .map(constraint -> " " + SqlText.getSource(table.sql(), constraint.tokens()))
        .collect(
            joining(
                "",
                quoteIdentifier(column.name()) + " " + column.getAffinity(),
                isRowidAlias(column) ? " PRIMARY KEY" : ""));
  }

  private boolean isRowidAlias(ColumnInfo column) {
    return column.isKey() && target.table().hasRowidAlias();
  }

  private String getCopyName(SchemaObject index) {
    return copyName + "_" + newIndexes.indexOf(index);
  }

  private static TokenCursor skipToTerms(SchemaObject index) {
    TokenCursor cursor = index.parseSql().skipObjectName();
    cursor.skipPast("ON");
    cursor.readQualifiedName();
    return cursor;
  }

  private static void checkDefinition(Database database, String type, String name, String sql) {
    if (SchemaObject.find(database, type, name)
        .filter(found -> found.sql().equals(sql))
        .isEmpty()) {
      throw new PageWriteAbortedException(type + " " + name + " is not defined as predicted");
    }
  }
}
