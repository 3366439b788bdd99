package io.syncline.cli.command;

/** Contributes a top-level command from another module, through {@link java.util.ServiceLoader}. */
public interface CommandProvider {
  /** Returns the word that selects the command. */
  String getName();

  /** Returns a new picocli command object. */
  Object createCommand();
}
