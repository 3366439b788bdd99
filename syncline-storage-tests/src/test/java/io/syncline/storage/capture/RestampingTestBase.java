package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A site whose clock passed a check a day ago, before its machine restarted. */
abstract class RestampingTestBase {
  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;
  static final long YEAR_2099_ERROR = 72 * 365 * DAY;

  CapturedSite site;
  SteppableClock clock;
  Outbox outbox;

  /** The true time of each edit. */
  final List<Long> trueMillis = new ArrayList<>();

  @BeforeEach
  void createSite(@TempDir Path directory) {
    site = new CapturedSite(directory, "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL)");
    clock = site.clock;
    restartProcess();
    outbox.recordClockAccepted(0);
    clock.advanceTime(DAY);
    rebootMachine();
  }

  @AfterEach
  void closeSite() {
    site.close();
  }

  void setErrorAndSample(long errorMillis) {
    clock.setError(errorMillis);
    outbox.recordClockSample();
  }

  void assertNoEditIsLate(List<Long> stampedMillis, String description) {
    assertThat(stampedMillis).hasSameSizeAs(trueMillis);
    for (int index = 0; index < stampedMillis.size(); index++) {
      assertThat(stampedMillis.get(index))
          .as("%s, index=%d", description, index)
          .isLessThanOrEqualTo(trueMillis.get(index));
    }
  }

  void rebootMachine() {
    clock.rebootMachine();
    restartProcess();
  }

  void restartProcess() {
    outbox = new Outbox(site.database, CapturedSite.SITE_ID, clock);
  }

  void commitEdit() {
    commitEditAfter(MINUTE);
  }

  void commitEditAfter(long delayMillis) {
    clock.advanceTime(delayMillis);
    trueMillis.add(clock.getTrueMillis());
    site.execute(Text.format("INSERT INTO job VALUES('%d')", clock.getTrueMillis()));
  }

  /** Passes a clock check, seals, and returns the milliseconds of each edit's timestamp. */
  List<Long> sealEdits() {
    outbox.recordClockAccepted(0);
    List<Long> clocks = new ArrayList<>();
    try (EditCursor edits = outbox.readEdits(site.getCatalog())) {
      edits.forEachRemaining(edit -> clocks.add(edit.change().getMaxClock()));
    }
    assertThat(clocks).isSorted().doesNotHaveDuplicates();
    outbox.removeThrough(outbox.getLastSequence(), clocks.stream().reduce(0L, Math::max));
    return clocks.stream().map(Timestamp::toEpochMillis).toList();
  }
}
