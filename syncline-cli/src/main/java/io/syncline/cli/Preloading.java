package io.syncline.cli;

import com.github.luben.zstd.util.Native;
import io.syncline.cli.output.Logging;
import io.syncline.pages.sqlite.Database;
import io.syncline.sync.transport.NettyRuntime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Initializes libraries on other threads while the main thread builds the argument parser. */
public final class Preloading {
  private static final List<String> CONNECTING_COMMANDS =
      List.of("sync", "join", "serve", "migrate");

  private Preloading() {}

  /**
   * Starts loading what the command {@code commandName} is about to need.
   *
   * @return completes when logging is configured, before which no other thread may create a logger
   */
  public static CompletableFuture<Void> startPreloading(String commandName) {
    return CompletableFuture.runAsync(
        () -> {
          Logging.configureConsole();
          LoggerFactory.getILoggerFactory(); // SLF4J warns if threads race to initialize it.
          startDaemon(() -> Database.createInMemory().close());
          if (CONNECTING_COMMANDS.contains(commandName)) {
            NettyRuntime.startPreloading();
            startDaemon(Native::load);
          }
        },
        Preloading::startDaemon);
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task, "syncline-preload");
    thread.setDaemon(true);
    thread.start();
  }
}
