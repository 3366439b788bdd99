package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.cli.command.CommandRunner;
import io.syncline.cli.command.InProcessCommand;
import io.syncline.cli.process.ProcessContext;
import io.syncline.core.time.Clock;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MigrateCommandTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"y, 0, 1", "YES, 0, 1", "n, 1, 0", "'', 1, 0"})
  void showsThePlanAndPublishesOnlyAfterYes(String answer, int exitCode, int schemaVersion)
      throws IOException {
    String directory = root.resolve("hq").toString();
    Path migrationDirectory = Files.createDirectory(root.resolve("migrations"));
    Files.writeString(
        migrationDirectory.resolve("V1__job.sql"), "CREATE TABLE job(id INTEGER PRIMARY KEY)");
    InProcessCommand.runCommand("init", directory).checkExitCode(0);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    ProcessContext context =
        new ProcessContext(Clock.SYSTEM, typeLine(answer), writer, writer, true);

    assertThat(
            new CommandRunner(context)
                .runCommand("migrate", directory, migrationDirectory.toString()))
        .isEqualTo(exitCode);
    assertThat(output.toString()).containsSubsequence("create table job", "[y/N]");
    JsonNode status = InProcessCommand.runCommand("status", directory, "--json").parseJson();
    assertThat(status.required("schema_version").asInt()).isEqualTo(schemaVersion);
  }

  /** Returns input that, like a terminal, has nothing to deliver after the line. */
  private static InputStream typeLine(String line) {
    return new ByteArrayInputStream((line + "\n").getBytes(StandardCharsets.UTF_8)) {
      @Override
      public synchronized int read() {
        assertThat(available()).as("a read after the line would block").isPositive();
        return super.read();
      }

      @Override
      public synchronized int read(byte[] buffer, int offset, int length) {
        assertThat(available()).as("a read after the line would block").isPositive();
        return super.read(buffer, offset, length);
      }
    };
  }
}
