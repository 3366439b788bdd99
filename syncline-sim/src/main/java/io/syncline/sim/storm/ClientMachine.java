package io.syncline.sim.storm;

import com.google.protobuf.ByteString;
import io.syncline.core.batch.Batch;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.time.Clock;
import io.syncline.sim.bench.workload.BatchEncoder;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.Replica;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteLayout;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.LoggerFactory;

/** Runs one machine's simulated clients in one process. */
final class ClientMachine extends Machine {
  private static final String BATCH_FILE_NAME = "offline-batch";

  ClientMachine(int index, Options options) {
    super(index, options);
  }

  @Override
  String getName() {
    return "clients" + index;
  }

  /** Each client gets its identity, its batch and a copy of one joined device's control records. */
  @Override
  void prepareSites(StormPlan plan, Bundle bundle) {
    SiteLayout template = new SiteLayout(siteRoot.resolve("template"));
    BatchEncoder encoder;
    try (NettyRuntime runtime = new NettyRuntime(1);
        Site site = bundle.joinSite(runtime, Bundle.getLaptopName(0), template.directory());
        Replica replica = site.openReplica()) {
      long schemaHash = replica.getSchema().getSchemaHash(Workload.LAPTOP_VERSION);
      encoder =
          new BatchEncoder(
              plan.createWorkload(), replica.getSchema().getCatalog(), version -> schemaHash);
    }
    plan.listSimulatedLaptopIndexes(index).parallelStream()
        .forEach(
            laptopIndex ->
                writeClientFiles(
                    template,
                    bundle.readCredentials(Bundle.getLaptopName(laptopIndex)),
                    encoder
                        .createBatches(plan.createLaptopAuthor(laptopIndex), Integer.MAX_VALUE)
                        .get(0)));
  }

  private void writeClientFiles(SiteLayout template, CredentialsFile credentials, Batch batch) {
    try {
      SiteLayout layout =
          new SiteLayout(Files.createDirectory(siteRoot.resolve(credentials.getIdentity().name())));
      credentials.write(layout.getIdentityFile());
      Files.copy(template.getControlFile(), layout.getControlFile());
      Files.write(layout.directory().resolve(BATCH_FILE_NAME), batch.getEncoded().readAll());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  void runSites(StormPlan plan, long startMillis) throws Exception {
    Set<ByteString> verifiedContents = ConcurrentHashMap.newKeySet();
    List<Future<Boolean>> clients = new ArrayList<>();
    try (NettyRuntime runtime = new NettyRuntime(Runtime.getRuntime().availableProcessors())) {
      for (int laptopIndex :
          plan.listSimulatedLaptopIndexes(index).stream()
              .sorted(Comparator.comparingLong(plan::drawConnectDelayMillis))
              .toList()) {
        sleepUntilEpochMillis(startMillis + plan.drawConnectDelayMillis(laptopIndex));
        clients.add(
            startTask(
                Bundle.getLaptopName(laptopIndex),
                () -> runClient(plan, runtime, laptopIndex, verifiedContents)));
      }
      for (Future<Boolean> client : clients) {
        client.get();
      }
    }
  }

  /** A failed client ends no other one. The report lists it as missing. */
  private void runClient(
      StormPlan plan, NettyRuntime runtime, int laptopIndex, Set<ByteString> verifiedContents)
      throws IOException, InterruptedException {
    Path directory = siteRoot.resolve(Bundle.getLaptopName(laptopIndex));
    Batch batch =
        Batch.decode(ByteSource.of(Files.readAllBytes(directory.resolve(BATCH_FILE_NAME))));
    try (Site site = Site.open(directory, Clock.SYSTEM)) {
      NodeServices services =
          new NodeServices(runtime.createEnvironment(Clock.SYSTEM), site, SyncSettings.DEFAULT);
      PullVerifier verifier =
          plan.isPulling(laptopIndex) ? new PullVerifier(plan, verifiedContents) : null;
      appendRecord(
          new SimulatedClient(services, plan, laptopIndex, batch, verifier)
              .startClient()
              .get(getTimeout().toSeconds(), TimeUnit.SECONDS));
    } catch (ExecutionException | TimeoutException e) {
      LoggerFactory.getLogger(ClientMachine.class).error("laptopIndex={} failed", laptopIndex, e);
    }
  }
}
