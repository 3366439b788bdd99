package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.syncline.cli.cluster.Polling;
import io.syncline.cli.process.SynclineLauncher;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code sh} blocks of the quick start, and compares the {@code text} blocks. */
@DisabledOnOs(OS.WINDOWS)
class QuickStartTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```(sh|text)\n(.*?)```");

  @TempDir Path directory;
  private final List<Process> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.destroyForcibly().onExit().join());
  }

  @Test
  void commandsProduceTheDocumentedOutput() throws Exception {
    assumeTrue(startBlock("command -v sqlite3", "probe").waitFor() == 0, "sqlite3 is missing");
    String page =
        Files.readString(Path.of("../docs/quick-start.md"))
            .replace(":7400", ":" + ReservedPorts.reservePort())
            .replace(":7401", ":0");
    List<MatchResult> blocks = CODE_BLOCK.matcher(page).results().toList();
    assertThat(blocks).hasSizeGreaterThan(5);
    for (MatchResult block : blocks) {
      String text = block.group(2);
      if (block.group(1).equals("text")) {
        assertThat(readOutput("block")).endsWith(text);
      } else if (text.startsWith("syncline serve")) {
        servers.add(startBlock("exec " + text, "server"));
        Polling.waitUntil(Duration.ofMinutes(1), () -> readOutput("server").contains("listening"));
      } else {
        assertThat(startBlock(text, "block").waitFor()).as(text + readOutput("block")).isZero();
      }
    }
  }

  private Process startBlock(String script, String outputName) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-ec", script);
    builder.environment().put("PATH", writeLauncher() + File.pathSeparator + System.getenv("PATH"));
    return builder
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(outputName + ".out").toFile())
        .start();
  }

  /** Returns a directory with a {@code syncline} script that runs the classes under test. */
  private Path writeLauncher() throws IOException {
    Path launcher = Files.createDirectories(directory.resolve("bin")).resolve("syncline");
    if (!Files.exists(launcher)) {
      String command =
          SynclineLauncher.createProcessBuilder(SynclineLauncher.SHORT_RUN_OPTIONS, List.of())
              .command()
              .stream()
              .collect(Collectors.joining("' '", "'", "'"));
      Files.writeString(launcher, "#!/bin/sh\nexec " + command + " \"$@\"\n");
      assertThat(launcher.toFile().setExecutable(true)).isTrue();
    }
    return launcher.getParent();
  }

  private String readOutput(String outputName) {
    return contentOf(directory.resolve(outputName + ".out").toFile());
  }
}
