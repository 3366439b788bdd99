package io.syncline.storage;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.storage.migration.ReplicaSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The schema of an exporting site, as a pragma that SQLite ignores. Its value is a string with the
 * hash of each version, and then each table with its id and its columns, as in {@code '1f' '2e';
 * "job" 1 ("id" 1 0, "price" 3 1)}. A column has its id, and 1 if a migration converted its values.
 */
final class ExportedSchema {
  static final String PRAGMA_PREFIX = "PRAGMA syncline_exported_schema = ";

  record ExportedColumn(int id, boolean isConverted) {}

  /** The keys of {@code columnsByName} are case-folded. */
  record ExportedTable(int id, Map<String, ExportedColumn> columnsByName) {}

  private final List<Long> hashes = new ArrayList<>();
  private final Map<String, ExportedTable> tablesByName = new HashMap<>();

  /** Parses the result of {@link #formatPragma}. */
  ExportedSchema(String pragmaSql) {
    List<Token> pragma = Tokenizer.tokenize(pragmaSql);
    TokenCursor cursor =
        new TokenCursor(Tokenizer.tokenize(pragma.get(pragma.size() - 1).getName()));
    cursor.readUntil(";").forEach(hash -> hashes.add(Long.parseUnsignedLong(hash.getName(), 16)));
    while (cursor.skipIfAt(";")) {
      String name = cursor.readToken().getName();
      ExportedTable table =
          new ExportedTable(Integer.parseInt(cursor.readToken().text()), new HashMap<>());
      for (List<Token> column : cursor.readList()) {
        table.columnsByName.put(
            SqlText.foldCase(column.get(0).getName()),
            new ExportedColumn(
                Integer.parseInt(column.get(1).text()), column.get(2).text().equals("1")));
      }
      tablesByName.put(SqlText.foldCase(name), table);
    }
  }

  static String formatPragma(ReplicaSchema schema) {
    StringBuilder text = new StringBuilder();
    Catalog catalog = schema.getCatalog();
    for (int version = 1; version <= catalog.getVersion(); version++) {
      text.append(Text.format("'%x' ", schema.getSchemaHash(version)));
    }
    for (Table table : catalog.getLiveTables()) {
      text.append(
          Text.format(
              ";\n  %s %d (%s)",
              ExportStatements.quoteName(table),
              table.getId(),
              ExportStatements.joinColumns(
                  table.getLiveColumns(),
                  column ->
                      Text.format(
                          "%s %d %d",
                          ExportStatements.quoteName(column),
                          column.id(),
                          isConverted(table, column) ? 1 : 0),
                  ", ")));
    }
    return PRAGMA_PREFIX + SqlText.quoteString(text.toString());
  }

  private static boolean isConverted(Table table, Column column) {
    return column.derivation() != null && !table.getLineage().isExactCopy(column.id());
  }

  /** Returns the last version that both sites have applied. Ids up to it mean the same on both. */
  int findCommonVersion(ReplicaSchema other) {
    int version = Math.min(hashes.size(), other.getVersion());
    while (version > 0 && hashes.get(version - 1) != other.getSchemaHash(version)) {
      version--;
    }
    return version;
  }

  @Nullable ExportedTable findTable(String name) {
    return tablesByName.get(SqlText.foldCase(name));
  }
}
