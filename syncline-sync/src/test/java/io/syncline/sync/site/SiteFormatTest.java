package io.syncline.sync.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.control.SkippedPredecessor;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens files that format version 1 wrote for a disposable fleet. Later releases must pass it with
 * the same files.
 */
class SiteFormatTest {
  @TempDir Path root;

  @Test
  void readsCredentialsFile() throws IOException {
    CredentialsFile file = readCredentials();
    assertThat(file.getIdentity()).isEqualTo(new SiteIdentity(2, "laptop", Role.DEVICE));
    assertThat(file.depotAddresses()).containsExactly(new Address("depot1", 7400));
  }

  @Test
  void opensControlStore() throws IOException {
    try (ControlStore store = openStore(copyFixture("control.db"))) {
      assertRecords(store);
    }
  }

  @Test
  void readsArchiveAndVerifiesSignaturesOfItsRecords() throws IOException {
    Path database = root.resolve("snapshot.db");
    try (ControlStore store = openStore(root.resolve("new.db"))) {
      SnapshotFile.extractSnapshot(
          copyFixture("fleet.snapshot"), store, database, TransferProgress.NONE);
      assertRecords(store);
    }
    assertThat(database).hasContent("database");
  }

  private static void assertRecords(ControlStore store) {
    assertThat(store.listSites())
        .extracting(site -> site.identity().name())
        .containsExactly("hq", "laptop", "stolen");
    assertThat(store.getView().isRevoked(3)).isTrue();
    assertThat(store.getView().getSchemaVersion()).isOne();
    assertThat(store.getView().getSkippedPredecessors())
        .containsExactly(new SkippedPredecessor(3, new Hash(1, 2)));
    assertThat(store.getDepotAddresses()).contains(new Address("hq", 7400));
  }

  private ControlStore openStore(Path file) throws IOException {
    return ControlStore.open(file, readCredentials(), Clock.SYSTEM);
  }

  private CredentialsFile readCredentials() throws IOException {
    return CredentialsFile.read(copyFixture("laptop.credentials"));
  }

  private Path copyFixture(String name) throws IOException {
    try (InputStream input = getClass().getResourceAsStream("version1/" + name)) {
      return Files.write(root.resolve(name), input.readAllBytes());
    }
  }
}
