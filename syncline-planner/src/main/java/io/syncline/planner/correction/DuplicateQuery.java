package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the stored rows that one UNIQUE constraint would not admit beside a given row.
 *
 * @param columns those that the constraint reads, which are the parameters of {@code sql}
 */
record DuplicateQuery(Table table, LiveTable.Columns columns, String sql) {
  static List<DuplicateQuery> readAll(Database database, LiveTable table) {
    List<DuplicateQuery> queries = new ArrayList<>();
    for (UniqueConstraint constraint : table.getTable().getUniqueConstraints()) {
      SchemaObject.find(database, "index", constraint.indexName())
          .flatMap(index -> readQuery(database, table, index))
          .ifPresent(queries::add);
    }
    return queries;
  }

  private static Optional<DuplicateQuery> readQuery(
      Database database, LiveTable live, SchemaObject index) {
    Table table = live.getTable();
    IndexDefinition definition = IndexDefinition.parse(index.parseSql());
    LiveTable.Columns columns =
        live.resolveColumns(
            Stream.concat(
                    definition.terms().stream().flatMap(List::stream),
                    definition.predicate().stream())
                .map(token -> foldCase(token.getName()))
                .distinct()
                .toList());
    List<String> names = columns.names();
    if (names.isEmpty()) {
      return Optional.empty();
    }
    String selection =
        Text.format(
            "%s WHERE (%s)",
            quoteIdentifier(table.getName()),
            definition.predicate().isEmpty()
                ? "1"
                : SqlText.getSource(index.sql(), definition.predicate()));
    String parameters =
        names.stream()
            .map(name -> Text.format("?%d AS %s", names.indexOf(name) + 1, quoteIdentifier(name)))
            .collect(Collectors.joining(", "));
    List<String> conditions =
        database.queryList(
            "SELECT seqno, coll FROM pragma_index_xinfo(?) WHERE key",
            row ->
                Text.format(
                    "(%1$s) COLLATE %2$s = (SELECT %1$s FROM (SELECT %3$s) AS %4$s)",
                    SqlText.getSource(index.sql(), definition.terms().get(row.getInt(0))),
                    row.getString(1),
                    parameters,
                    selection),
            index.name());
    String keyNames =
        table.getKeyColumns().stream()
            .map(column -> quoteIdentifier(column.name()))
            .collect(Collectors.joining(", "));
    return Optional.of(
        new DuplicateQuery(
            table,
            columns,
            Text.format(
                "SELECT %s FROM %s AND %s",
                keyNames, selection, String.join(" AND ", conditions))));
  }

  /** Returns none if {@code valuesById} lacks a column, or an expression fails on its values. */
  List<RowId> listRows(Database database, Map<Integer, Value> valuesById) {
    try {
      return valuesById.keySet().containsAll(columns.ids())
          ? database.queryList(
              sql,
              row ->
                  new RowId(
                      table.getId(),
                      RowKey.of(
                          table,
                          IntStream.range(0, row.getColumnCount())
                              .mapToObj(row::getValue)
                              .toList())),
              columns.ids().stream().map(valuesById::get).toArray())
          : List.of();
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return List.of();
    }
  }
}
