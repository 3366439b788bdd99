package io.syncline.storage.migration;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Provides headquarters and a device. */
abstract class TwoSiteTest {
  @TempDir Path directory;
  TestSite headquarters;
  TestSite device;

  @BeforeEach
  void openSites() {
    headquarters = new TestSite(directory.resolve("headquarters.db"), 1);
    device = new TestSite(directory.resolve("device.db"), 2);
  }

  @AfterEach
  void closeSites() {
    headquarters.close();
    device.close();
  }

  void migrateBothSites(String sql) {
    device.receiveMigration(headquarters, headquarters.publishSql(sql));
  }
}
