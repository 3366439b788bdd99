package io.syncline.pages;

import static io.syncline.pages.RandomValues.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/** Stock clients that commit, roll back, crash, checkpoint, vacuum and change the schema. */
final class RandomClients implements AutoCloseable {
  /** The small cache makes transactions write frames before they commit. */
  private static final String SETTINGS =
      "PRAGMA synchronous = OFF; PRAGMA secure_delete = OFF; PRAGMA cache_size = 5";

  private final Path file;
  private final List<RandomTable> tables;
  private final Random random;
  private final boolean usesProcesses;
  private final SqlClient[] clients = new SqlClient[2];

  RandomClients(Path file, List<RandomTable> tables, Random random, boolean usesProcesses) {
    this.file = file;
    this.tables = tables;
    this.random = random;
    this.usesProcesses = usesProcesses;
  }

  /** Runs one action, which has no effect if the page writer holds the lock. */
  void runAction() {
    int clientIndex = random.nextInt(clients.length);
    if (clients[clientIndex] == null) {
      clients[clientIndex] =
          usesProcesses && clientIndex == 0
              ? SqlClient.startProcess(file)
              : SqlClient.connectInProcess(file);
    }
    SqlClient client = clients[clientIndex];
    int choice = random.nextInt(300);
    String result = client.tryScript(SETTINGS + "; " + createScript(choice));
    if (!result.equals(SqlClient.OK)) {
      assertThat(result).contains("database is locked");
    }
    if (choice == 0) {
      client.close();
      clients[clientIndex] = null;
    }
  }

  private String createScript(int choice) {
    if (choice == 0) {
      return "BEGIN IMMEDIATE; " + createStatements();
    } else if (choice == 1) {
      return "VACUUM";
    } else if (choice == 2) {
      return "BEGIN IMMEDIATE; " + chooseElement(random, tables).createIndexSql() + "; COMMIT";
    } else if (choice < 50) {
      List<String> modes = List.of("PASSIVE", "FULL", "RESTART", "TRUNCATE");
      return "PRAGMA wal_checkpoint(" + chooseElement(random, modes) + ")";
    }
    String ending =
        choice < 60
            ? "SAVEPOINT s; " + createStatements() + "; ROLLBACK TO s; COMMIT"
            : choice < 90 ? "ROLLBACK" : "COMMIT";
    return "BEGIN IMMEDIATE; " + createStatements() + "; " + ending;
  }

  private String createStatements() {
    String statement = chooseElement(random, tables).createClientStatement();
    return random.nextBoolean() ? statement : statement + "; " + createStatements();
  }

  @Override
  public void close() {
    for (SqlClient client : clients) {
      if (client != null) {
        client.close();
      }
    }
  }
}
