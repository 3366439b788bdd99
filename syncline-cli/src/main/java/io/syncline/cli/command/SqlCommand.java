package io.syncline.cli.command;

import io.syncline.cli.input.TextInput;
import io.syncline.cli.output.ProgressBar;
import io.syncline.cli.output.RowFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.ProcessContext;
import io.syncline.cli.shell.SqlExecutor;
import io.syncline.cli.shell.SqlShell;
import io.syncline.core.SynclineException;
import io.syncline.jdbc.SynclineDriver;
import io.syncline.storage.Replica;
import io.syncline.sync.bootstrap.SnapshotFetcher;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Run SQL from the argument or standard input, or open a shell.",
      "A script is one transaction unless it controls transactions itself. DDL on replicated tables is refused; use 'migrate'."
    },
    footer = {
      "%nExamples:",
      "  syncline sql laptop",
      "  syncline sql laptop \"SELECT * FROM job WHERE state = 'open'\" --json",
      "  syncline sql laptop < edits.sql"
    })
final class SqlCommand extends SiteCommand {
  @Parameters(index = "1", arity = "0..1", paramLabel = "SQL", description = "The statements.")
  @Nullable String sql;

  @Option(names = "--json", description = "Print each result as a JSON array of objects.")
  boolean isJson;

  @Option(names = "--csv", description = "Print each result as CSV with a header.")
  boolean isCsv;

  /** Only the replay of an export opens it. */
  private @Nullable Replica replica;

  /** Only the replay of an edit before the site's horizon downloads it. */
  private @Nullable Path snapshotFile;

  @Override
  void validateArguments() {
    checkUsage(sql == null || !sql.matches("-.*"), "Unknown option: '" + sql + "'");
    checkUsage(!(isJson && isCsv), "pass either --json or --csv");
    checkUsage(
        sql == null || !TextInput.hasReplacementCharacter(sql),
        "SQL has characters that the locale cannot decode; pass it as UTF-8 on standard input");
  }

  @Override
  int runOnSite(Site site) throws IOException, SQLException {
    RowFormat format = isJson ? RowFormat.JSON : isCsv ? RowFormat.CSV : RowFormat.TABLE;
    SqlExecutor.ConnectionFactory factory =
        () -> {
          Connection opened = SynclineDriver.openConnection(directory, site.getClock());
          try (Statement statement = opened.createStatement()) {
            // No application code can release this process's locks, so a large write may spill.
            statement.execute("PRAGMA main.cache_spill = -65536");
          }
          return opened;
        };
    try (Connection connection = factory.openConnection()) {
      SqlExecutor executor =
          new SqlExecutor(connection, factory, getContext().standardOutput(), format);
      executor.enableExportReplay(
          () -> getReplica(site), () -> findSnapshot(site), this::printWarning);
      executeInput(site, executor);
      if (executor.rollBackOpenTransaction()) {
        throw new SynclineException("the open transaction was rolled back; end it with COMMIT");
      }
    } finally {
      if (replica != null) {
        replica.close();
      }
      if (snapshotFile != null) {
        DurableFiles.deleteRecursively(snapshotFile);
      }
    }
    return ExitCode.DONE;
  }

  private Replica getReplica(Site site) {
    if (replica == null) {
      replica = site.openReplica();
    }
    return replica;
  }

  /** A depot downloads none: it could ask its own server, which the script's write lock blocks. */
  private Optional<Path> findSnapshot(Site site) {
    if (snapshotFile == null && !site.getIdentity().role().isDepot()) {
      try (NodeRuntime runtime = new NodeRuntime(getContext());
          ProgressBar bar = new ProgressBar(getContext())) {
        snapshotFile =
            Futures.awaitResult(
                SnapshotFetcher.downloadSnapshot(
                    runtime.getEnvironment(),
                    site,
                    bar::updateSnapshotProgress,
                    /* isFresh= */ false,
                    /* requiresCorrectClock= */ false));
      } catch (SynclineException failure) {
        printWarning(
            "the script has edits from before this site's horizon, and no depot sent the collected timestamps: "
                + failure.getMessage());
      }
    }
    return Optional.ofNullable(snapshotFile);
  }

  private void executeInput(Site site, SqlExecutor executor) throws IOException, SQLException {
    ProcessContext context = getContext();
    if (sql != null) {
      executor.executeAtomically(sql);
    } else if (context.isTerminal()) {
      Path historyFile = directory.resolve("sql-history");
      SqlShell.runOnSystemTerminal(
          executor, context.standardOutput(), historyFile, site.getIdentity().name());
    } else {
      try (Reader script = TextInput.openReader(context.standardInput())) {
        executor.executeAtomically(script, directory);
      } catch (CharacterCodingException exception) {
        throw TextInput.createEncodingError("standard input", exception);
      }
    }
  }
}
