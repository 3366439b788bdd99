package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in its own JVM, whose heap is smaller than the transaction. */
class LargeValueTest {
  @Test
  void sealsAndMergesTransactionLargerThanTheHeap(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) {
    try (ReplicaFixture fleet = new ReplicaFixture(Path.of(arguments[0]))) {
      fleet.publishMigration("CREATE TABLE document(id INTEGER PRIMARY KEY, body BLOB)");
      Replica author = fleet.createReplica();
      Replica receiver = fleet.createReplica();
      for (int id = 1; id <= 9; id++) {
        fleet.executeSql(
            author, Text.format("INSERT INTO document VALUES (%d, randomblob(30000000))", id));
      }
      author.sealEdits();
      receiver.mergeBatches(author.getSealedBatches().listBatches(0, 9), Map.of());

      assertThat(receiver.computeDigest().tables()).isEqualTo(author.computeDigest().tables());
    }
  }
}
