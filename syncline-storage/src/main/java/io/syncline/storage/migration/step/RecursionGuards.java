package io.syncline.storage.migration.step;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenEditor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.UserTriggers;
import io.syncline.storage.localtrigger.TriggerInstrumentation;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.SqlPredicates;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Makes the application's triggers behave as if recursive_triggers were off, while it is on for
 * those of {@link ForeignKeyActions}: none fires inside itself, or for a row that REPLACE deletes.
 * SQL functions in the triggers maintain a stack of the running ones.
 */
final class RecursionGuards {
  private static final String ENTER_FUNCTION = "_syncline_push_trigger";
  private static final String EXIT_FUNCTION = "_syncline_pop_trigger";
  private static final String STATEMENT_FUNCTION = "_syncline_start_statement";

  /** A running trigger, or the outermost statement, with the kind of its running statement. */
  private record Frame(int triggerId, boolean isDelete) {}

  private final Deque<Frame> frames = new ArrayDeque<>();
  private int lastTriggerId;

  /** Prepares {@code database} for one execution of {@code statement}. */
  RecursionGuards(Database database, SqlStatement statement) {
    frames.push(new Frame(0, statement.containsSequence("DELETE", "FROM")));
    SqlPredicates.defineFunction(
        database,
        ENTER_FUNCTION,
        arguments -> tryPushFrame(arguments.getInt(0), arguments.getInt(1) != 0));
    SqlPredicates.defineFunction(
        database,
        EXIT_FUNCTION,
        arguments -> {
          frames.pop();
          return false;
        });
    SqlPredicates.defineFunction(
        database,
        STATEMENT_FUNCTION,
        arguments -> {
          frames.push(new Frame(frames.pop().triggerId(), arguments.getInt(0) != 0));
          return true;
        });
  }

  String guardApplicationTrigger(SchemaObject trigger) {
    return addCalls(trigger.sql(), ++lastTriggerId, trigger.hasTriggerEvent("DELETE"));
  }

  /**
   * Returns the trigger {@code sql} of a foreign-key action, which always fires, with its frame.
   */
  String trackActionTrigger(String sql) {
    return addCalls(sql, 0, /* needsDelete= */ false);
  }

  private boolean tryPushFrame(int triggerId, boolean needsDelete) {
    boolean fires =
        (!needsDelete || frames.getFirst().isDelete())
            && (triggerId == 0
                || frames.stream().noneMatch(frame -> frame.triggerId() == triggerId));
    if (fires) {
      frames.push(new Frame(triggerId, false));
    }
    return fires;
  }

  private static String addCalls(String sql, int triggerId, boolean needsDelete) {
    SqlStatement trigger = SqlStatement.parse(sql);
    TokenEditor editor = new TokenEditor(trigger);
    List<Token> tokens = trigger.getTokens();
    int beginIndex = tokens.indexOf(UserTriggers.findBeginToken(sql));
    for (int index = beginIndex; index < tokens.size() - 2; index++) {
      Token token = tokens.get(index);
      if (index == beginIndex || token.matches(";")) {
        editor.wrapTokens(
            "",
            token,
            token,
            Text.format(
                " SELECT %s(%d);",
                STATEMENT_FUNCTION, tokens.get(index + 1).matches("DELETE") ? 1 : 0));
      }
    }
    return TriggerInstrumentation.addEntryAndExit(
        editor.getSql(),
        Text.format("%s(%d, %d)", ENTER_FUNCTION, triggerId, needsDelete ? 1 : 0),
        EXIT_FUNCTION + "()");
  }
}
