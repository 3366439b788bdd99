package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.syncline.cli.admin.AdminToken;
import io.syncline.cli.command.InProcessCommand;
import io.syncline.cli.process.SynclineLauncher;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServeCommandTest {
  @Test
  void servesAdminEndpointsUntilTerminated(@TempDir Path directory) throws Exception {
    InProcessCommand.runCommand("init", directory.toString()).checkExitCode(0);
    List<String> arguments =
        List.of("serve", directory.toString(), "--listen=127.0.0.1:0", "--admin=127.0.0.1:0");
    Process server =
        SynclineLauncher.createProcessBuilder(SynclineLauncher.SHORT_RUN_OPTIONS, arguments)
            .start();
    try {
      String firstLine = server.inputReader(StandardCharsets.UTF_8).readLine();
      URI page = URI.create(firstLine.substring(firstLine.indexOf("http://")));

      assertThat(readText(page.resolve("healthz"), directory)).isEqualTo("ok\n");
      assertThat(readText(page.resolve("metrics"), directory))
          .contains("syncline_schema_version 0.0");
      JsonNode fleet = new ObjectMapper().readTree(readText(page.resolve("fleet.json"), directory));
      assertThat(fleet.findValuesAsText("name")).containsExactly("headquarters");
      assertThat(directory.resolve("logs/serve.0.log")).exists();
      server.destroy();
      assertThat(server.waitFor(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private static String readText(URI uri, Path directory) throws IOException {
    var connection = uri.toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + AdminToken.loadOrCreate(directory));
    try (InputStream input = connection.getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
