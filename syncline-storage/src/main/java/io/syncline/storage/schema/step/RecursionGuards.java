package io.syncline.storage.schema.step;

import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.UserTriggers;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import java.util.List;

/** Keeps triggers from firing inside their own bodies while recursive_triggers is on. */
final class RecursionGuards {
  private static final String TABLE = "_syncline_running_trigger";

  private RecursionGuards() {}

  /**
   * RAISE(IGNORE) would skip the guard's reset. On a replicated table, recreating {@code trigger}
   * would change its order among the capture triggers.
   */
  static boolean canGuard(SchemaObject trigger) {
    return SqlText.isLocalName(trigger.tableName())
        && !trigger.parseSql().containsSequence("RAISE", "(", "IGNORE");
  }

  /** Takes {@code triggers} in creation order. The caller rolls back if {@code work} fails. */
  static void runGuarded(Database database, List<SchemaObject> triggers, Runnable work) {
    // WITHOUT ROWID preserves last_insert_rowid().
    database.executeScript("CREATE TABLE main." + TABLE + "(id PRIMARY KEY) WITHOUT ROWID");
    for (int index = 0; index < triggers.size(); index++) {
      triggers.get(index).drop(database);
      database.executeScript(addGuard(triggers.get(index), index));
    }
    work.run();
    for (SchemaObject trigger : triggers) {
      trigger.drop(database);
      database.executeScript(trigger.sql());
    }
    database.executeScript("DROP TABLE main." + TABLE);
  }

  private static String addGuard(SchemaObject trigger, int id) {
    List<Token> tokens = trigger.parseSql().getTokens();
    int bodyStart = UserTriggers.findBeginToken(trigger.sql()).getEnd();
    return UserTriggers.addCondition(
        Text.format(
            "%1$s INSERT INTO %3$s VALUES (%4$d); %2$s DELETE FROM %3$s WHERE id = %4$d; END",
            trigger.sql().substring(0, bodyStart),
            trigger.sql().substring(bodyStart, tokens.get(tokens.size() - 1).start()),
            TABLE,
            id),
        Text.format("NOT EXISTS(SELECT 1 FROM %s WHERE id = %d)", TABLE, id));
  }
}
