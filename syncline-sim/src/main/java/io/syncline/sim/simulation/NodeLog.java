package io.syncline.sim.simulation;

import java.util.function.Consumer;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Routes what the nodes log to the run on the logging thread, while that run is open. */
final class NodeLog implements AutoCloseable {
  private static final ThreadLocal<Consumer<LogRecord>> CONSUMERS = new ThreadLocal<>();

  /** A strong reference: the log manager would discard an unreferenced logger with its handler. */
  private static final Logger ROOT_LOGGER = Logger.getLogger("io.syncline");

  static {
    ROOT_LOGGER.setUseParentHandlers(false);
    ROOT_LOGGER.addHandler(new RoutingHandler());
  }

  NodeLog(Consumer<LogRecord> consumer) {
    CONSUMERS.set(consumer);
  }

  @Override
  public void close() {
    CONSUMERS.remove();
  }

  private static final class RoutingHandler extends Handler {
    @Override
    public void publish(LogRecord record) {
      Consumer<LogRecord> consumer = CONSUMERS.get();
      if (consumer != null) {
        consumer.accept(record);
      } else {
        Logger.getLogger("").log(record);
      }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
