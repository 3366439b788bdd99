package io.syncline.cli.process;

import io.syncline.storage.sqlite.Database;
import io.syncline.sync.transport.NettyRuntime;
import java.util.List;

/** Loads native libraries on other threads while the main thread parses the arguments. */
public final class Preloading {
  private static final List<String> CONNECTING_COMMANDS =
      List.of("sync", "join", "serve", "migrate");

  private Preloading() {}

  /** Starts loading what the command {@code commandName} is about to need. */
  public static void startPreloading(String commandName) {
    if (CONNECTING_COMMANDS.contains(commandName)) {
      NettyRuntime.startPreloading();
    }
    Thread thread = new Thread(Preloading::loadSqlite, "syncline-preload-sqlite");
    thread.setDaemon(true);
    thread.start();
  }

  private static void loadSqlite() {
    Database.createInMemory().close();
  }
}
