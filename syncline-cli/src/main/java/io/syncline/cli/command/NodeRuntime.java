package io.syncline.cli.command;

import io.syncline.cli.process.ProcessContext;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;

/** The production environment of a command that uses the network. */
final class NodeRuntime implements AutoCloseable {
  private final NettyRuntime runtime = new NettyRuntime(1);
  private final Environment environment;

  NodeRuntime(ProcessContext context) {
    this.environment = runtime.createEnvironment(context.clock());
  }

  Environment getEnvironment() {
    return environment;
  }

  DeviceNode createDevice(Site site, SyncListener listener) {
    return new DeviceNode(environment, site, SyncSettings.DEFAULT, listener);
  }

  @Override
  public void close() {
    runtime.close();
  }
}
