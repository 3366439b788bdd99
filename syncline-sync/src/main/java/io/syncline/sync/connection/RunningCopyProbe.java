package io.syncline.sync.connection;

import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Dials the address that a depot last announced, to find a server with this site's identity. */
final class RunningCopyProbe implements ConnectionHandler {
  private final int siteId;
  private final CompletableFuture<Boolean> isRunning = new CompletableFuture<>();

  private RunningCopyProbe(int siteId) {
    this.siteId = siteId;
  }

  /**
   * Completes with whether such a server answers at {@code address} within {@code timeoutMillis}.
   */
  static CompletableFuture<Boolean> probeAddress(
      ControlService service, Address address, long timeoutMillis) {
    RunningCopyProbe probe = new RunningCopyProbe(service.getStore().getIdentity().siteId());
    Environment environment = service.getEnvironment();
    Connection connection =
        environment.getTransport().connect(service.getView().getCredentials(), address, probe);
    EventLoop.Timer timeout = environment.getEventLoop().schedule(timeoutMillis, connection::close);
    return probe.isRunning.whenComplete((unused, failure) -> timeout.cancel());
  }

  @Override
  public void onOpen(Connection connection) {
    connection.close();
    isRunning.complete(connection.getPeer().siteId() == siteId);
  }

  @Override
  public void onFrame(byte[] frame) {}

  @Override
  public void onWritable() {}

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    isRunning.complete(false);
  }
}
