package io.syncline.jdbc;

import io.syncline.core.schema.UniqueComments;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.TableDefinition;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.sqlite.jdbc4.JDBC4DatabaseMetaData;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/** Corrects sqlite-jdbc's metadata, whose regular expression takes a comment for a key's name. */
final class SynclineMetaData extends JDBC4DatabaseMetaData {
  private final SynclineConnection connection;

  SynclineMetaData(SynclineConnection connection) {
    super(connection);
    this.connection = connection;
  }

  @Override
  public ResultSet getPrimaryKeys(@Nullable String catalog, @Nullable String schema, String table)
      throws SQLException {
    List<String> definitions =
        connection.queryTexts(
            "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE AND instr(sql, ?)",
            table,
            UniqueComments.COMMENT);
    if (definitions.isEmpty()) {
      return super.getPrimaryKeys(catalog, schema, table);
    }
    List<String> columnNames =
        connection.queryTexts("SELECT name FROM pragma_table_info(?) WHERE pk ORDER BY pk", table);
    // A result of constants holds no snapshot, even if the application never closes it.
    String keyRows =
        IntStream.range(0, columnNames.size())
            .mapToObj(index -> ", (?, " + (index + 1) + ")")
            .collect(Collectors.joining());
    PreparedStatement query =
        new JDBC4PreparedStatement(
            connection,
            "SELECT NULL AS TABLE_CAT, NULL AS TABLE_SCHEM, ? AS TABLE_NAME, column1 AS COLUMN_NAME, column2 AS KEY_SEQ, ? AS PK_NAME"
                + " FROM (VALUES (NULL, 0)"
                + keyRows
                + ") WHERE column2 ORDER BY column1");
    query.setString(1, table);
    query.setString(2, findKeyName(TableDefinition.parse(definitions.get(0))));
    for (int index = 0; index < columnNames.size(); index++) {
      query.setString(index + 3, columnNames.get(index));
    }
    query.closeOnCompletion();
    return query.executeQuery();
  }

  private static @Nullable String findKeyName(TableDefinition table) {
    return table.getConstraints(Constraint.Kind.PRIMARY_KEY).stream()
        .map(Constraint::tokens)
        .filter(tokens -> tokens.get(0).matches("CONSTRAINT"))
        .map(tokens -> tokens.get(1).getName())
        .findFirst()
        .orElse(null);
  }
}
