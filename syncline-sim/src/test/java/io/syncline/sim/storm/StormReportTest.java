package io.syncline.sim.storm;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.storm.StormRecords.AppliedRecord;
import io.syncline.sim.storm.StormRecords.BaselineRecord;
import io.syncline.sim.storm.StormRecords.CheckRecord;
import io.syncline.sim.storm.StormRecords.ClientRecord;
import io.syncline.sim.storm.StormRecords.DigestRecord;
import io.syncline.sim.storm.StormRecords.HeadsRecord;
import io.syncline.sim.storm.StormRecords.Milestone;
import io.syncline.sim.storm.StormRecords.MilestoneRecord;
import io.syncline.sim.storm.StormRecords.PushRecord;
import io.syncline.sim.storm.StormRecords.RoundRecord;
import io.syncline.sim.storm.StormRecords.SampleRecord;
import io.syncline.sim.storm.StormRecords.SaveRecord;
import io.syncline.sim.storm.StormRecords.UsageRecord;
import io.syncline.sim.storm.StormRecords.VisibilityRecord;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StormReportTest {
  private static final long STREAM_ID = 7;
  private static final String DEPOT = Bundle.getDepotName(0);
  private static final String LAPTOP = Bundle.getLaptopName(0);

  /** Each author has 200 edits, and the last laptop is simulated. */
  private static final StormPlan PLAN =
      new StormPlan(
          0.01,
          1,
          0,
          0,
          0,
          1000,
          List.of("127.0.0.1:7400"),
          1,
          List.of(10),
          List.of(20, 21, 22, 23));

  @TempDir Path directory;
  private final List<Record> records = new ArrayList<>();
  private SlowLinks slowLinks = SlowLinks.NONE;

  @BeforeEach
  void createRecordsOfCompleteRun() {
    PLAN.laptopSiteIds().forEach(siteId -> records.add(new PushRecord(siteId, 1, 200, 2000)));
    records.add(new ClientRecord(3, 9000, 100, 0));
    records.add(new DigestRecord(DEPOT, "digest", 6));
    for (int index = 0; index < PLAN.countMeasuredLaptops(); index++) {
      String name = Bundle.getLaptopName(index);
      records.add(new BaselineRecord(name, 2, 2, 3));
      records.add(new MilestoneRecord(name, Milestone.CONNECT, 1000));
      records.add(new MilestoneRecord(name, Milestone.BACKLOG, 4000));
      records.add(new RoundRecord(name, 9000, DEPOT, false, 100));
      records.add(new SaveRecord(name, List.of(0.1), List.of(9500L), 0));
      records.add(new DigestRecord(name, "digest", 6));
      records.add(new CheckRecord(name, 1, List.of()));
    }
  }

  @Test
  void acceptsCompleteRunAndDividesByBaseline() throws IOException {
    assertThat(printReport())
        .contains(
            "all_push_s count=1 min=1.000",
            "all_backlog_over_baseline count=1 min=1.500",
            "all_complete_s count=1 min=8.000",
            "contents=ok");
  }

  @Test
  void endsCompleteTimeAtFirstVectorThatCoversTheDepotsHeads() throws IOException {
    records.add(new HeadsRecord(LAPTOP, DEPOT, Map.of(STREAM_ID, 5L)));
    records.add(new AppliedRecord(LAPTOP, 5000, Map.of(STREAM_ID, 4L)));
    records.add(new AppliedRecord(LAPTOP, 6000, Map.of(STREAM_ID, 5L)));

    assertThat(printReport()).contains("all_complete_s count=1 min=5.000");
  }

  @Test
  void countsBatchOnTwoDepotsOnce() throws IOException {
    records.remove(new PushRecord(20, 1, 200, 2000));
    records.addAll(
        List.of(
            new PushRecord(20, 1, 100, 2000),
            new PushRecord(20, 1, 100, 3000),
            new PushRecord(20, 2, 100, 4000)));

    assertThat(printReport()).contains("all_push_s count=1 min=3.000");
  }

  @Test
  void keepsUnfinishedLaptopInPercentiles() throws IOException {
    records.remove(new MilestoneRecord(LAPTOP, Milestone.BACKLOG, 4000));

    assertThat(printReport()).contains("all_backlog_s count=1 min=Infinity");
  }

  @Test
  void groupsLaptopAsFaultedOnlyIfFaultOverlapsItsSync() throws IOException {
    assertThat(printReport("0@5-9", "1,2@0-9"))
        .contains("\nno_fault_backlog_s")
        .doesNotContain("\nfault_");
    assertThat(printReport("0@3-9"))
        .contains("\nfault_backlog_s", "all_backlog_s count=1")
        .doesNotContain("no_fault_");
  }

  @Test
  void timesSaveFromCommitUntilFirstDepotHasIt() throws IOException {
    records.add(new PushRecord(20, 2, 1, 12_000));
    records.add(new PushRecord(20, 2, 1, 10_000));
    records.add(new PushRecord(21, 2, 1, 11_500));

    assertThat(printReport()).contains("save_logged_s count=3 min=0.500 p50=2.000 p99=Infinity");
  }

  @Test
  void timesVisibilityOfSaveFromTheLaterOfItsLoggingAndItsAuthorsOfflineEdits() throws IOException {
    PLAN.laptopSiteIds()
        .forEach(siteId -> records.add(new PushRecord(siteId, 2, 1, siteId == 20 ? 10_000 : 8000)));
    records.add(new VisibilityRecord(1, 0, 0, 3000));
    records.add(new VisibilityRecord(1, 0, 1, 17_000));
    records.add(new VisibilityRecord(2, 0, 0, 20_000));
    records.add(new VisibilityRecord(2, 0, 1, 21_000));

    assertThat(printReport()).contains("save_visible_s count=2 min=1.000 p50=1.000 p99=7.000");
  }

  @Test
  void timesVisibilityOfPushesThatFollowTheCatchUp() throws IOException {
    records.remove(new PushRecord(23, 1, 200, 2000));
    records.add(new PushRecord(23, 1, 200, 10_000));
    records.add(new VisibilityRecord(0, 3, 0, 11_000));
    records.add(new VisibilityRecord(1, 3, 0, 14_000));

    assertThat(printReport()).contains("push_visible_s count=3 min=1.000 p50=4.000 p99=Infinity");
  }

  @Test
  void countsSlowLinkForBacklogAndReportsItsCatchUpApart() throws IOException {
    slowLinks = SlowLinks.parseLinks("0@8");
    records.add(new SampleRecord(DEPOT, 3000, 1, 0, 0, 0, 5_000_000, 0));

    assertThat(printReport())
        .contains("all_backlog_s count=1", "slow_link_complete_s count=1", "log_transfer_s=5.000")
        .doesNotContain("all_complete_s");
  }

  @Test
  void sumsUsageOfEachPhaseAndExplainsTheLastSite() throws IOException {
    records.add(new MilestoneRecord(DEPOT, Milestone.CONVERGENCE, 4000));
    for (long epochMillis = 2000; epochMillis <= 6000; epochMillis += 1000) {
      Map<String, Long> cpuTicks = Map.of("user", 100L, "steal", 60L, "idle", 40L);
      records.add(
          new UsageRecord(
              DEPOT, epochMillis, 1000, cpuTicks, Map.of("merge", 80L), 0, 1_000_000_000, 250, 0));
    }

    assertThat(printReport("0@3-9"))
        .contains(
            "depot_written_gb count=1 min=2.000",
            "| 1 | 1.0 s | 2.0 s | 2.0 s | 2.0 s | 0.0 s | 50% computing,",
            "| merge 40% | 25% busy; 0.0 GB read, 2.0 written",
            "| headquarters: a fault, lost 30% to its host, 20% waiting |");
  }

  @Test
  void reportsLostSave() throws IOException {
    records.add(new SaveRecord(LAPTOP, List.of(), List.of(), 0));

    assertThat(printReport()).contains("saved rows: expected=7, actual=6", "contents=failed");
  }

  @ParameterizedTest
  @ValueSource(
      classes = {PushRecord.class, ClientRecord.class, CheckRecord.class, DigestRecord.class})
  void failsWithOneRecordMissing(Class<?> type) throws IOException {
    records.remove(records.stream().filter(type::isInstance).findFirst().orElseThrow());

    assertThat(printReport()).contains("expected=", "contents=failed");
  }

  @Test
  void reportsWrongRows() throws IOException {
    records.add(new CheckRecord(LAPTOP, 1, List.of("asset: wrong row")));

    assertThat(printReport()).contains("laptop0: asset: wrong row", "contents=failed");
  }

  @Test
  void reportsDifferentDigestOfRestartedDepot() throws IOException {
    records.add(new DigestRecord(DEPOT, "other", 6));

    assertThat(printReport()).contains("distinct digests: expected=1, actual=2", "contents=failed");
  }

  private String printReport(String... faults) throws IOException {
    Path recordDirectory = Files.createTempDirectory(directory, "records");
    records.forEach(record -> StormRecords.appendRecord(recordDirectory, record));
    StringWriter text = new StringWriter();
    new StormReport(
            PLAN,
            recordDirectory,
            Stream.of(faults).map(InjectedFault::parseFault).toList(),
            slowLinks)
        .printFigures(new PrintWriter(text));
    return text.toString();
  }
}
