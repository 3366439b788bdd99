package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.LiteralRules;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.ArrayList;
import java.util.List;

/** Stores the values of an adopted table that sites would otherwise derive differently. */
final class AdoptedValues {
  private AdoptedValues() {}

  /**
   * Completes the records from before an ADD COLUMN whose default depends on the SQLite version,
   * and recomputes the generated zeros that can have a sign.
   */
  static void normalizeRecords(Database database, String tableName) {
    TableInfo table = TableInfo.readTable(database, tableName);
    TableDefinition definition =
        TableDefinition.parse(SchemaObject.find(database, "table", tableName).orElseThrow().sql());
    List<String> conditions = new ArrayList<>();
    for (ColumnInfo column : table.columns()) {
      ColumnDefinition declared = definition.findColumn(column.name()).orElseThrow();
      if (hasVersionDependentDefault(declared, column.getAffinity())) {
        database.executeScript("REINDEX main." + quoteIdentifier(tableName));
        rewriteRecords(database, table, "1");
        return;
      } else if (declared.isStoredGenerated() && column.getAffinity() == Affinity.BLOB) {
        conditions.add(
            Text.format("typeof(%1$s) = 'real' AND %1$s = 0", quoteIdentifier(column.name())));
      }
    }
    if (!conditions.isEmpty()) {
      rewriteRecords(database, table, String.join(" OR ", conditions));
    }
  }

  private static boolean hasVersionDependentDefault(ColumnDefinition column, Affinity affinity) {
    List<Token> tokens = LiteralRules.getDefaultTokens(column);
    return tokens.size() == 1 && !LiteralRules.isPortableDefault(tokens.get(0), affinity);
  }

  /** An UPDATE of any column writes the whole record. It must fire no trigger. */
  private static void rewriteRecords(Database database, TableInfo table, String condition) {
    List<SchemaObject> triggers =
        SchemaObject.readAll(database).stream().filter(SchemaObject::isTrigger).toList();
    database.runInTransaction(
        () -> {
          triggers.forEach(trigger -> trigger.drop(database));
          database.executeScript(
              Text.format(
                  """
                  PRAGMA ignore_check_constraints = ON;
                  UPDATE OR ABORT %1$s SET %2$s = %2$s WHERE %3$s;
                  PRAGMA ignore_check_constraints = OFF
                  """,
                  quoteIdentifier(table.name()),
                  quoteIdentifier(table.getStoredColumns().get(0).name()),
                  condition));
          triggers.forEach(trigger -> database.executeScript(trigger.sql()));
        });
  }
}
