package io.syncline.cli.command;

import java.util.List;

/** The built-in commands. */
public final class CommandCatalog {
  /** The command names, in the order of the usage help. */
  public static final List<String> NAMES = List.of("completion");

  private CommandCatalog() {}

  /** Returns a new picocli command object, and loads no other command's class. */
  public static Object createCommand(String name) {
    return switch (name) {
      case "completion" -> new CompletionCommand();
      default -> throw new IllegalArgumentException("unknown command name=" + name);
    };
  }
}
