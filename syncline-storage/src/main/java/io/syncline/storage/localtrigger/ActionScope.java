package io.syncline.storage.localtrigger;

import static java.util.Objects.requireNonNull;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.localtrigger.ReferenceTrace.Event;
import io.syncline.storage.sqlite.SqlPredicates;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects {@link ActionTriggers} with a {@link ReferenceTrace}, through SQL functions. */
final class ActionScope {
  /** What the actions do in one run of a transaction's changes. */
  enum Mode {
    /** They reach every child. */
    UNRESTRICTED,
    /** They reach every child, and {@link #hasReachedChild} tells whether there was one. */
    DETECTING,
    /** None runs, and the firings are added to the trace. */
    TRACING,
    /** ON DELETE actions skip the children that leave their parent in the trace. */
    RESTRICTED
  }

  static final String DETECTION_SQL = "SELECT _syncline_report_action() WHERE changes() > 0";

  static final String IS_WITHHELD_SQL = "_syncline_is_action_withheld()";

  private Mode mode = Mode.UNRESTRICTED;
  private @Nullable ReferenceTrace trace;
  private boolean hasReachedChild;

  /** {@code firingSupplier} returns the running firing, or null outside a local trigger. */
  void defineFunctions(Database database, Supplier<@Nullable TriggerFiring> firingSupplier) {
    SqlPredicates.defineFunction(
        database,
        "_syncline_report_action",
        arguments -> {
          hasReachedChild = true;
          return true;
        });
    SqlPredicates.defineFunction(
        database,
        "_syncline_trace_reference",
        arguments -> {
          TriggerFiring firing = firingSupplier.get();
          if (firing != null) {
            requireNonNull(trace)
                .addEvent(
                    arguments.getInt(0),
                    arguments.getString(1),
                    Event.valueOf(arguments.getString(2)),
                    arguments.getString(3),
                    firing);
          }
          return true;
        });
    SqlPredicates.defineFunction(
        database,
        "_syncline_has_departure",
        arguments -> requireNonNull(trace).hasDeparture(arguments.getInt(0)));
    SqlPredicates.defineFunction(
        database,
        "_syncline_is_leaving",
        arguments -> {
          TriggerFiring firing = firingSupplier.get();
          return firing != null
              && requireNonNull(trace)
                  .isChildLeaving(
                      arguments.getInt(0), arguments.getString(1), arguments.getString(2), firing);
        });
  }

  /**
   * {@code isWithheld} tells whether the running firing must run no ON DELETE action. {@code
   * listener} runs if such an action would have reached a child.
   */
  static void defineWithholdingFunctions(
      Database database, BooleanSupplier isWithheld, Runnable listener) {
    SqlPredicates.defineFunction(
        database, "_syncline_is_action_withheld", arguments -> isWithheld.getAsBoolean());
    SqlPredicates.defineFunction(
        database,
        "_syncline_report_withholding",
        arguments -> {
          listener.run();
          return true;
        });
  }

  /** Returns the statement that reports a withheld action if {@code childrenSql} has a row. */
  static String formatWithholdingReport(String childrenSql) {
    return Text.format(
        "SELECT _syncline_report_withholding() WHERE iif(%s, EXISTS (%s), 0)",
        IS_WITHHELD_SQL, childrenSql);
  }

  /** Returns a call of {@link ReferenceTrace#addEvent}. */
  static String formatEvent(int referenceIndex, String valueSql, Event event, String childSql) {
    return Text.format(
        "_syncline_trace_reference(%d, %s, '%s', %s)", referenceIndex, valueSql, event, childSql);
  }

  /** Returns a call of {@link ReferenceTrace#isChildLeaving}. SQLite runs the subquery once. */
  static String formatLeavingTest(int referenceIndex, String valueSql, String childSql) {
    return Text.format(
        "iif((SELECT _syncline_has_departure(%1$d)), _syncline_is_leaving(%1$d, %2$s, %3$s), 0)",
        referenceIndex, valueSql, childSql);
  }

  /** Runs {@code work} in {@code workMode}. Only TRACING and RESTRICTED need {@code workTrace}. */
  void runInMode(Mode workMode, @Nullable ReferenceTrace workTrace, Runnable work) {
    mode = workMode;
    trace = workTrace;
    try {
      work.run();
    } finally {
      mode = Mode.UNRESTRICTED;
      trace = null;
      hasReachedChild = false;
    }
  }

  Mode getMode() {
    return mode;
  }

  @Nullable ReferenceTrace getTrace() {
    return trace;
  }

  boolean hasReachedChild() {
    return hasReachedChild;
  }
}
