package io.syncline.sync.format;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.schema.Catalog;
import io.syncline.storage.Replica;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Backup;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Opens the stored files, checks their contents and continues to sync with them. */
@Tag("full")
class StoredFormatTest extends FixtureTestBase {
  private static final List<String> COMMON_JOBS =
      List.of("blob=X'00FF'", "integer=-7", "null=NULL", "real=1.5", "text='Grüße'");

  @Test
  void opensHeadquartersAndDepot() throws IOException {
    for (String name : List.of("hq", "depot")) {
      assertThat(readJobs(name)).isEqualTo(listJobsWith("held"));
      Replica replica = fleet.getReplica(name);
      assertThat(replica.getStatus())
          .isEqualTo(new ReplicaStatus(replica.getSiteId(), 3, 3, 0, 0, 1, List.of(), List.of()));
      assertThat(replica.computeDigest().hash())
          .hasToString(Files.readString(root.resolve("hq.digest")));
      assertThat(fleet.getSite(name).getControlStore().listSites())
          .extracting(site -> site.identity().name())
          .containsExactlyInAnyOrder("hq", "depot", "laptop", "phone", "spare", "tablet");
    }
  }

  @Test
  void opensDeviceWithEditsInEveryState() {
    assertLaptopContents("laptop");
  }

  @Test
  void restoresBackup() {
    Backup.restoreBackup(root.resolve("restored"), root.resolve("laptop.backup"), fleet.getClock());
    assertLaptopContents("restored");
  }

  @Test
  void convergesAfterRestart() {
    fleet.startDepots("hq", "depot");
    fleet.getReplica("laptop").getSchema().clearPin();
    fleet.getDatabase("laptop").execute("INSERT INTO job(id, state) VALUES ('later', 'new')");

    assertThat(fleet.syncDevice("laptop").pushedEditCount()).isEqualTo(3);

    List<String> expectedJobs = listJobsWith("held", "later", "sealed", "unsealed");
    assertThat(readJobs("laptop")).isEqualTo(expectedJobs);
    waitUntil("the depot converges", () -> readJobs("depot").equals(expectedJobs));
  }

  @Test
  void joinsFromSnapshotFileAndPullsLaterEdits() {
    Futures.awaitResult(
            SiteBootstrapper.bootstrapSite(
                fleet.createEnvironment(),
                root.resolve("tablet"),
                CredentialsFile.read(root.resolve("tablet.credentials")),
                new BootstrapOptions(null, root.resolve("fleet.snapshot"), TransferProgress.NONE)))
        .close();
    assertThat(readJobs("tablet")).isEqualTo(listJobsWith("held"));

    fleet.startDepots("hq", "depot");
    fleet.syncDevice("laptop");
    fleet.syncDevice("tablet");
    assertThat(readJobs("tablet")).isEqualTo(listJobsWith("held", "sealed", "unsealed"));
  }

  @Test
  void servesStoredLogToSiteThatHasAppliedNothing() {
    fleet.startDepots("hq", "depot");
    fleet.syncDevice("spare");
    assertThat(readJobs("spare")).isEqualTo(listJobsWith("held"));
  }

  @Test
  void decodesBatch() throws IOException {
    Batch batch = Batch.decode(Files.readAllBytes(root.resolve("first.batch")));
    Catalog catalog =
        fleet.getReplica("hq").getSchema().findMigration(1).orElseThrow().getCatalog();
    BatchValidator.validateBatch(batch, catalog);

    List<Cell> cells = new ArrayList<>();
    batch.forEachRow((tableId, row) -> cells.addAll(row.cells()));
    assertThat(batch.header().siteId()).isEqualTo(fleet.getReplica("laptop").getSiteId());
    assertThat(batch.header().editCount()).isEqualTo(6);
    assertThat(cells)
        .extracting(cell -> cell.value().toString())
        .contains("x'00ff'", "0", "-7", "NULL", "1.5", "'Grüße'");
  }

  @Test
  void decodesMigration() throws IOException {
    Migration migration = Migration.decode(Files.readAllBytes(root.resolve("V2.migration")));

    assertThat(migration).hasToString("V2__drop_fax");
    assertThat(migration.getStatements())
        .map(sql -> sql.replace("\"", ""))
        .containsExactly("ALTER TABLE job DROP COLUMN fax");
    assertThat(migration.getCatalog().findLiveTable("job").orElseThrow().getColumns())
        .extracting(column -> column.name() + (column.isDropped() ? " (dropped)" : ""))
        .containsExactly("id", "state", "fax (dropped)");
    assertThat(migration.getHash().high())
        .isEqualTo(fleet.getReplica("hq").getSchema().getSchemaHash(2));
  }

  private void assertLaptopContents(String name) {
    Replica replica = fleet.getReplica(name);
    assertThat(readJobs(name)).isEqualTo(listJobsWith("sealed", "unsealed"));
    assertThat(replica.getStatus())
        .isEqualTo(new ReplicaStatus(replica.getSiteId(), 2, 3, 2, 1, 1, List.of(), List.of()));
    assertThat(replica.getSchema().getPin()).hasValue(2);
    assertThat(replica.getOutbox().getEditCount()).isOne();
    assertThat(replica.getQuarantine().listHeldEdits(0, 10))
        .singleElement()
        .asString()
        .contains("'held'");
    assertThat(replica.getQuarantine().listDroppedValues(0, 10))
        .singleElement()
        .asString()
        .contains("fax", "'dropped'");
  }

  private static List<String> listJobsWith(String... newJobIds) {
    return Stream.concat(COMMON_JOBS.stream(), Stream.of(newJobIds).map(id -> id + "='new'"))
        .sorted()
        .toList();
  }
}
