package io.syncline.sync.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.Database;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.ControlFleet;
import io.syncline.sync.site.ControlFleetTestBase;
import io.syncline.sync.site.ControlNode;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code control.db} that is damaged or foreign. */
class ControlFileTest extends ControlFleetTestBase {

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE records SET encoded = CAST(replace(encoded, 'job', 'jot') AS BLOB) || x'00' WHERE kind = 'MIGRATION'",
        "UPDATE records SET encoded = unhex(substr(hex(encoded), 1, length(encoded) * 2 - 8) || '00000000') WHERE kind = 'REVOCATION'",
        "UPDATE records SET subject = subject + 64 WHERE kind = 'REVOCATION'",
        "UPDATE records SET kind = 'REVOCATIOO' WHERE kind = 'REVOCATION'",
        "UPDATE records SET set_digest = set_digest + 1",
        "UPDATE local_state SET value = x'ff'"
      })
  @Tag("full")
  void regainsRecordsAfterDamage(String damageSql) {
    ControlNode laptop = fleet.addDevice("laptop", headquarters.startServing());
    ControlNode depot = fleet.addVoter("depot");
    int revokedId = fleet.enrollSite("lost", Role.DEVICE).getIdentity().siteId();
    ControlFleet.awaitResult(headquarters.getHeadquarters().revokeSite("lost"));
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    fleet.closeNode(depot);
    try (Database database = Database.open(root.resolve("depot/control.db"), fleet.clock)) {
      assertThat(database.execute(damageSql)).isPositive();
    }

    ControlNode repaired = fleet.openNode(root.resolve("depot"), fleet.clock).startServing();
    repaired.exchangeWith(headquarters);
    laptop.exchangeWith(repaired);

    assertThat(laptop.getView().getChainHash()).isEqualTo(headquarters.getView().getChainHash());
    assertThat(repaired.getView().isRevoked(revokedId)).isTrue();
    assertThat(laptop.getView().isRevoked(revokedId)).isTrue();
  }

  @Test
  void rebuildsFileWithAnyPageDestroyed() throws IOException {
    ControlNode laptop = fleet.addDevice("laptop", headquarters.startServing());
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    laptop.exchangeWith(headquarters);
    fleet.closeNode(laptop);
    Path file = root.resolve("laptop/control.db");
    byte[] original = Files.readAllBytes(file);

    for (int offset = 4096; offset < original.length; offset += 4096) {
      byte[] damaged = original.clone();
      Arrays.fill(damaged, offset, offset + 4096, (byte) 0x55);
      Files.write(file, damaged);
      ControlNode repaired = fleet.openNode(root.resolve("laptop"), fleet.clock);
      repaired.site.getControlStore().verifyFile();
      repaired.exchangeWith(headquarters);

      assertThat(repaired.getView().getPosition().setDigest())
          .isEqualTo(headquarters.getView().getPosition().setDigest());
      assertThat(repaired.site.getControlStore().listMigrations(0)).hasSize(1);
      fleet.closeNode(repaired);
    }
  }

  @Test
  void refusesFileOfAnotherFleet() throws IOException {
    Headquarters.createFleet(
            root.resolve("other"), "hq", null, fleet.clock, new SplittableRandom(1))
        .close();
    fleet.closeNode(headquarters);
    Files.copy(
        root.resolve("other/control.db"),
        root.resolve("hq/control.db"),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> Site.open(root.resolve("hq"), fleet.clock))
        .hasMessageContaining("control.db belongs to another fleet");
  }
}
