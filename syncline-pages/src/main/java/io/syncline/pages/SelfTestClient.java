package io.syncline.pages;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.sqlite.SQLiteConnection;

/** A stock SQLite client in a second process, which answers each statement with one line. */
final class SelfTestClient implements AutoCloseable {
  static final String BUSY = "busy";

  /** Tells results from whatever else the JVM prints. */
  private static final String RESULT_PREFIX = "result=";

  private static final long TIMEOUT_SECONDS = 60;

  private final Process process;

  SelfTestClient(Path file) throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                getClassPath(),
                SelfTestClient.class.getName(),
                file.toUri().toASCIIString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(process::destroyForcibly);
  }

  /** Runs {@code sql}, and compares its first value, which is empty if it returns no row. */
  void checkResult(String sql, String expected) {
    String line;
    try {
      process.outputWriter(UTF_8).write(sql + "\n");
      process.outputWriter(UTF_8).flush();
      do {
        line = process.inputReader(UTF_8).readLine();
      } while (line != null && !line.startsWith(RESULT_PREFIX));
    } catch (IOException e) {
      line = e.toString();
    }
    if (!(RESULT_PREFIX + expected).equals(line)) {
      throw new SynclineException(
          Text.format("a second process answered '%s' with %s, expected=%s", sql, line, expected));
    }
  }

  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
    process.onExit().join();
  }

  private static String getClassPath() throws IOException {
    List<String> entries = new ArrayList<>();
    for (Class<?> type : List.of(SelfTestClient.class, Text.class, SQLiteConnection.class)) {
      CodeSource source = type.getProtectionDomain().getCodeSource();
      try {
        entries.add(Path.of(source.getLocation().toURI()).toString());
      } catch (URISyntaxException | RuntimeException e) {
        throw new IOException("cannot find the file of " + type, e);
      }
    }
    return String.join(File.pathSeparator, entries);
  }

  public static void main(String[] arguments) throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (Database database =
        Database.createWithRollbackJournal(Path.of(URI.create(arguments[0])))) {
      database.executeScript("PRAGMA busy_timeout = 0; PRAGMA synchronous = OFF");
      for (String sql = input.readLine(); sql != null; sql = input.readLine()) {
        String result;
        try {
          result = database.queryFirst(sql, row -> row.getString(0)).orElse("");
        } catch (StorageException e) {
          result = e.isBusy() ? BUSY : e.toString();
        }
        System.out.println(RESULT_PREFIX + result);
      }
    }
  }
}
