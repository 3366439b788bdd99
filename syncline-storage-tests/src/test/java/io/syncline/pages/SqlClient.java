package io.syncline.pages;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A stock SQLite client that never waits for a lock. */
interface SqlClient extends AutoCloseable {
  String OK = "ok";

  /** Returns {@link #OK} or the error message. A transaction may stay open between calls. */
  String tryScript(String script);

  default void runScript(String script) {
    String result = tryScript(script);
    if (!result.equals(OK)) {
      throw new AssertionError(result + ": " + script);
    }
  }

  @Override
  void close();

  static SqlClient connectInProcess(Path file) {
    Database database = Database.openWithoutSchema(file, Clock.SYSTEM);
    database.executeScript("PRAGMA busy_timeout = 0");
    return new SqlClient() {
      @Override
      public String tryScript(String script) {
        try {
          database.executeScript(script);
          return OK;
        } catch (StorageException e) {
          return e.getMessage();
        }
      }

      @Override
      public void close() {
        database.close();
      }
    };
  }

  /**
   * Starts a client on the system's SQLite, or on the one in LD_LIBRARY_PATH. Closing it kills the
   * process.
   */
  static SqlClient startProcess(Path file) {
    String program =
        """
        import sqlite3, sys
        connection = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=0)
        for script in sys.stdin:
            try:
                for statement in script.split(';'):
                    connection.execute(statement).fetchall()
                print('ok', flush=True)
            except sqlite3.Error as error:
                print(error, flush=True)
        """;
    Process process;
    try {
      process =
          new ProcessBuilder("python3", "-S", "-c", program, file.toString())
              .redirectErrorStream(true)
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new SqlClient() {
      @Override
      public String tryScript(String script) {
        try {
          process.outputWriter(UTF_8).write(script.replace('\n', ' ') + "\n");
          process.outputWriter(UTF_8).flush();
          return String.valueOf(process.inputReader(UTF_8).readLine());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public void close() {
        process.destroyForcibly().onExit().join();
      }
    };
  }
}
