package io.syncline.sim.storm;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.storm.StormRecords.BatchRecord;
import io.syncline.sim.storm.StormRecords.CheckRecord;
import io.syncline.sim.storm.StormRecords.ConvergenceRecord;
import io.syncline.sim.storm.StormRecords.MachineRecord;
import io.syncline.sim.storm.StormRecords.SaveRecord;
import io.syncline.sim.storm.StormRecords.SyncRecord;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StormReportTest {
  private static final long STREAM_ID = 7;
  private static final int WRITER_ID = 10;
  private static final StormPlan PLAN =
      new StormPlan(
          0.01,
          1,
          0,
          0,
          List.of("127.0.0.1:7400"),
          3,
          1,
          List.of(WRITER_ID),
          List.of(20, 21, 22),
          List.of());

  @TempDir Path directory;

  @BeforeEach
  void recordAllButTheLastCheck() throws IOException {
    appendRecord(new MachineRecord(0, 2, 1, 2));
    appendRecord(new SaveRecord(0, List.of(0.1), 0));
    appendRecord(new BatchRecord(STREAM_ID, 1, WRITER_ID));
    appendRecord(new ConvergenceRecord(Role.DEPOT, 0, 9000, "digest", 2));
    appendRecord(new ConvergenceRecord(Role.DEVICE, 0, 9000, "digest", 2));
    for (int index = 0; index < PLAN.laptopCount(); index++) {
      appendRecord(new SyncRecord(index, PLAN.findKind(index), 0, 1000, 2000, 3, List.of(100L), 1));
    }
    appendRecord(createCheck(0, 1, List.of()));
    appendRecord(createCheck(1, 1, List.of()));
  }

  @Test
  void acceptsACompleteRunAndDividesByTheUncontendedSync() throws IOException {
    appendRecord(createCheck(2, 1, List.of()));

    assertThat(printReport())
        .contains("p99_over_lone=1.50", "max_minus_lone_s=1.000", "contents=ok");
  }

  @Test
  void keepsLaptopInHeadlineGroupUnlessInjectedFaultOverlapsItsSync() throws IOException {
    assertThat(printReport(InjectedFault.parseFault("0@5-9"), InjectedFault.parseFault("1,2@0-9")))
        .contains("backlog_no_fault")
        .doesNotContain("backlog_fault");
    assertThat(printReport(InjectedFault.parseFault("0@3-9")))
        .contains("backlog_fault")
        .doesNotContain("backlog_no_fault");
  }

  @Test
  void reportsLostSave() throws IOException {
    appendRecord(new SaveRecord(1, List.of(), 0));

    assertThat(printReport()).contains("saved rows: expected=3, actual=2");
  }

  @Test
  void reportsAMissingLaptop() throws IOException {
    assertThat(printReport()).contains("checked laptops: expected=3, actual=2", "contents=failed");
  }

  @Test
  void reportsAnAuthorThatTheVectorDoesNotCover() throws IOException {
    appendRecord(createCheck(2, 0, List.of()));

    assertThat(printReport()).contains("laptop 2 shows other authors", "contents=failed");
  }

  @Test
  void reportsWrongRows() throws IOException {
    appendRecord(createCheck(2, 1, List.of("asset: wrong row")));

    assertThat(printReport()).contains("laptop 2: asset: wrong row", "contents=failed");
  }

  @Test
  void reportsADifferentDigestOfARestartedDepot() throws IOException {
    appendRecord(createCheck(2, 1, List.of()));
    appendRecord(new ConvergenceRecord(Role.DEPOT, 0, 9500, "other", 2));

    assertThat(printReport()).contains("distinct digests: expected=1, actual=2", "contents=failed");
  }

  private static CheckRecord createCheck(int laptopIndex, long offset, List<String> differences) {
    String authorHash =
        CheckRecord.hashSiteIds(Stream.of(WRITER_ID, PLAN.laptopSiteIds().get(laptopIndex)));
    return new CheckRecord(laptopIndex, Map.of(STREAM_ID, offset), authorHash, 1, differences);
  }

  private void appendRecord(Record record) throws IOException {
    StormRecords.appendRecord(directory, record);
  }

  private String printReport(InjectedFault... faults) throws IOException {
    StringWriter text = new StringWriter();
    new StormReport(PLAN, directory, List.of(faults)).printFigures(new PrintWriter(text));
    return text.toString();
  }
}
