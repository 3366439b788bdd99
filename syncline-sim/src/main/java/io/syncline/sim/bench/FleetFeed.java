package io.syncline.sim.bench;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import io.syncline.sync.wire.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rest of a fleet, as one gossip neighbor of a depot. It signs each batch into the stream of
 * its author's depot and sends it as one range, as live gossip does.
 */
final class FleetFeed implements Link.Listener, AutoCloseable {
  private static final int MAX_SILENT_HEARTBEAT_COUNT = 60;
  private static final int MAX_RANGES_PER_SEND = 200;

  private final NettyRuntime runtime = new NettyRuntime(1);
  private final Environment environment = runtime.createEnvironment(Clock.SYSTEM);
  private final Map<Integer, Range> lastRanges = new HashMap<>();
  private final Map<Interval, Long> sendNanosByEntry = new ConcurrentHashMap<>();
  private final List<CredentialsFile> depots;
  private final Site site;
  private final Link link;

  /** Takes ownership of {@code site}, which has the identity of one of {@code depots}. */
  FleetFeed(Site site, List<CredentialsFile> depots, Address address) {
    this.site = site;
    this.depots = depots;
    link = Futures.awaitResult(environment.getEventLoop().startOperation(() -> openLink(address)));
  }

  /** Blocks until {@code batches} are sent, at most {@code batchesPerSecond} a second. */
  void sendBatches(List<Batch> batches, double batchesPerSecond) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < batches.size(); ) {
      Timer.sleepUntil(startNanos + (long) (index * 1e9 / batchesPerSecond));
      List<byte[]> frames = new ArrayList<>();
      do {
        frames.add(createFrame(batches.get(index++)));
      } while (index < batches.size()
          && frames.size() < MAX_RANGES_PER_SEND
          && index < Timer.getSecondsSince(startNanos) * batchesPerSecond);
      while (!Futures.awaitResult(
          CompletableFuture.supplyAsync(() -> trySendFrames(frames), environment.getEventLoop()))) {
        Timer.sleepMillis(5);
      }
    }
  }

  /** Returns when an entry was sent. Thread-safe. */
  long getSendNanos(long streamId, long offset) {
    return Objects.requireNonNull(sendNanosByEntry.get(new Interval(streamId, offset, offset + 1)));
  }

  @Override
  public void onMessage(Message message) {}

  @Override
  public void onClose(@Nullable RuntimeException failure) {}

  @Override
  public void close() {
    runtime.close();
    site.close();
  }

  private CompletableFuture<Link> openLink(Address address) {
    NodeServices services = new NodeServices(environment, site, SyncSettings.DEFAULT);
    Hello.Builder hello = Hello.newBuilder().setMode(Hello.Mode.GOSSIP);
    return new OutboundHandshake(services, address, CompletableFuture.completedFuture(hello))
        .getResult()
        .thenApply(
            agreement -> {
              agreement.link().setListener(this);
              new PeriodicTask(
                  environment.getEventLoop(),
                  services.getSettings().heartbeatMillis(),
                  () -> agreement.link().runHeartbeat(MAX_SILENT_HEARTBEAT_COUNT));
              return agreement.link();
            });
  }

  private boolean trySendFrames(List<byte[]> frames) {
    if (link.isClosed()) {
      throw new SynclineException("the depot closed the gossip connection");
    }
    boolean isWritable = link.isWritable();
    if (isWritable) {
      frames.forEach(link::sendBulkFrame);
    }
    return isWritable;
  }

  private byte[] createFrame(Batch batch) {
    CredentialsFile depot = depots.get(batch.header().siteId() % depots.size());
    int depotId = depot.getIdentity().siteId();
    List<Entry> entries = List.of(Entry.ofWholeBatch(batch.getEncoded().readAll()));
    Range last = lastRanges.get(depotId);
    Range range =
        last == null
            ? Range.create(
                StreamIds.createStreamId(depotId, new VersionVector(), environment.getRandom()),
                0,
                Hash.ZERO,
                entries,
                ByteString.EMPTY)
            : Range.create(
                last.streamId(), last.getEndOffset(), last.endHash(), entries, ByteString.EMPTY);
    lastRanges.put(depotId, range);
    sendNanosByEntry.put(
        new Interval(range.streamId(), range.startOffset(), range.getEndOffset()),
        System.nanoTime());
    Range signed = RangeCodec.signRange(range, depot.credentials().signer());
    return Message.newBuilder().setRange(RangeCodec.encodeRange(signed)).build().toByteArray();
  }
}
