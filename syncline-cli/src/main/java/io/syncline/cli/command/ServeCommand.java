package io.syncline.cli.command;

import io.syncline.cli.admin.AdminServer;
import io.syncline.cli.admin.AdminToken;
import io.syncline.cli.admin.DepotAdminSource;
import io.syncline.cli.admin.ProgressServer;
import io.syncline.cli.output.Logging;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.ShutdownSignal;
import io.syncline.core.SynclineException;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Run a depot or headquarters until stopped.",
    footer = {
      "%nExamples:",
      "  syncline serve hq --listen 127.0.0.1:7400",
      "  syncline serve depot --listen 0.0.0.0:7400 --advertise depot1:7400 \\",
      "      --admin 127.0.0.1:7401"
    })
final class ServeCommand extends SiteCommand {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The address to bind. Port 0 selects a free port.")
  Address listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description =
          "The address that other sites connect to. Default: the bound address, or the host name for 0.0.0.0.")
  @Nullable Address advertisedAddress;

  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      description =
          "Serve the admin page, /metrics, /healthz and /readyz over HTTP. The page"
              + " and the metrics need the password in DIR/admin-token.")
  @Nullable Address adminAddress;

  @Option(
      names = "--retention-days",
      paramLabel = "DAYS",
      description = "How long the log keeps what every depot holds. Default: ${DEFAULT-VALUE}.")
  long retentionDays = Duration.ofMillis(SyncSettings.DEFAULT.retentionMillis()).toDays();

  @Override
  void validateArguments() {
    checkUsage(
        advertisedAddress == null
            || (advertisedAddress.port() != 0 && !isWildcard(advertisedAddress)),
        "--advertise must be an address that other sites can connect to");
    checkUsage(
        retentionDays >= 1 && retentionDays <= 36_500, "--retention-days must be from 1 to 36500");
  }

  @Override
  int runOnSite(Site site) throws IOException, InterruptedException {
    checkDepot(site);
    // A second server would replace the advertised address of the first.
    try (FileChannel lockFile =
        FileChannel.open(
            directory.resolve("serve.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new SynclineException("another process serves " + directory + "; stop it first");
      }
      serveUntilStopped(site);
    }
    return ExitCode.DONE;
  }

  private void serveUntilStopped(Site site) throws IOException, InterruptedException {
    if (advertisedAddress == null && isWildcard(listenAddress) && listenAddress.port() != 0) {
      advertisedAddress = new Address(readHostName(), listenAddress.port());
      printWarning("advertising " + advertisedAddress + "; pass --advertise to choose the address");
    }
    Logging.addRotatingFiles(directory, "serve");
    SyncSettings settings =
        SyncSettings.DEFAULT.toBuilder()
            .setRetentionMillis(Duration.ofDays(retentionDays).toMillis())
            .build();
    try (ShutdownSignal shutdown = new ShutdownSignal();
        AdminServer adminServer = adminAddress == null ? null : new AdminServer(adminAddress);
        ProgressServer progressServer = ProgressServer.bindIfRequested();
        NodeRuntime runtime = new NodeRuntime(getContext());
        DepotNode depot = startDepot(runtime, site, settings)) {
      if (progressServer != null) {
        progressServer.startServing(depot);
      }
      if (adminServer != null) {
        adminServer.startServing(
            AdminToken.loadOrCreate(directory), new DepotAdminSource(site, depot::getStats));
        printLine("The admin page is at http://" + adminServer.getAddress() + "/");
      }
      printLine(site.getIdentity().name() + " is listening on " + depot.getAddress());
      shutdown.awaitRequest(depot.getFatalFailure());
    }
  }

  private static String readHostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException exception) {
      throw new SynclineException(
          "this machine's name does not resolve; pass --advertise HOST:PORT", exception);
    }
  }

  private static boolean isWildcard(Address address) {
    return address.host().matches("[0.:]+");
  }

  private DepotNode startDepot(NodeRuntime runtime, Site site, SyncSettings settings) {
    return Futures.awaitResult(
        DepotNode.start(
            runtime.getEnvironment(), site, settings, listenAddress, advertisedAddress));
  }
}
