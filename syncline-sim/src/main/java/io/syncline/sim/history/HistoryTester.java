package io.syncline.sim.history;

import io.syncline.core.util.Text;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs histories one after another in one directory and shrinks those that fail. */
final class HistoryTester {
  private static final int FAILURE_KIND_LENGTH = 24;
  private static final int LONG_SCHEMA_INTERVAL = 16;

  private final Path directory;
  private @Nullable PublishedSchema cachedSchema;
  private long cachedSchemaSeed;

  /** A failed history, with the trace and the error of its smallest failing form. */
  record Failure(long seed, String trace, RuntimeException error) {
    /** Returns what failures with one cause usually share: the start of the message. */
    String getKind() {
      String message = String.valueOf(error.getMessage()).replaceAll("\\S*[0-9]\\S*", "");
      return error.getClass().getSimpleName()
          + ": "
          + message.substring(0, Math.min(FAILURE_KIND_LENGTH, message.length()));
    }

    @Override
    public String toString() {
      StringWriter stackTrace = new StringWriter();
      error.printStackTrace(new PrintWriter(stackTrace));
      return Text.format(
          "history failed: seed=%d%n%s%n%s",
          seed, trace, error instanceof PropertyViolationException ? error : stackTrace);
    }
  }

  HistoryTester(Path directory) {
    this.directory = directory;
  }

  /** Runs {@code history} once and records its events in {@code log}. */
  Optional<Failure> runHistory(History history, HistoryLog log) {
    try {
      PublishedSchema schema = loadSchema(history.getSchemaSeed(), log);
      HistoryRunner.runHistory(history, schema, directory.resolve("sites"), log);
      return Optional.empty();
    } catch (RuntimeException e) {
      return Optional.of(new Failure(history.seed(), log.formatTrace(), e));
    }
  }

  /** Returns the failure of the smallest part of {@code history} that fails in the same way. */
  Failure shrinkFailure(History history, Failure failure) {
    History smallest =
        HistoryShrinker.shrinkHistory(
            history,
            candidate ->
                runHistory(candidate, new HistoryLog())
                    .filter(other -> other.getKind().equals(failure.getKind()))
                    .isPresent());
    return runHistory(smallest, new HistoryLog()).orElse(failure);
  }

  private PublishedSchema loadSchema(long schemaSeed, HistoryLog log) {
    RandomSource random = new RandomSource(new RandomSource(schemaSeed).nextSeed());
    List<SchemaVersion> versions =
        SchemaGenerator.generateVersions(random, schemaSeed % LONG_SCHEMA_INTERVAL == 0);
    for (SchemaVersion version : versions) {
      log.addTraceLine("-- version " + version.version() + "\n" + version.migrationSql());
    }
    if (cachedSchema == null || cachedSchemaSeed != schemaSeed) {
      cachedSchema = null; // A failure below leaves the directory without the previous schema.
      cachedSchema = new PublishedSchema(versions, random, directory.resolve("schema"));
      cachedSchemaSeed = schemaSeed;
    }
    return cachedSchema;
  }
}
