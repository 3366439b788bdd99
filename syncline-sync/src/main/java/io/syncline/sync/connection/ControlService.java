package io.syncline.sync.connection;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.consensus.RollbackGuard;
import io.syncline.sync.control.ControlProto.RecordState;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.Incarnation;
import io.syncline.sync.control.RecordStates;
import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Transport.Listener;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.snapshot.SnapshotServer;
import io.syncline.sync.snapshot.TransferProgress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A node's connections, with everything that they do besides moving edits: authorization, the
 * exchange of control records, votes and snapshots. The caller's handlers see only their own
 * frames. Confined to the event loop, except the constructor and {@link #getView}.
 */
public final class ControlService implements AutoCloseable {
  private static final long DEFAULT_POLL_INTERVAL_MILLIS = 1000;
  private static final int POLLS_PER_VERIFICATION = 3600;
  private static final int POLLS_PER_PROBE_TIMEOUT = 2;

  private final Environment environment;
  private final ControlStore store;
  private final Worker worker;
  private final long pollIntervalMillis;
  private final Set<ControlChannel> channels = new LinkedHashSet<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final List<Listener> sockets = new ArrayList<>();
  private final CompletableFuture<Void> votingEnabled = new CompletableFuture<>();
  private volatile FleetView view;
  private volatile boolean mayLackRevocations;
  private @Nullable SnapshotServer snapshotServer;
  private @Nullable AuthorityMaintenance maintenance;
  private @Nullable AddressAnnouncer announcer;
  private @Nullable Timer pollTimer;
  private long pollCount;
  private boolean isClosed;

  public ControlService(Environment environment, ControlStore store) {
    this(environment, store, DEFAULT_POLL_INTERVAL_MILLIS);
  }

  /** Creates a service that, while listening, looks this often for other processes' records. */
  public ControlService(Environment environment, ControlStore store, long pollIntervalMillis) {
    this.environment = environment;
    this.store = store;
    this.worker = environment.createWorker("control");
    this.pollIntervalMillis = pollIntervalMillis;
    this.view = store.getView();
  }

  public FleetView getView() {
    return view;
  }

  /** Returns whether this serving depot has yet to regain the revocations that it may have lost. */
  public boolean mayLackRevocations() {
    return mayLackRevocations;
  }

  /** Adopts the records that other processes have stored. A listening service does so by itself. */
  public CompletableFuture<FleetView> refreshView() {
    return submitTask(store::refreshView);
  }

  /** Calls {@code listener} after each change of {@link #getView}. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Connects to a depot. The handler's frames must not start with a zero byte. */
  public Connection connect(Address address, ConnectionHandler handler) {
    return openChannel(address, handler);
  }

  /** Listens. A handler is created when a peer sends its first frame that is not for control. */
  public CompletableFuture<Listener> listen(
      Address address, Supplier<ConnectionHandler> handlerFactory) {
    return submitTask(() -> refreshServingStore(true))
        .thenCompose(
            verified ->
                environment
                    .getTransport()
                    .listen(
                        () -> view.getCredentials(),
                        address,
                        () -> registerChannel(ControlChannel.createIncoming(this, handlerFactory))))
        .thenApply(this::startServing);
  }

  /** Completes when this site holds every record that the peer had when they connected. */
  public CompletableFuture<Void> awaitExchange(Connection connection) {
    return ((ControlChannel) connection).getExchange().getCompletion();
  }

  /** Valid once the handler of {@code connection} has received a frame. */
  public static PeerVersion getPeerVersion(Connection connection) {
    return ((ControlChannel) connection).getExchange().getPeerVersion();
  }

  /** Completes with whether a server with this site's identity answers at {@code address}. */
  public CompletableFuture<Boolean> isServedAt(Address address) {
    return RunningCopyProbe.probeAddress(
        this, address, POLLS_PER_PROBE_TIMEOUT * pollIntervalMillis);
  }

  /**
   * Fails if this directory is a copy of a depot's directory and the original is serving. Call it
   * before sending edits or records from a process that does not serve.
   */
  public CompletableFuture<Void> checkNoOtherCopyServes() {
    Address address = view.findAddress(store.getIdentity().siteId());
    if (address == null) {
      return CompletableFuture.completedFuture(null);
    }
    return submitTask(this::hasServed)
        .thenCompose(
            hasServed -> hasServed ? CompletableFuture.completedFuture(false) : isServedAt(address))
        // A server can have started on this directory during the probe.
        .thenCompose(isServed -> submitTask(() -> isServed && !hasServed()))
        .thenAccept(
            isServedElsewhere -> {
              if (isServedElsewhere) {
                throw new SynclineException(
                    Text.format(
                        "%s is a copy of %s, which is running at %s, and would change that fleet's data; use the original directory, or create a separate fleet for testing with 'syncline init'",
                        store.getDirectory().getFileName(), store.getIdentity().name(), address));
              }
            });
  }

  /** Tells the fleet where this depot serves. */
  public void announceAddress(Address address) {
    announcer = new AddressAnnouncer(this, address);
    announcer.announceIfChanged();
  }

  /**
   * At headquarters: raises the fleet to the highest level, and completes with false if it had it.
   */
  public CompletableFuture<Boolean> raiseFeatureLevel() {
    return submitTask(
        new Authority(store, environment.getClock(), environment.getRandom())::raiseFeatureLevel);
  }

  /** Answers ballots from now on. A depot calls it once it has tried to catch up. */
  public void enableVoting() {
    votingEnabled.complete(null);
  }

  /** Answers snapshot requests from now on. Closing this service closes {@code server}. */
  public void serveSnapshots(SnapshotServer server) {
    snapshotServer = server;
  }

  /** Downloads the peer's snapshot into {@code file}, keeping each chunk that it already holds. */
  public CompletableFuture<Path> downloadSnapshot(
      Connection connection, Path file, TransferProgress progress) {
    return ((ControlChannel) connection).getSnapshots().startDownload(file, progress);
  }

  /** Connects for control records, votes or a snapshot only. Completes after the exchange. */
  public CompletableFuture<Connection> openSession(Address address) {
    ControlChannel channel = openChannel(address, null);
    return channel.getExchange().getCompletion().thenApply(unused -> channel);
  }

  /** Completes with the depots from which this device may have received data directly. */
  public CompletableFuture<Set<Integer>> readContactedDepotIds() {
    return submitTask(
        () -> store.getContactedDepots().readIds().stream().boxed().collect(Collectors.toSet()));
  }

  /** Records that the replica no longer has data that came directly from {@code depotIds}. */
  public CompletableFuture<Boolean> removeContactedDepotIds(Set<Integer> depotIds) {
    return submitTask(
        () -> {
          store.getContactedDepots().updateIds(siteIds -> depotIds.forEach(siteIds::clear));
          return true;
        });
  }

  /** Closes the listeners and the connections. The store stays open. */
  @Override
  public void close() {
    isClosed = true;
    if (pollTimer != null) {
      pollTimer.cancel();
    }
    if (maintenance != null) {
      maintenance.close();
    }
    sockets.forEach(Listener::close);
    List.copyOf(channels).forEach(ControlChannel::close);
    if (snapshotServer != null) {
      snapshotServer.close();
    }
  }

  ControlChannel openChannel(Address address, @Nullable ConnectionHandler handler) {
    ControlChannel channel = registerChannel(ControlChannel.createOutgoing(this, handler));
    channel.attachConnection(
        environment.getTransport().connect(view.getCredentials(), address, channel));
    return channel;
  }

  /** Another process may have rebuilt the replica while a connection to the depot was open. */
  void recordRevokedContact(int siteId) {
    Futures.handleOutcome(
        worker.submitAction(() -> store.recordDepotContact(siteId)),
        unused -> {},
        failure -> logFailure("record a contact with a revoked depot", failure));
  }

  /** Call once the exchange on {@code channel} is complete. Repeating it changes nothing. */
  CompletableFuture<Boolean> recordExchange(ControlChannel channel) {
    SiteIdentity peer = channel.getPeer();
    Role role = store.getIdentity().role();
    if (role != Role.HEADQUARTERS && !(role.isDepot() && peer.role().isDepot())) {
      return CompletableFuture.completedFuture(false);
    }
    RecordState peerState = channel.getExchange().getPeerState();
    return submitTask(
        () -> {
          RecordStateExchange.recordExchange(this, peer, peerState);
          mayLackRevocations = RecordStates.refreshRevocationState(store);
          return true;
        });
  }

  RollbackGuard createGuard() {
    return new RollbackGuard(store, environment.getClock(), environment.getRandom());
  }

  void removeChannel(ControlChannel channel) {
    channels.remove(channel);
  }

  /** Runs a task on the store, then adopts the records that it added or noticed. */
  <T> CompletableFuture<T> submitTask(Supplier<T> task) {
    return submitTask(task, result -> {});
  }

  /** Also calls {@code beforeAdoption} with the result, before any record is forwarded. */
  <T> CompletableFuture<T> submitTask(Supplier<T> task, Consumer<T> beforeAdoption) {
    if (isClosed) {
      return CompletableFuture.failedFuture(new SynclineException("the node is shutting down"));
    }
    return worker
        .submit(task)
        .thenApply(
            result -> {
              beforeAdoption.accept(result);
              adoptView(store.getView());
              return result;
            });
  }

  /** Logs the failure of work that no caller awaits and that is retried. */
  void logFailure(String activity, RuntimeException failure) {
    if (!isClosed) {
      LoggerFactory.getLogger(ControlService.class)
          .warn("cannot {}: {}", activity, failure.getMessage());
    }
  }

  Environment getEnvironment() {
    return environment;
  }

  ControlStore getStore() {
    return store;
  }

  CompletableFuture<Void> awaitVotingEnabled() {
    return votingEnabled;
  }

  @Nullable SnapshotServer getSnapshotServer() {
    return snapshotServer;
  }

  private ControlChannel registerChannel(ControlChannel channel) {
    channels.add(channel);
    var unused =
        channel
            .getExchange()
            .getCompletion()
            .thenRun(
                () ->
                    Futures.handleOutcome(
                        recordExchange(channel),
                        isRecorded -> {},
                        failure -> logFailure("record an exchange with another site", failure)));
    return channel;
  }

  private Listener startServing(Listener socket) {
    sockets.add(socket);
    if (isClosed) {
      socket.close();
    } else if (pollTimer == null) {
      schedulePoll();
      if (store.getIdentity().role() == Role.HEADQUARTERS) {
        maintenance = new AuthorityMaintenance(this);
        maintenance.start();
      }
    }
    return socket;
  }

  private void schedulePoll() {
    if (!isClosed) {
      pollTimer = environment.getEventLoop().schedule(pollIntervalMillis, this::pollStore);
    }
  }

  private boolean hasServed() {
    return Incarnation.hasServed(store, environment.getRandom());
  }

  private FleetView refreshServingStore(boolean isVerificationDue) {
    FleetView latest = isVerificationDue ? store.verifyFile() : store.refreshView();
    Incarnation.recordServing(store, environment.getRandom());
    mayLackRevocations = RecordStates.refreshRevocationState(store);
    return latest;
  }

  private void pollStore() {
    boolean isVerificationDue = ++pollCount % POLLS_PER_VERIFICATION == 0;
    Futures.handleOutcome(
        submitTask(() -> refreshServingStore(isVerificationDue))
            .whenComplete((result, failure) -> schedulePoll()),
        latest -> announceIfChanged(),
        failure -> logFailure("read the control records", failure));
  }

  private void announceIfChanged() {
    if (announcer != null) {
      announcer.announceIfChanged();
    }
  }

  private void adoptView(FleetView latest) {
    if (isClosed || latest.getPosition().sequence() <= view.getPosition().sequence()) {
      return;
    }
    boolean isRebuilt = latest.getPosition().firstSequence() != view.getPosition().firstSequence();
    view = latest;
    for (ControlChannel channel : List.copyOf(channels)) {
      if (isRebuilt && channel.isAuthorized()) {
        channel.close(); // The exchange of the next connection returns the lost records.
      } else {
        channel.onViewChange(latest);
      }
    }
    List.copyOf(listeners).forEach(Runnable::run);
  }
}
