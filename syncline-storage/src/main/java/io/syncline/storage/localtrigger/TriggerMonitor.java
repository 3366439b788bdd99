package io.syncline.storage.localtrigger;

import static io.syncline.storage.localtrigger.TriggerInstrumentation.ENTER_FUNCTION;
import static io.syncline.storage.localtrigger.TriggerInstrumentation.EXIT_FUNCTION;

import io.syncline.core.schema.ValidationError;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StepLimit;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.localtrigger.ActionScope.Mode;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.sqlite.SqlPredicates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Observes the start and the end of each firing of a local trigger, through SQL functions that it
 * adds to a temporary copy of the trigger. It applies the {@link StepLimit}, attributes errors, and
 * skips and lists the firings that have failed before.
 */
public final class TriggerMonitor {

  private record MonitoredTrigger(String name, String tableName, boolean canRecurse) {}

  private static final String RUNS_ACTIONS_FUNCTION = "_syncline_runs_actions";

  private static final TriggerFiring ALTERNATIVE_FIRING =
      new TriggerFiring("", "", TriggerFiring.ANY_ROW);

  /** Has failed if a CHECK was still violated after the last change of an earlier attempt. */
  private static final TriggerFiring DEFERRED_CHECK_FIRING =
      new TriggerFiring("", "CHECK", TriggerFiring.ANY_ROW);

  /** Undoes a run of changes in which an action has reached a child. */
  private static final class ActionDetectedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final String CHECK_ERROR_PREFIX = "CHECK constraint failed";

  private final Database database;
  private final List<MonitoredTrigger> triggers = new ArrayList<>();
  private final TriggerFailureLog failureLog = new TriggerFailureLog();
  private final Map<TriggerFiring, String> skippedFirings = new HashMap<>();
  private final ActionScope actionScope = new ActionScope();
  private final Runnable rollbackListener;
  private long maxStepCount;

  /** The triggers that were instrumented last. */
  private List<SchemaObject> originalTriggers = List.of();

  private @Nullable LocalConstraints constraints;
  private @Nullable RecursionGuards guards;
  private @Nullable TransientDuplicates currentDuplicates;

  /** The outermost firing that has started and not ended. */
  private @Nullable TriggerFiring runningFiring;

  private int runningTriggerIndex;
  private boolean hasDeferredCheck;

  public TriggerMonitor(Database database) {
    this(database, () -> {});
  }

  /**
   * {@code rollbackListener} runs after each rollback to a savepoint, which can reload the schema.
   */
  TriggerMonitor(Database database, Runnable rollbackListener) {
    this.database = database;
    this.rollbackListener = rollbackListener;
  }

  /** Returns {@code originals} with calls of this monitor. The results must not be committed. */
  public List<SchemaObject> instrumentTriggers(List<SchemaObject> originals) {
    originalTriggers = originals;
    constraints =
        originals.isEmpty() ? null : new LocalConstraints(database, originals, rollbackListener);
    if (originals.isEmpty()) {
      return originals;
    }
    ObjectDependencies dependencies =
        new ObjectDependencies(SchemaObject.readApplicationObjects(database));
    return originals.stream()
        .map(trigger -> instrumentTrigger(trigger, dependencies.canRecurse(trigger.parseSql())))
        .toList();
  }

  static List<String> listKeyNames(Database database, String tableName) {
    TableInfo table = TableInfo.readTable(database, tableName);
    TableInfo keyedTable =
        table.key().isEmpty()
            ? table.readAlternativeKeys(database).stream().findFirst().orElse(table)
            : table;
    return keyedTable.key().stream().map(TableInfo.IndexColumn::name).toList();
  }

  private SchemaObject instrumentTrigger(SchemaObject trigger, boolean canRecurse) {
    if (triggers.isEmpty()) {
      defineFunctions();
    }
    MonitoredTrigger monitored =
        new MonitoredTrigger(trigger.name(), trigger.tableName(), canRecurse);
    if (!triggers.contains(monitored)) {
      triggers.add(monitored);
    }
    return TriggerInstrumentation.addMonitorCalls(
        Objects.requireNonNull(constraints).hasActions()
            ? trigger.withSql(Objects.requireNonNull(guards).trackTrigger(trigger.sql()))
            : trigger,
        triggers.indexOf(monitored),
        listKeyNames(database, trigger.tableName()));
  }

  /**
   * Calls {@code work} in the open transaction, and lists the firings that it skips.
   *
   * @throws TriggerFailureException if a trigger fails
   */
  public <T> T callMonitored(Supplier<T> work) {
    if (!triggers.isEmpty()) {
      maxStepCount = StepLimit.Scope.TRIGGER_FIRING.computeMaxStepCount(database);
    }
    try {
      T result = work.get();

      failureLog.storeFailures(database);
      return result;
    } catch (StorageException e) {
      Optional<TriggerFailure> failure = findFailure(e);
      if (failure.isPresent()) {
        throw new TriggerFailureException(List.of(failure.get()), e);
      }
      throw e;
    } finally {
      skippedFirings.clear();
      endFiring();
      failureLog.clearFailures();
    }
  }

  /** Like {@link #callMonitored}. */
  public void runMonitored(Runnable work) {
    callMonitored(
        () -> {
          work.run();
          return true;
        });
  }

  /**
   * Runs {@code work}, which writes the replicated tables {@code tableNames}, under the {@link
   * LocalConstraints}. If those do not compile, as when an action needs a function of the
   * application, it runs without them and lists the triggers.
   */
  public void runWithLocalConstraints(List<String> tableNames, Runnable work) {
    LocalConstraints enforced = constraints;
    List<SchemaObject> firedTriggers =
        originalTriggers.stream()
            .filter(trigger -> tableNames.stream().anyMatch(trigger::belongsTo))
            .toList();
    if (enforced == null || enforced.isEmpty() || firedTriggers.isEmpty()) {
      work.run();
      return;
    }
    List<ValidationError> errors = new ArrayList<>();
    enforced.runEnforced(
        tableNames,
        Objects.requireNonNull(guards),
        RUNS_ACTIONS_FUNCTION + "()",
        actionScope.getMode(),
        () -> {
          errors.addAll(ReferenceRules.findBrokenObjects(database, firedTriggers));
          if (errors.isEmpty()) {
            work.run();
          }
        });
    if (!errors.isEmpty()) {
      work.run();
      String problem =
          "it ran without the CHECK constraints and foreign-key actions of local tables, because with them "
              + errors.get(0).problem();
      firedTriggers.forEach(trigger -> listTrigger(trigger, problem));
    }
  }

  /** Like {@link #runWithLocalConstraints}, for {@code writes} that call {@link #writeRow}. */
  void runRowWrites(List<String> tableNames, Consumer<TransientDuplicates> writes) {
    runWithLocalConstraints(
        tableNames,
        () -> {
          TransientDuplicates duplicates = new TransientDuplicates(database, constraints);
          currentDuplicates = duplicates;
          try {
            writes.accept(duplicates);
            if (actionScope.getMode() == Mode.TRACING) {
              return; // Without the actions, a constraint can stay violated.
            }
            if (hasDeferredCheck && !Objects.requireNonNull(constraints).areChecksSatisfied()) {
              throw new TriggerFailureException(
                  List.of(new TriggerFailure(DEFERRED_CHECK_FIRING, CHECK_ERROR_PREFIX)), null);
            }
            duplicates.checkAndFinish();
          } finally {
            hasDeferredCheck = false;
            currentDuplicates = null;
          }
        });
  }

  /**
   * Runs {@code writes}, which writes net changes with {@link #runRowWrites}, so that an action
   * reaches only the children that stay with their parent. If an action reaches any child, the run
   * is undone. A trial run then fills the {@link ReferenceTrace} that the last run uses.
   */
  void runWithScopedActions(Runnable writes) {
    if (constraints == null || !constraints.hasActions()) {
      writes.run();
    } else if (!tryWithoutReachingChild(writes)) {
      try (ReferenceTrace trace = new ReferenceTrace()) {
        actionScope.runInMode(Mode.TRACING, trace, () -> runTrial(writes));
        actionScope.runInMode(Mode.RESTRICTED, trace, writes);
      }
    }
  }

  /** Returns the complete trace during the last run of {@link #runWithScopedActions}. */
  Optional<ReferenceTrace> findReferenceTrace() {
    return Optional.ofNullable(actionScope.getTrace())
        .filter(trace -> actionScope.getMode() == Mode.RESTRICTED);
  }

  private boolean tryWithoutReachingChild(Runnable writes) {
    Runnable failureRestorer = failureLog.saveFailures();
    try {
      actionScope.runInMode(Mode.DETECTING, null, () -> database.runInTransaction(writes));
      return true;
    } catch (ActionDetectedException e) {
      if (e.getSuppressed().length > 0) {
        throw (StorageException) e.getSuppressed()[0]; // The rollback has failed.
      }
      skippedFirings.clear();
      failureRestorer.run();
      rollbackListener.run();
      return false;
    }
  }

  /** If a firing ends the transaction, the next attempt skips it only in the trial run. */
  private void runTrial(Runnable writes) {
    try {
      callAndRollBack(
          () -> {
            writes.run();
            return true;
          });
    } catch (StorageException e) {
      TriggerFailure failure = findFailure(e).orElseThrow(() -> e);
      throw new TriggerFailureException(
          List.of(new TriggerFailure(failure.firing().inTrialRun(), failure.error())), e);
    }
  }

  /**
   * Runs {@code statement}. If a trigger fails, it undoes the statement and returns the failure.
   */
  Optional<TriggerFailure> tryStatement(Runnable statement) {
    try {
      database.runInTransaction(statement);
      if (actionScope.hasReachedChild()) {
        throw new ActionDetectedException();
      }
      return Optional.empty();
    } catch (StorageException e) {
      Optional<TriggerFailure> failure = findFailure(e);
      boolean isTransactionLost = e.getSuppressed().length > 0; // The savepoint no longer exists.
      if (failure.isEmpty() || isTransactionLost) {
        throw e;
      }
      endFiring();
      rollbackListener.run();
      return failure;
    }
  }

  /**
   * Runs {@code write}. Each failed attempt defers one more constraint or skips one more trigger.
   * Sync reorders its authors' changes, so a CHECK need hold only after the last one. If it does
   * not, the transaction is repeated, and skips each firing that violates it.
   */
  void writeRow(Runnable write, TransientDuplicates duplicates) {
    boolean ignoresChecks = false;
    try {
      for (Optional<TriggerFailure> failure = tryStatement(write);
          failure.isPresent();
          failure = tryStatement(write)) {
        if (!ignoresChecks
            && currentDuplicates != null
            && failure.get().error().startsWith(CHECK_ERROR_PREFIX)
            && TriggerRetry.findError(DEFERRED_CHECK_FIRING) == null) {
          database.executeScript("PRAGMA ignore_check_constraints = ON");
          ignoresChecks = true;
          hasDeferredCheck = true;
        } else if (!duplicates.tryDeferConstraint(failure.get())) {
          skippedFirings.put(failure.get().firing(), failure.get().error());
        }
      }
      skippedFirings.clear();
      duplicates.finishChange();
    } finally {
      if (ignoresChecks) {
        database.executeScript("PRAGMA ignore_check_constraints = OFF");
      }
    }
  }

  /** Calls {@code work}, and undoes its writes and the failures that it has listed. */
  <T> T callAndRollBack(Supplier<T> work) {
    Runnable failureRestorer = failureLog.saveFailures();
    List<T> results = new ArrayList<>();
    database.runAndRollBack(() -> results.add(work.get()));
    failureRestorer.run();
    rollbackListener.run();
    return results.get(0);
  }

  /**
   * Like {@link #callAndRollBack}, for an order that is not kept: if it ends the transaction, the
   * next attempt skips no firing for that.
   */
  <T> T callAlternative(Supplier<T> work) {
    try {
      return callAndRollBack(work);
    } catch (StorageException | TriggerFailureException e) {
      if (e instanceof StorageException error && findFailure(error).isEmpty()) {
        throw e;
      }
      throw new TriggerFailureException(
          List.of(new TriggerFailure(ALTERNATIVE_FIRING, String.valueOf(e.getMessage()))), e);
    }
  }

  /** Returns whether {@link #callAlternative} has ended an earlier attempt. */
  boolean hasFailedAlternative() {
    return TriggerRetry.findError(ALTERNATIVE_FIRING) != null;
  }

  boolean isMonitored(SchemaObject trigger) {
    return triggers.stream().anyMatch(monitored -> monitored.name().equals(trigger.name()));
  }

  /**
   * Lists {@code problem} for all rows of the table of {@code trigger}, unless this transaction
   * already lists it.
   */
  void listTrigger(SchemaObject trigger, String problem) {
    if (!failureLog.hasFailure(trigger.name())) {
      failureLog.addFailure(
          new TriggerFiring(trigger.name(), trigger.tableName(), TriggerFiring.ANY_ROW), problem);
    }
  }

  /** Lists the firing of {@code trigger} for the change {@code id}, without skipping it. */
  void listFiring(SchemaObject trigger, StagedChanges changes, long id, String problem) {
    if (isMonitored(trigger)) {
      String rowKey = changes.formatRowKey(id, listKeyNames(database, trigger.tableName()));
      failureLog.addFailure(
          new TriggerFiring(trigger.name(), trigger.tableName(), rowKey), problem);
    }
  }

  private Optional<TriggerFailure> findFailure(StorageException error) {
    TriggerFiring firing = runningFiring;
    if (firing == null) {
      return Optional.empty();
    }
    return database
        .getStepLimit()
        .describeOverrun(error)
        .map(overrun -> "it " + overrun)
        .or(
            () ->
                Optional.of(error)
                    .filter(StorageException::isStatementError)
                    .map(Diagnostics::describeError))
        .map(description -> new TriggerFailure(firing, description));
  }

  private void defineFunctions() {
    maxStepCount = StepLimit.Scope.TRIGGER_FIRING.computeMaxStepCount(database);
    StepLimit stepLimit = database.getStepLimit();
    guards = new RecursionGuards(database, "_of_firing");
    actionScope.defineFunctions(database, () -> runningFiring);
    ActionScope.defineWithholdingFunctions(
        database,
        () ->
            runningFiring != null
                && constraints != null
                && constraints.isActionless(runningFiring.triggerName()),
        () ->
            failureLog.addFailure(
                Objects.requireNonNull(runningFiring), ActionlessTriggers.PROBLEM));
    SqlPredicates.defineFunction(
        database,
        RUNS_ACTIONS_FUNCTION,
        arguments -> currentDuplicates == null || !currentDuplicates.isMoving());
    SqlPredicates.defineFunction(
        database,
        ENTER_FUNCTION,
        arguments -> startFiring(arguments.getInt(0), arguments.getString(1), stepLimit));
    SqlPredicates.defineFunction(
        database,
        EXIT_FUNCTION,
        arguments -> {
          if (arguments.getInt(0) == runningTriggerIndex) {
            endFiring();
          }
          return false;
        });
  }

  /** Returns whether the trigger runs. A nested one counts as part of the outermost firing. */
  private boolean startFiring(int triggerIndex, String rowKey, StepLimit stepLimit) {
    if (runningFiring != null) {
      return true;
    }
    MonitoredTrigger trigger = triggers.get(triggerIndex);
    TriggerFiring firing = new TriggerFiring(trigger.name(), trigger.tableName(), rowKey);
    String error = skippedFirings.getOrDefault(firing, TriggerRetry.findError(firing));
    if (error == null && actionScope.getMode() == Mode.TRACING) {
      error = TriggerRetry.findError(firing.inTrialRun());
    }
    if (error != null) {
      failureLog.addFailure(firing, error);
      return false;
    }
    runningFiring = firing;
    Objects.requireNonNull(guards).startStatement(/* isDelete= */ false);
    runningTriggerIndex = triggerIndex;
    stepLimit.startCounting(StepLimit.Scope.TRIGGER_FIRING, maxStepCount, trigger.canRecurse());
    return true;
  }

  private void endFiring() {
    if (runningFiring != null) {
      runningFiring = null;
      database.getStepLimit().stopCounting();
    }
  }
}
