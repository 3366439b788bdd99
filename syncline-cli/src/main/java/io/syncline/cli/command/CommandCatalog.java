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
          "partition",
          "subscribe",
          "serve",
          "sync",
          "sql",
          "feed",
          "pin",
          "unpin",
          "status",
          "review",
          "quarantine",
          "violations",
          "digest",
          "compare",
          "fleet",
          "history",
          "conflicts",
          "export",
          "revoke",
          "confirm-clock",
          "backup",
          "restore",
          "snapshot",
          "recover",
          "repair",
          "skip",
          "raise-level",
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
      case "partition" -> new PartitionCommand();
      case "subscribe" -> new SubscribeCommand();
      case "serve" -> new ServeCommand();
      case "sync" -> new SyncCommand();
      case "sql" -> new SqlCommand();
      case "feed" -> new FeedCommand();
      case "pin" -> new PinCommand();
      case "unpin" -> new UnpinCommand();
      case "status" -> new StatusCommand();
      case "review" -> new ReviewCommand();
      case "quarantine" -> new QuarantineCommand();
      case "violations" -> new ViolationsCommand();
      case "digest" -> new DigestCommand();
      case "compare" -> new CompareCommand();
      case "fleet" -> new FleetCommand();
      case "history" -> new HistoryCommand();
      case "export" -> new ExportCommand();
      case "conflicts" -> new ConflictsCommand();
      case "revoke" -> new RevokeCommand();
      case "confirm-clock" -> new ConfirmClockCommand();
      case "backup" -> new BackupCommand();
      case "restore" -> new RestoreCommand();
      case "snapshot" -> new SnapshotCommand();

      case "recover" -> new RecoverCommand();
      case "repair" -> new RepairCommand();
      case "skip" -> new SkipCommand();
      case "raise-level" -> new RaiseLevelCommand();
      case "completion" -> new CompletionCommand();
      default -> throw new IllegalArgumentException("unknown command name=" + name);
    };
  }
}
