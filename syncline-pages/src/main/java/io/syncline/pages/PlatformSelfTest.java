package io.syncline.pages;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.sqlite.SQLiteJDBCLoader;

/**
 * Checks locking, commit and recovery with a second process, on a platform where the page writer's
 * fault tests have not run. A file beside the database records the platform on which it passed.
 */
final class PlatformSelfTest {
  private static final int PAGE_SIZE = 512;

  /** More frames than the first segment of the wal-index holds. */
  private static final int BLOB_SIZE = 5000 * PAGE_SIZE;

  private static final String INSERT_SQL = "INSERT INTO sample VALUES (zeroblob(1000))";
  private static final String SIZE_SQL = "SELECT sum(length(hex(content))) / 2 FROM sample";
  private static final Map<Path, PageWriteAbortedException> FAILURES_BY_FILE = new HashMap<>();

  private PlatformSelfTest() {}

  /** Returns if pages may be written to {@code databaseFile}, and otherwise aborts. */
  static synchronized void checkPlatform(Path databaseFile) {
    String platform =
        Stream.of("os.name", "os.arch", "os.version", "java.version")
            .map(System::getProperty)
            .collect(Collectors.joining(" "));
    if (platform.startsWith("Linux amd64 ")) {
      return;
    }
    PageWriteAbortedException failure = FAILURES_BY_FILE.get(databaseFile);
    if (failure != null) {
      throw failure;
    }
    String expectedRecord = platform + " " + SQLiteJDBCLoader.getVersion();
    Path recordFile = appendSuffix(databaseFile, "-selftest");
    try {
      if (!Files.exists(recordFile) || !Files.readString(recordFile).equals(expectedRecord)) {
        runSelfTest(appendSuffix(recordFile, "-" + ProcessHandle.current().pid()));
        Files.writeString(recordFile, expectedRecord);
      }
    } catch (IOException | SynclineException e) {
      failure = new PageWriteAbortedException("the self-test failed on " + platform, e);
      FAILURES_BY_FILE.put(databaseFile, failure);
      throw failure;
    }
  }

  /** Creates, tests and deletes the database {@code file}. */
  static void runSelfTest(Path file) throws IOException {
    Path copy = appendSuffix(file, "-copy");
    DatabaseFiles.deleteDatabase(file);
    try (SelfTestClient client = new SelfTestClient(file)) {
      client.checkResult("PRAGMA page_size = " + PAGE_SIZE, "");
      client.checkResult("PRAGMA journal_mode = WAL", "wal");
      client.checkResult("PRAGMA wal_autocheckpoint = 0", "0");
      client.checkResult("CREATE TABLE sample(content)", "");
      Files.copy(file, copy);
      commitBesideClient(file, client);
      client.checkResult(INSERT_SQL, "");
      long expectedSize = BLOB_SIZE + 2000L;
      client.checkResult(SIZE_SQL, Long.toString(expectedSize));
      client.checkResult("PRAGMA integrity_check", "ok");

      Files.copy(appendSuffix(file, "-wal"), appendSuffix(copy, "-wal"));
      try (Database recovered = Database.open(copy, Clock.SYSTEM)) {
        if (recovered.queryLong(SIZE_SQL) != expectedSize) {
          throw new IOException("recovery lost a commit");
        }
      }
    } finally {
      DatabaseFiles.deleteDatabase(copy);
      DatabaseFiles.deleteDatabase(file);
      Files.deleteIfExists(appendSuffix(file, "-mutex"));
    }
  }

  private static void commitBesideClient(Path file, SelfTestClient client) {
    WalSettings settings =
        new WalSettings(BLOB_SIZE / 2, 64 * PAGE_SIZE, Integer.MAX_VALUE, (path, opened) -> opened);
    try (PageWriter writer = new PageWriter(file, Clock.SYSTEM, Runnable::run, settings, 1);
        PageTransaction transaction = new InMemoryTransaction(writer.openScope(() -> {}))) {
      RowidUpserts changes = new RowidUpserts("sample", "content");
      changes.addRow(100, Value.ofBlob(new byte[BLOB_SIZE]));
      transaction.putRows(changes);
      client.checkResult(INSERT_SQL, "");
      client.checkResult("PRAGMA wal_checkpoint(TRUNCATE)", "1");
      transaction.commit(() -> client.checkResult(INSERT_SQL, SelfTestClient.BUSY));
    }
  }

  private static Path appendSuffix(Path file, String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }
}
