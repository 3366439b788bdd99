package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.file.PageCommit.Protocol;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A {@link Ledger} with a client in another process. */
abstract class LedgerTestBase {
  @TempDir Path directory;
  LiveFile file;
  SqlClient client;
  long saveCount;
  private final List<PageWriter> writers = new ArrayList<>();

  @BeforeEach
  void createLedger() throws IOException {
    file = new LiveFile(directory, Ledger.PAGE_SIZE, 0);
    Ledger.createTables(file.database);
    client = SqlClient.startProcess(file.path);
    client.runScript("PRAGMA synchronous = OFF; PRAGMA secure_delete = OFF; PRAGMA cache_size = 1");
  }

  @AfterEach
  void closeLedger() throws IOException {
    writers.forEach(PageWriter::close);
    client.close();
    file.close();
  }

  PageWriter openWriter(Protocol protocol) {
    return openWriter(protocol, (step, position) -> {});
  }

  PageWriter openWriter(Protocol protocol, ObservedFile.Observer observer) {
    writers.add(Ledger.createWriter(file.path, protocol, observer));
    return writers.get(writers.size() - 1);
  }

  LedgerMerge createMerge() {
    return new LedgerMerge();
  }

  void saveReceipt() {
    client.runScript(Ledger.SAVE);
    saveCount++;
  }

  void assertGeneration(long expectedGeneration) {
    file.checkLiveAndRecovered(
        database -> {
          assertThat(Ledger.checkGeneration(database)).isEqualTo(expectedGeneration);
          assertThat(Ledger.countSaves(database)).isEqualTo(saveCount);
        });
  }
}
