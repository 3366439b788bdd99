package io.syncline.cli.command;

import io.syncline.cli.output.Logging;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.SynclineException;
import io.syncline.sync.client.DepotUnreachableException;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.wire.ClockSkewException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into a message without a stack trace, and into an exit code. */
public final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  private final PrintWriter standardError;

  public ErrorReporter(PrintWriter standardError) {
    this.standardError = standardError;
  }

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    standardError.println("error: " + exception.getMessage());
    if (arguments.length == 0 || arguments[0].equals("help")) {
      exception.getCommandLine().usage(standardError);
      return ExitCode.USAGE;
    }
    UnmatchedArgumentException.printSuggestions(exception, standardError);
    String commandName = exception.getCommandLine().getCommandSpec().qualifiedName();
    standardError.println("Run '" + commandName + " --help' for usage and examples.");
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(Exception exception, CommandLine line, ParseResult result) {
    line.getOut().flush();
    return reportFailure(exception);
  }

  /** Prints {@code failure} and returns its exit code. */
  public int reportFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    ("error: " + describeFailure(cause))
        .lines()
        .map(TextFormat::escapeControlCharacters)
        .forEach(standardError::println);
    if (Logging.isDebugEnabled()) {
      failure.printStackTrace(standardError);
    }
    if (cause instanceof ClockSkewException) {
      return ExitCode.CLOCK_SKEW;
    }
    boolean isUnreachable =
        cause instanceof DepotUnreachableException || TransportException.isUnreachable(cause);
    return isUnreachable ? ExitCode.NO_DEPOT_REACHABLE : ExitCode.FAILED;
  }

  private static Throwable unwrapFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof UncheckedIOException
            || failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure.getCause() instanceof OutOfMemoryError;
    Throwable cause = failure.getCause();
    return isWrapper && cause != null ? unwrapFailure(cause) : failure;
  }

  private static String describeFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof SynclineException || failure instanceof SQLException) {
      return message;
    } else if (failure instanceof NoSuchFileException) {
      return message + " does not exist; check the path";
    } else if (failure instanceof FileAlreadyExistsException) {
      return message + " already exists; choose another path";
    } else if (failure instanceof AccessDeniedException) {
      return "permission denied for " + message + "; run the command as the file's owner";
    } else if (failure instanceof IOException) {
      return "I/O failed: " + message;
    } else if (failure instanceof OutOfMemoryError) {
      return "out of memory (" + message + "); raise the limit, for example JAVA_OPTS=-Xmx1g";
    }
    return "internal failure: " + failure + "; set SYNCLINE_DEBUG=1 for the stack trace";
  }
}
