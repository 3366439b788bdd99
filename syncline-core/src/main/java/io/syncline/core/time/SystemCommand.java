package io.syncline.core.time;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/** Runs the operating system's programs for facts about the clock that Java 17 cannot read. */
final class SystemCommand {
  private SystemCommand() {}

  /** Returns the standard output of {@code command}, or "" if it fails. Blocks. */
  static String readOutput(String... command) {
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
    try {
      Process process = builder.start();
      try (InputStream output = process.getInputStream()) {
        String text = new String(output.readAllBytes(), StandardCharsets.ISO_8859_1).strip();
        return process.onExit().join().exitValue() == 0 ? text : "";
      }
    } catch (IOException e) {
      return "";
    }
  }
}
