package io.syncline.storage.localtrigger;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenEditor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.UserTriggers;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.SqlPredicates;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Makes the application's triggers behave as if recursive_triggers were off, while it is on for
 * those of {@link ActionTriggers}: none fires inside itself, or for a row that REPLACE deletes. SQL
 * functions in the triggers maintain a stack of the running ones.
 */
final class RecursionGuards {
  /** A running trigger, or the outermost statement, with the kind of its running statement. */
  private record Frame(int triggerId, boolean isDelete) {}

  private final Deque<Frame> frames = new ArrayDeque<>();
  private final String enterFunction;
  private final String exitFunction;
  private final String statementFunction;
  private int lastTriggerId;

  /** Defines the SQL functions, whose names end with {@code nameSuffix}. */
  RecursionGuards(Database database, String nameSuffix) {
    enterFunction = "_syncline_push_trigger" + nameSuffix;
    exitFunction = "_syncline_pop_trigger" + nameSuffix;
    statementFunction = "_syncline_start_statement" + nameSuffix;
    startStatement(/* isDelete= */ false);
    SqlPredicates.defineFunction(
        database,
        enterFunction,
        arguments -> tryPushFrame(arguments.getInt(0), arguments.getInt(1) != 0));
    SqlPredicates.defineFunction(
        database,
        exitFunction,
        arguments -> {
          frames.pop();
          return false;
        });
    SqlPredicates.defineFunction(
        database,
        statementFunction,
        arguments -> {
          frames.push(new Frame(frames.pop().triggerId(), arguments.getInt(0) != 0));
          return true;
        });
  }

  /** Starts an outermost statement, and discards the frames that a failed one has left. */
  void startStatement(boolean isDelete) {
    frames.clear();
    frames.push(new Frame(0, isDelete));
  }

  String guardApplicationTrigger(SchemaObject trigger) {
    return addCalls(trigger.sql(), ++lastTriggerId, trigger.hasTriggerEvent("DELETE"));
  }

  /** Returns the trigger {@code sql}, which needs no guard, with its frame. */
  String trackTrigger(String sql) {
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

  private String addCalls(String sql, int triggerId, boolean needsDelete) {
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
                statementFunction, tokens.get(index + 1).matches("DELETE") ? 1 : 0));
      }
    }
    return TriggerInstrumentation.addEntryAndExit(
        editor.getSql(),
        Text.format("%s(%d, %d)", enterFunction, triggerId, needsDelete ? 1 : 0),
        exitFunction + "()");
  }
}
