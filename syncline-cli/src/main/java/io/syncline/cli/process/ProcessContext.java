package io.syncline.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.time.Clock;
import java.io.Console;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * What a command takes from its process.
 *
 * @param standardOutput buffered; flushed when the command ends
 * @param isTerminal whether standard input and standard output are both a terminal
 */
public record ProcessContext(
    Clock clock,
    InputStream standardInput,
    PrintWriter standardOutput,
    PrintWriter standardError,
    boolean isTerminal) {

  /** Returns the context of this process. Redirected output is UTF-8 on every platform. */
  @SuppressWarnings("SystemConsoleNull")
  public static ProcessContext createForSystem() {
    Console console = findTerminalConsole();
    Charset charset = console == null ? UTF_8 : console.charset();
    return new ProcessContext(
        OffsetClock.createFromSystemProperty(),
        System.in,
        new PrintWriter(System.out, false, charset),
        new PrintWriter(System.err, true, charset),
        console != null);
  }

  /** Java 22 to 24 return a console for redirected streams too, and add {@code isTerminal}. */
  @SuppressWarnings("SystemConsoleNull")
  private static @Nullable Console findTerminalConsole() {
    Console console = System.console();
    if (Runtime.version().feature() < 22) {
      return console;
    }
    try {
      return console != null && (Boolean) Console.class.getMethod("isTerminal").invoke(console)
          ? console
          : null;
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Console.isTerminal is missing", exception);
    }
  }
}
