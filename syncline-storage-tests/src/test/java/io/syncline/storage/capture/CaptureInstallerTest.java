package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CaptureInstallerTest {
  @TempDir Path directory;

  @Test
  void installsEachTriggerInConstantStepCount() throws Exception {
    long addedStepCount = countInstallationSteps(51) - countInstallationSteps(1);

    // Each column has a trigger. A scan of sqlite_schema per trigger would take thousands of steps.
    assertThat(addedStepCount / (20 * 50)).isBetween(1L, 999L);
  }

  private long countInstallationSteps(int columnCount) throws IOException, SQLException {
    String columns =
        IntStream.range(0, columnCount)
            .mapToObj(index -> ", c" + index)
            .collect(Collectors.joining());
    String ddl =
        IntStream.range(0, 20)
            .mapToObj(
                index -> "CREATE TABLE t" + index + "(id INTEGER PRIMARY KEY" + columns + ");")
            .collect(Collectors.joining());
    try (CapturedSite site =
        new CapturedSite(Files.createDirectory(directory.resolve("site" + columnCount)), ddl)) {
      AtomicLong stepCount = site.startCountingSteps();
      site.database.runInTransaction(
          () -> Capture.installTriggers(site.database, site.getCatalog(), CapturedSite.SITE_ID));
      return stepCount.get();
    }
  }
}
