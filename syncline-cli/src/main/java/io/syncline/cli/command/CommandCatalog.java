package io.syncline.cli.command;

import java.util.List;

/** The built-in commands. */
public final class CommandCatalog {
  /** The command names, in the order of the usage help. */
  public static final List<String> NAMES =
      List.of(
          "demo",
          "cluster",
          "init",
          "migrate",
          "enroll",
          "join",
          "serve",
          "sync",
          "sql",
          "pin",
          "unpin",
          "status",
          "quarantine",
          "violations",
          "digest",
          "compare",
          "fleet",
          "history",
          "conflicts",
          "export",
          "revoke",
          "backup",
          "restore",
          "snapshot",
          "recover",
          "repair",
          "skip",
          "completion");

  private CommandCatalog() {}

  /** Returns a new picocli command object, and loads no other command's class. */
  public static Object createCommand(String name) {
    return switch (name) {
      case "demo" -> new DemoCommand();
      case "cluster" -> new ClusterCommand();
      case "init" -> new InitCommand();
      case "migrate" -> new MigrateCommand();
      case "enroll" -> new EnrollCommand();
      case "join" -> new JoinCommand();
      case "serve" -> new ServeCommand();
      case "sync" -> new SyncCommand();
      case "sql" -> new SqlCommand();
      case "pin" -> new PinCommand();
      case "unpin" -> new UnpinCommand();
      case "status" -> new StatusCommand();
      case "quarantine" -> new QuarantineCommand();
      case "violations" -> new ViolationsCommand();
      case "digest" -> new DigestCommand();
      case "compare" -> new CompareCommand();
      case "fleet" -> new FleetCommand();
      case "history" -> new HistoryCommand();
      case "export" -> new ExportCommand();
      case "conflicts" -> new ConflictsCommand();
      case "revoke" -> new RevokeCommand();
      case "backup" -> new BackupCommand();
      case "restore" -> new RestoreCommand();
      case "snapshot" -> new SnapshotCommand();

      case "recover" -> new RecoverCommand();
      case "repair" -> new RepairCommand();
      case "skip" -> new SkipCommand();
      case "completion" -> new CompletionCommand();
      default -> throw new IllegalArgumentException("unknown command name=" + name);
    };
  }
}
