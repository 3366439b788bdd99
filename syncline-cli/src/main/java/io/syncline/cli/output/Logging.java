package io.syncline.cli.output;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import java.util.logging.ConsoleHandler;
import java.util.logging.ErrorManager;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Configures {@code java.util.logging}, the SLF4J backend of the command line. */
public final class Logging {
  private static final int MAX_FILE_BYTES = 10 * 1024 * 1024;
  private static final int FILE_COUNT = 5;

  /** The strong reference keeps the level: the log manager holds loggers weakly. */
  private static final Logger SYNCLINE_LOGGER = Logger.getLogger("io.syncline");

  /** Logs an error when two processes delete the same stale library file, which is harmless. */
  private static final Logger SQLITE_LOADER_LOGGER =
      Logger.getLogger("org.sqlite.SQLiteJDBCLoader");

  private Logging() {}

  /** Returns whether the environment asks for debug messages and stack traces. */
  public static boolean isDebugEnabled() {
    return System.getenv("SYNCLINE_DEBUG") != null;
  }

  /** Sends warnings to standard error. */
  public static void configureConsole() {
    LogManager.getLogManager().reset();
    Logger.getLogger("").setLevel(Level.WARNING);
    SYNCLINE_LOGGER.setLevel(isDebugEnabled() ? Level.FINE : Level.WARNING);
    SQLITE_LOADER_LOGGER.setLevel(isDebugEnabled() ? Level.WARNING : Level.OFF);
    addHandler(new ConsoleHandler());
  }

  /**
   * Enables informational messages and copies the log to rotating files {@code logs/name.N.log}.
   */
  public static void addRotatingFiles(Path siteDirectory, String name) {
    Path logDirectory = siteDirectory.resolve("logs");
    SYNCLINE_LOGGER.setLevel(isDebugEnabled() ? Level.FINE : Level.INFO);
    String pattern = logDirectory.resolve(name).toString().replace("%", "%%") + ".%g.log";
    try {
      Files.createDirectories(logDirectory);
      Handler handler = new FileHandler(pattern, MAX_FILE_BYTES, FILE_COUNT, true);
      handler.setErrorManager(new OneLineErrorManager());
      addHandler(handler);
    } catch (IOException exception) {
      SYNCLINE_LOGGER.log(Level.WARNING, "cannot write log files in " + logDirectory, exception);
    }
  }

  /** Also passes each warning to {@code consumer}, on any thread, until the result is run. */
  public static Runnable forwardWarnings(Consumer<String> consumer) {
    Handler handler =
        new Handler() {
          @Override
          public void publish(LogRecord entry) {
            if (entry.getLevel().intValue() >= Level.WARNING.intValue()) {
              consumer.accept(new LineFormatter().formatMessage(entry));
            }
          }

          @Override
          public void flush() {}

          @Override
          public void close() {}
        };
    SYNCLINE_LOGGER.addHandler(handler);
    return () -> SYNCLINE_LOGGER.removeHandler(handler);
  }

  private static void addHandler(Handler handler) {
    handler.setLevel(Level.ALL);
    handler.setFormatter(new LineFormatter());
    Logger.getLogger("").addHandler(handler);
  }

  /** Reports the first failed write, typically on a full disk, without a stack trace. */
  private static final class OneLineErrorManager extends ErrorManager {
    private boolean hasReported;

    @Override
    public synchronized void error(String message, Exception exception, int code) {
      if (!hasReported) {
        System.err.println("warning: cannot write the log file: " + exception);
      }
      hasReported = true;
    }
  }

  private static final class LineFormatter extends Formatter {
    @Override
    public String format(LogRecord entry) {
      StringWriter text = new StringWriter();
      PrintWriter writer = new PrintWriter(text);
      Throwable failure = entry.getThrown();
      String message = formatMessage(entry) + (failure == null ? "" : ": " + failure);
      writer.print(entry.getInstant().truncatedTo(ChronoUnit.MILLIS) + " " + entry.getLevel());
      writer.println(" " + TextFormat.escapeControlCharacters(message));
      if (failure != null && (isDebugEnabled() || entry.getLevel().equals(Level.SEVERE))) {
        failure.printStackTrace(writer);
      }
      return text.toString();
    }
  }
}
