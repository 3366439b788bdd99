package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.SynclineException;
import io.syncline.pages.ObservedFile.Step;
import io.syncline.pages.file.PageCommit.Protocol;
import io.syncline.pages.file.PageWriteAbortedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops a merge at its I/O steps, and then lets a client commit and checkpoint. By default a sample
 * of the steps is tried, densest at the commit; the property {@code pages.everyStep} selects all.
 */
@Tag("full")
class PageWriterFaultTest extends LedgerTestBase {
  private final Random random = new Random(1);

  private enum Outcome {
    COMMITTED,
    ABORTED,
    UNKNOWN
  }

  private interface FaultyMerge {
    Outcome mergeWithFault(int stepIndex) throws IOException;
  }

  @ParameterizedTest
  @EnumSource
  void survivesKill(Protocol protocol) throws IOException {
    runAtSteps(
        protocol,
        EnumSet.complementOf(EnumSet.of(Step.READ)),
        2,
        stepIndex -> {
          try (MergeProcess process = new MergeProcess(file.path, createMerge())) {
            assertThat(process.mergeGeneration(protocol, 1, stepIndex))
                .isEqualTo(MergeProcess.PAUSED);
            return Outcome.UNKNOWN;
          }
        });
  }

  /** A failure of {@link Step#CONTINUE_WRITE} is the short write of a full disk. */
  @ParameterizedTest
  @EnumSource
  void survivesIoErrorAndFullDisk(Protocol protocol) throws IOException {
    runAtSteps(
        protocol,
        EnumSet.allOf(Step.class),
        8,
        stepIndex -> {
          Step[] failedStep = new Step[1];
          Outcome outcome =
              mergeInProcess(
                  protocol,
                  stepIndex,
                  (step, position) -> {
                    failedStep[0] = step;
                    throw new IOException("No space left on device");
                  });
          assertThat(outcome).isNotEqualTo(Outcome.COMMITTED);
          if (failedStep[0] == Step.SYNC) {
            assertThat(outcome).isEqualTo(Outcome.UNKNOWN);
          }
          return outcome;
        });
  }

  @ParameterizedTest
  @EnumSource
  void survivesRealFullDisk(Protocol protocol) throws IOException {
    DiskFiller.assumeSmallFileSystem(directory);
    List<Outcome> outcomes = new ArrayList<>();
    runAtSteps(
        protocol,
        EnumSet.allOf(Step.class),
        8,
        stepIndex -> {
          try (DiskFiller filler = new DiskFiller(directory)) {
            outcomes.add(
                mergeInProcess(protocol, stepIndex, (step, position) -> filler.fillDisk()));
            return outcomes.get(outcomes.size() - 1);
          }
        });
    assertThat(outcomes).contains(Outcome.ABORTED);
  }

  @ParameterizedTest
  @EnumSource
  void survivesInterrupt(Protocol protocol) throws IOException {
    runAtSteps(
        protocol,
        EnumSet.allOf(Step.class),
        8,
        stepIndex -> {
          Outcome outcome =
              mergeInProcess(
                  protocol, stepIndex, (step, position) -> Thread.currentThread().interrupt());
          assertThat(Thread.interrupted()).isTrue();
          return outcome;
        });
  }

  private Outcome mergeInProcess(Protocol protocol, int stepIndex, ObservedFile.Observer fault) {
    int[] remainingStepCount = {stepIndex};
    ObservedFile.Observer observer =
        (step, position) -> {
          if (remainingStepCount[0]-- == 0) {
            fault.observeStep(step, position);
          }
        };
    try (PageWriter writer = openWriter(protocol, observer)) {
      createMerge().mergeGeneration(writer, file.path, 1, true);
      return Outcome.COMMITTED;
    } catch (PageWriteAbortedException e) {
      return Outcome.ABORTED;
    } catch (SynclineException e) {
      return Outcome.UNKNOWN;
    }
  }

  private void runAtSteps(Protocol protocol, Set<Step> steps, int density, FaultyMerge merge)
      throws IOException {
    int[] stepCount = {0};
    resetLedger();
    try (PageWriter writer =
        openWriter(protocol, (step, position) -> stepCount[0] += steps.contains(step) ? 1 : 0)) {
      assertThat(createMerge().mergeGeneration(writer, file.path, 1, true).protocol())
          .isEqualTo(protocol);
    }
    int faultCount = 0;
    for (int distance = 1; distance <= stepCount[0]; distance++, faultCount++) {
      resetLedger();
      checkAfterFault(protocol, merge.mergeWithFault(stepCount[0] - distance));
      if (distance > 8 && !Boolean.getBoolean("pages.everyStep")) {
        distance += 4 * distance / density;
      }
    }
    System.out.println(protocol + ": faultCount=" + faultCount + ", stepCount=" + stepCount[0]);
  }

  /** Makes each merge take the same steps. */
  private void resetLedger() {
    file.database.executeScript(
        "DROP TABLE entry; DROP TABLE progress; DROP TABLE receipt; DROP TABLE scratch; VACUUM");
    Ledger.createTables(file.database);
    file.database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
    saveCount = 0;
    saveReceipt();
  }

  private void checkAfterFault(Protocol protocol, Outcome outcome) {
    long minGeneration = outcome == Outcome.COMMITTED ? 1 : 0;
    long maxGeneration = outcome == Outcome.ABORTED ? 0 : 1;
    for (int actionIndex = 0; actionIndex < 3; actionIndex++) {
      if (actionIndex > 0 && random.nextBoolean()) {
        saveReceipt();
      } else if (actionIndex > 0) {
        String mode = RandomValues.chooseElement(random, List.of("PASSIVE", "RESTART", "TRUNCATE"));
        client.runScript("PRAGMA wal_checkpoint(" + mode + ")");
      }
      file.checkLiveAndRecovered(
          database -> {
            assertThat(Ledger.checkGeneration(database)).isBetween(minGeneration, maxGeneration);
            assertThat(Ledger.countSaves(database)).isEqualTo(saveCount);
          });
    }
    try (PageWriter writer = openWriter(protocol)) {
      createMerge().mergeGeneration(writer, file.path, 2, true);
    }
    assertGeneration(2);
  }
}
