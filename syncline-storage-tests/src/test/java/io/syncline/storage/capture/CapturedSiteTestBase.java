package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives a test one site, created from the test's own DDL. */
abstract class CapturedSiteTestBase {
  @TempDir Path directory;
  CapturedSite site;

  void createSite(String ddl) {
    site = new CapturedSite(directory, ddl);
  }

  void assertRefused(String sql, String expectedMessage) {
    assertThatThrownBy(() -> site.execute(sql)).hasMessageContaining(expectedMessage);
  }

  @AfterEach
  void closeSite() {
    site.close();
  }
}
