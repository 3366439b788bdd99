package io.syncline.sync.bootstrap;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.syncline.sync.runtime.Address;
import io.syncline.sync.site.ControlFleet;
import io.syncline.sync.site.ControlFleetTestBase;
import io.syncline.sync.site.ControlNode;
import io.syncline.sync.snapshot.SnapshotServer;
import io.syncline.sync.snapshot.TransferProgress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SnapshotFetcherTest extends ControlFleetTestBase {
  /** The first lookup chooses the depot, and the second follows the first build timeout. */
  @Test
  void failsOverToAddressThatArrivesAfterBuildTimeout() {
    Address stalledAddress = headquarters.startServing().getAddress();
    Address lateAddress = new Address("localhost", stalledAddress.port());
    ControlNode laptop = fleet.addDevice("laptop", headquarters);
    serveSnapshots("stalled", file -> new CompletableFuture<>());
    AtomicInteger lookupCount = new AtomicInteger();
    List<Address> addresses = new CopyOnWriteArrayList<>(List.of(stalledAddress));
    Supplier<List<Address>> addressSource =
        () -> {
          List<Address> known = List.copyOf(addresses);
          lookupCount.incrementAndGet();
          return known;
        };
    CompletableFuture<Path> download =
        laptop.callOnLoop(
            () ->
                new SnapshotFetcher(
                        laptop.environment,
                        laptop.getService(),
                        addressSource,
                        false,
                        root.resolve("download"),
                        TransferProgress.NONE)
                    .setBuildTimeoutMillis(200)
                    .tryNextDepot());

    waitUntil("the build timeout has passed", () -> lookupCount.get() >= 2);
    assertThat(download).isNotDone();
    serveSnapshots(
        "working",
        file ->
            headquarters
                .environment
                .createWorker("writer")
                .submitAction(
                    () ->
                        assertThatCode(() -> Files.writeString(file, "snapshot"))
                            .doesNotThrowAnyException()));
    addresses.add(lateAddress);

    assertThat(ControlFleet.awaitResult(download)).hasContent("snapshot");
  }

  private void serveSnapshots(
      String directoryName, Function<Path, CompletableFuture<Void>> writer) {
    SnapshotServer server =
        new SnapshotServer(
            headquarters.environment,
            root.resolve(directoryName),
            (variant, file) -> writer.apply(file));
    headquarters.runOnLoop(() -> headquarters.getService().serveSnapshots(server));
  }
}
