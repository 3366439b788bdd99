package io.syncline.pages;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** A JVM that pauses at one I/O step of its page writer, and which closing kills with SIGKILL. */
class PausingProcess implements AutoCloseable {
  static final String PAUSED = "paused";

  private final Process process;

  PausingProcess(Class<?> mainClass, Path file, String argument) throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-Dorg.sqlite.tmpdir=" + file.getParent(),
                "-D"
                    + StreamingWriter.PROPERTY
                    + "="
                    + Boolean.getBoolean(StreamingWriter.PROPERTY),
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                file.toString(),
                argument)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  /** Sends {@code input} and returns the next line of output. */
  final String exchangeLines(String input) throws IOException {
    process.outputWriter(StandardCharsets.UTF_8).write(input);
    process.outputWriter(StandardCharsets.UTF_8).flush();
    return process.inputReader(StandardCharsets.UTF_8).readLine();
  }

  @Override
  public final void close() {
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }
}
