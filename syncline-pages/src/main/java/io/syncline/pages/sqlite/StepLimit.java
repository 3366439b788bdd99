package io.syncline.pages.sqlite;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import java.lang.management.ManagementFactory;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteLimits;

/**
 * Stops users' SQL after a number of SQLite's virtual machine instructions that grows with the size
 * of the database. One instruction can call a slow function, so the CPU time of the thread has a
 * limit too, which a pause or a busy machine does not use up. An interrupted write rolls back its
 * whole transaction.
 *
 * <p>Expressions without subqueries need no limit, because they cannot loop.
 */
public final class StepLimit extends ProgressHandler {
  /** Few enough that a loop of slow function calls reaches the next callback soon. */
  private static final int STEPS_PER_CALLBACK = 1_000;

  /** Reading the CPU time takes a system call, so the monotonic clock spaces the readings. */
  private static final long SAMPLE_PERIOD_NANOS = 100_000_000;

  /** About ten times the cost of an instruction that calls no slow function. */
  private static final long CPU_NANOS_PER_STEP = 200;

  /**
   * A recursive query that appends to a string takes quadratic time in its step count, so the
   * maximum length of its values is this product divided by the step count.
   */
  private static final long MAX_STEP_BYTE_PRODUCT = 50_000_000_000L;

  private static final int MIN_LENGTH_LIMIT = 128 << 10;

  /** The unit of work to which a limit applies. */
  public enum Scope {
    TRIGGER_FIRING(50_000_000, 512),
    STATEMENT(250_000_000, 4_096);

    private final long baseStepCount;
    private final long stepsPerKibibyte;

    Scope(long baseStepCount, long stepsPerKibibyte) {
      this.baseStepCount = baseStepCount;
      this.stepsPerKibibyte = stepsPerKibibyte;
    }

    public long computeMaxStepCount(Database database) {
      long byteCount =
          database.queryLong("PRAGMA page_count") * database.queryLong("PRAGMA page_size");
      return baseStepCount + stepsPerKibibyte * (byteCount >> 10);
    }
  }

  private final Database database;
  private final int defaultLengthLimit;
  private int lengthLimit;
  private long stepCount;

  /** Zero while no limit applies. */
  private long maxStepCount;

  private boolean canRecurse;
  private long lengthLimitStartCount;
  private long maxCpuNanos;
  private long usedCpuNanos;
  private long sampleTimeNanos;

  /** The thread's CPU time at the first sample, or -1 before it. */
  private long startCpuNanos;

  private StepLimit(Database database) {
    this.database = database;
    defaultLengthLimit = database.setLimit(SQLiteLimits.SQLITE_LIMIT_LENGTH, -1);
    lengthLimit = defaultLengthLimit;
  }

  static StepLimit installLimit(Database database) {
    StepLimit limit = new StepLimit(database);
    try {
      setHandler(database.getConnection(), STEPS_PER_CALLBACK, limit);
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
    return limit;
  }

  /**
   * Runs {@code work}, which executes one statement of a user, under the limit of {@link
   * Scope#STATEMENT}.
   */
  public void runStatement(boolean canRecurse, Runnable work) {
    startCounting(Scope.STATEMENT, Scope.STATEMENT.computeMaxStepCount(database), canRecurse);
    try {
      work.run();
    } catch (StorageException e) {
      Optional<String> overrun = describeOverrun(e);
      if (overrun.isPresent()) {
        throw new StepLimitException("a statement " + overrun.get(), e);
      }
      throw e;
    } finally {
      stopCounting();
    }
  }

  /** {@code maxStepCount} is a result of {@link Scope#computeMaxStepCount} of {@code scope}. */
  public void startCounting(Scope scope, long maxStepCount, boolean canRecurse) {
    this.maxStepCount = maxStepCount;
    this.canRecurse = canRecurse;
    // A transaction can repeat an endless firing, so its time must not grow with the file.
    maxCpuNanos =
        CPU_NANOS_PER_STEP
            * (canRecurse && scope == Scope.TRIGGER_FIRING ? scope.baseStepCount : maxStepCount);
    stepCount = 0;
    lengthLimitStartCount = 0;
    usedCpuNanos = 0;
    startCpuNanos = -1;
  }

  /** Limits no value's length during the first {@code stepCount} steps of the present count. */
  public void deferLengthLimit(long stepCount) {
    lengthLimitStartCount = stepCount;
  }

  /** Returns the steps since {@link #startCounting}, rounded down to a multiple of 1,000. */
  public long getStepCount() {
    return stepCount;
  }

  public void stopCounting() {
    maxStepCount = 0;
    setLengthLimit(defaultLengthLimit);
  }

  /** Returns the exceeded limit if it caused {@code error}. Call before {@link #stopCounting}. */
  public Optional<String> describeOverrun(StorageException error) {
    String hint =
        "; a recursive query needs UNION or a depth limit to end on rows that form a cycle";
    if (maxStepCount > 0 && stepCount > maxStepCount) {
      return Optional.of(
          Text.format("exceeded the step limit of %,d SQLite instructions%s", maxStepCount, hint));
    }
    if (maxStepCount > 0 && usedCpuNanos > maxCpuNanos) {
      return Optional.of(
          Text.format(
              "exceeded the step limit with %,d s of CPU time for %,d SQLite instructions%s",
              Duration.ofNanos(maxCpuNanos).toSeconds(), stepCount, hint));
    }
    return lengthLimit < defaultLengthLimit && error.isValueTooLarge()
        ? Optional.of(
            Text.format(
                "exceeded the step limit with a value above %,d bytes after %,d SQLite instructions%s",
                lengthLimit, stepCount, hint))
        : Optional.empty();
  }

  @Override
  protected int progress() {
    if (maxStepCount == 0) {
      return 0;
    }
    stepCount += STEPS_PER_CALLBACK;
    if (canRecurse && stepCount > lengthLimitStartCount) {
      setLengthLimit(
          (int)
              Math.min(
                  defaultLengthLimit,
                  Math.max(MIN_LENGTH_LIMIT, MAX_STEP_BYTE_PRODUCT / stepCount)));
    }
    sampleCpuTime();
    return stepCount > maxStepCount || usedCpuNanos > maxCpuNanos ? 1 : 0;
  }

  /** Work that ends within one period never loads the management classes. */
  private void sampleCpuTime() {
    long nowNanos = Clock.SYSTEM.getMonotonicNanos();
    if (stepCount == STEPS_PER_CALLBACK) {
      sampleTimeNanos = nowNanos;
    } else if (nowNanos - sampleTimeNanos >= SAMPLE_PERIOD_NANOS) {
      sampleTimeNanos = nowNanos;
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      startCpuNanos = startCpuNanos < 0 ? cpuNanos : startCpuNanos;
      usedCpuNanos = cpuNanos - startCpuNanos;
    }
  }

  private void setLengthLimit(int byteCount) {
    if (byteCount != lengthLimit) {
      lengthLimit = byteCount;
      database.setLimit(SQLiteLimits.SQLITE_LIMIT_LENGTH, byteCount);
    }
  }
}
