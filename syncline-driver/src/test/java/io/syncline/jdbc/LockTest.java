package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class LockTest extends FleetTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"BEGIN IMMEDIATE", "BEGIN DEFERRED", "SAVEPOINT s"})
  void rollsBackTransactionThatLostItsLocks(String beginSql) throws Exception {
    try (Connection idle = DriverManager.getConnection(url)) {
      for (int round = 0; round < 2; round++) {
        try (Connection connection = DriverManager.getConnection(url)) {
          executeSql(connection, beginSql);
          executeSql(connection, INSERT);
          readSiteFile("data.db-shm");
          assertThatThrownBy(() -> executeSql(connection, "COMMIT"))
              .hasMessageContaining("outside SQLite");
          assertThat(connection.isClosed()).isTrue();
        }
      }
      executeSql(idle, INSERT);
      assertThat(queryColumn(idle, SELECT_IDS)).hasSize(1);
    }
  }

  @Test
  void restoresDatabaseLockOnInterruptedThread() throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setAutoCommit(false);
      executeSql(connection, INSERT);
      readSiteFile("data.db");
      Thread.currentThread().interrupt();
      try {
        connection.commit();
      } finally {
        Thread.interrupted();
      }
      Path file = fleet.getHeadquartersDirectory().resolve("data.db");
      String expectedLock = ":" + Files.getAttribute(file, "unix:ino") + " 1073741826 ";
      assertThat(Path.of("/proc/self/fdinfo").toFile().listFiles(java.io.File::exists))
          .anySatisfy(info -> assertThat(info).content().contains(expectedLock));
    }
  }

  @Test
  void rollsBackReplicaTransactionThatLostItsLocks() throws Exception {
    try (Connection connection = DriverManager.getConnection(url);
        Replica replica =
            Replica.open(fleet.getHeadquartersDirectory().resolve("data.db"), Clock.SYSTEM)) {
      Runnable work =
          () -> {
            replica.getDatabase().execute(INSERT);
            readSiteFile("data.db-shm");
          };
      assertThatThrownBy(() -> replica.getDatabase().runInTransaction(work))
          .hasMessageContaining("outside SQLite");
      assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
    }
  }

  @Test
  void refusesWriteToDeletedWal() throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      Files.delete(fleet.getHeadquartersDirectory().resolve("data.db-shm"));
      Files.delete(fleet.getHeadquartersDirectory().resolve("data.db-wal"));
      assertThatThrownBy(() -> executeSql(connection, INSERT)).hasMessageContaining("was deleted");
    }
  }

  private void readSiteFile(String name) {
    try {
      Files.readAllBytes(fleet.getHeadquartersDirectory().resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
