package io.syncline.cli.command;

import io.syncline.cli.input.EnrollmentRow;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.ProcessContext;
import io.syncline.core.SynclineException;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.util.ServiceLoader;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and runs one command. */
public final class CommandRunner {
  private final ProcessContext context;
  private final CommandLine commandLine;

  public CommandRunner(ProcessContext context) {
    this.context = context;
    commandLine = new CommandLine(new RootCommand(context));
  }

  /** Returns the exit code. */
  public int runCommand(String... arguments) {
    ErrorReporter errorReporter = new ErrorReporter(context.standardError());
    addSubcommands(getCommandName(arguments));
    try {
      int exitCode =
          commandLine
              .setOut(context.standardOutput())
              .setErr(context.standardError())
              .registerConverter(Address.class, convertWith(Address::parse))
              .registerConverter(Role.class, convertWith(EnrollmentRow::parseRole))
              .setExpandAtFiles(false)
              .setCaseInsensitiveEnumValuesAllowed(true)
              .setParameterExceptionHandler(errorReporter)
              .setExecutionExceptionHandler(errorReporter)
              .execute(arguments);
      return exitCode == ExitCode.DONE && context.standardOutput().checkError()
          ? errorReporter.reportFailure(new IOException("standard output is closed or full"))
          : exitCode;
    } catch (OutOfMemoryError error) {
      return errorReporter.reportFailure(error);
    } finally {
      context.standardOutput().flush();
      context.standardError().flush();
    }
  }

  public static String getCommandName(String[] arguments) {
    return arguments.length == 0 ? "" : arguments[0];
  }

  /** Makes a parser's failure a usage error. */
  private static <T> ITypeConverter<T> convertWith(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (SynclineException exception) {
        throw new TypeConversionException(exception.getMessage());
      }
    };
  }

  /**
   * Adds only the invoked command if it is built in: picocli reflects on every one that it gets.
   */
  private void addSubcommands(String invokedName) {
    if (CommandCatalog.NAMES.contains(invokedName) && !invokedName.equals("completion")) {
      commandLine.addSubcommand(invokedName, CommandCatalog.createCommand(invokedName));
      // SQL can start with a comment, which looks like an option.
      commandLine.setUnmatchedOptionsArePositionalParams(invokedName.equals("sql"));
      return;
    }
    for (String name : CommandCatalog.NAMES) {
      commandLine.addSubcommand(name, CommandCatalog.createCommand(name));
    }
    for (CommandProvider provider : ServiceLoader.load(CommandProvider.class)) {
      commandLine.addSubcommand(provider.getName(), provider.createCommand());
    }
  }
}
