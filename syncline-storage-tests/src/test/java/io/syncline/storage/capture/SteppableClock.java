package io.syncline.storage.capture;

import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import java.util.OptionalLong;

/** A clock with a true time and an adjustable wall-clock error. */
final class SteppableClock implements Clock {
  static final long START_MILLIS = 1_800_000_000_000L;

  private long trueMillis = START_MILLIS;
  private long monotonicMillis;
  private long errorMillis;
  private long bootMillis = START_MILLIS;
  private long sleepMillis;
  private long slewMillis;
  private boolean hasUptime;
  private boolean hasRawClock;
  private boolean isPhysical;
  private boolean isSynchronized;
  private long confirmationAwakeMillis;

  /** Models a platform that measures slewing. */
  void enableRawClock() {
    hasRawClock = true;
  }

  void setPhysical(boolean isReported) {
    isPhysical = isReported;
  }

  /** Passes time in a sleep, which the hardware clock overestimates by {@code gainMillis}. */
  void sleepMachine(long millis, long gainMillis) {
    advanceTime(millis);
    errorMillis += gainMillis;
    monotonicMillis += gainMillis;
    sleepMillis += millis + gainMillis;
  }

  /** Models a platform that has a monotonic time that includes sleep. */
  void enableUptime() {
    hasUptime = true;
  }

  void advanceTime(long millis) {
    trueMillis += millis;
    monotonicMillis += millis;
  }

  /** Passes time while the monotonic clock stands still. */
  void suspendMachine(long millis) {
    trueMillis += millis;
  }

  void rebootMachine() {
    bootMillis = trueMillis;
    monotonicMillis = 0;
    sleepMillis = 0;
    slewMillis = 0;
    isSynchronized = false;
  }

  void setError(long millis) {
    errorMillis = millis;
    isSynchronized = false;
  }

  /** Steps to the true time, as a time service does. */
  void synchronizeClock() {
    errorMillis = 0;
    confirmClock();
  }

  /** Models a time server that agrees with the clock, whatever its error. */
  void confirmClock() {
    isSynchronized = true;
    confirmationAwakeMillis = monotonicMillis - sleepMillis;
  }

  /** Changes the wall clock and the monotonic time equally. */
  void slewClock(long millis) {
    errorMillis += millis;
    slewMillis += millis;
    monotonicMillis += millis;
  }

  long getError() {
    return errorMillis;
  }

  long getTrueMillis() {
    return trueMillis;
  }

  @Override
  public long getEpochMillis() {
    return trueMillis + errorMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicMillis * 1_000_000;
  }

  @Override
  public long getSleepMillis() {
    return sleepMillis;
  }

  @Override
  public OptionalLong measureSlewMillis() {
    return hasRawClock ? OptionalLong.of(slewMillis) : OptionalLong.empty();
  }

  @Override
  public OptionalLong measureConfirmationAgeMillis() {
    return isSynchronized
        ? OptionalLong.of(monotonicMillis - sleepMillis - confirmationAwakeMillis + 1_000)
        : OptionalLong.empty();
  }

  @Override
  public boolean isPhysicalMachine() {
    return isPhysical;
  }

  @Override
  public Uptime getUptime() {
    return new Uptime(bootMillis, hasUptime ? trueMillis - bootMillis : monotonicMillis);
  }
}
