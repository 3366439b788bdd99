package io.syncline.jdbc;

import io.syncline.core.schema.UniqueComments;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.TableDefinition;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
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
    PreparedStatement query =
        new JDBC4PreparedStatement(
            connection,
            "SELECT NULL AS TABLE_CAT, NULL AS TABLE_SCHEM, ?1 AS TABLE_NAME, name AS COLUMN_NAME, pk AS KEY_SEQ, ?2 AS PK_NAME"
                + " FROM pragma_table_info(?1) WHERE pk ORDER BY name");
    query.setString(1, table);
    query.setString(2, findKeyName(TableDefinition.parse(definitions.get(0))));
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
