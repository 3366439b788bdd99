package io.syncline.sync.integrity;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.integrity.ExcludedRowHashes;
import io.syncline.storage.integrity.RowContents;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.DepotInfo;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.wire.ComparedRow;
import io.syncline.sync.protocol.wire.ComparedRows;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares single rows with one depot after another, until each row is equal, repaired or has no
 * depot left to ask. Confined to the event loop; use an instance once.
 *
 * <p>A difference ends only by a repair, or when headquarters or the depot that differed agrees.
 * Any other depot can have the same damage as this site. Headquarters suffices because the depot
 * that differed compares the row with it too.
 */
final class RowReconciler {
  private static final int MAX_REQUEST_ROW_COUNT = 5_000;
  private static final int MAX_RETAINED_VALUE_BYTES = 16 << 20;

  private final StorageWorker<Replica> reader;
  private final RepairWriter writer;
  private final Function<Address, ComparisonConnection> connector;
  private final List<DepotInfo> otherDepots;
  private final Resolution resolution;

  private final Map<RowReference, Dispute> disputes = new TreeMap<>();
  private final Map<Address, Set<RowReference>> askedRowsByDepot = new HashMap<>();
  private final Set<RowReference> rowsEqualAtHeadquarters = new HashSet<>();

  /**
   * For each listed row on which only other depots have agreed, the depot that the listing names.
   */
  private final Map<RowReference, String> awaitedDepotNames = new TreeMap<>();

  private long disputedByteCount;

  /**
   * A row that a depot has with the contents {@code otherHash}, while this site has {@code
   * siteHash}.
   *
   * @param listing null if it was written at once, because of {@link #MAX_RETAINED_VALUE_BYTES}
   */
  private record Dispute(
      @Nullable RowRepair listing, long siteHash, long otherHash, SiteIdentity depot) {}

  /**
   * This site's versions of some rows.
   *
   * @param consumedCount how many of the requested rows were read or excluded
   * @param unresolvedRows the result of {@link Differences#readUnresolvedSiteNames}
   */
  private record LocalRows(
      List<RowVersion> versions,
      int consumedCount,
      Map<RowReference, String> unresolvedRows,
      VersionedRequest request) {}

  RowReconciler(
      StorageWorker<Replica> reader,
      RepairWriter writer,
      Function<Address, ComparisonConnection> connector,
      List<DepotInfo> otherDepots,
      Resolution resolution) {
    this.reader = reader;
    this.writer = writer;
    this.connector = connector;
    this.otherDepots = otherDepots;
    this.resolution = resolution;
  }

  /**
   * Compares every row with the first of {@code depots} and with {@code requiredDepots}. Fails with
   * {@link PostponedException} only if that first depot does not answer.
   */
  CompletableFuture<Void> reconcileRows(
      Collection<RowReference> rows, List<Address> depots, List<Address> requiredDepots) {
    askedRowsByDepot.put(depots.get(0), new HashSet<>(rows));
    CompletableFuture<Void> work = askDepot(depots.get(0), List.copyOf(rows), resolution);
    for (Address depot : depots) {
      work = work.thenCompose(unused -> tryAskDepot(depot, disputes.keySet()));
    }
    for (Address depot : requiredDepots) {
      work = work.thenCompose(unused -> tryAskDepot(depot, rows));
    }
    for (DepotInfo depot : otherDepots) {
      Address address = depot.address();
      if (address != null) {
        work = work.thenCompose(unused -> tryAskDepot(address, listAwaitedRows(depot.identity())));
      }
    }
    return work.thenCompose(
        unused ->
            writer.applyRepairs(
                disputes.values().stream()
                    .map(Dispute::listing)
                    .filter(Objects::nonNull)
                    .toList()));
  }

  /** Returns the open differences that an agreement of {@code depot} would end. */
  private List<RowReference> listAwaitedRows(SiteIdentity depot) {
    return depot.role() == Role.HEADQUARTERS
        ? Stream.concat(disputes.keySet().stream(), awaitedDepotNames.keySet().stream()).toList()
        : awaitedDepotNames.keySet().stream()
            .filter(row -> depot.name().equals(awaitedDepotNames.get(row)))
            .toList();
  }

  /** Omits the rows that {@code depot} was asked for. The user has not chosen its values. */
  private CompletableFuture<Void> tryAskDepot(Address depot, Collection<RowReference> rows) {
    Set<RowReference> askedRows =
        askedRowsByDepot.computeIfAbsent(depot, unused -> new HashSet<>());
    return askDepot(
            depot,
            rows.stream().filter(askedRows::add).toList(),
            resolution == Resolution.KEEP_DEPOT ? Resolution.AUTOMATIC : resolution)
        .exceptionally(
            failure -> {
              PostponedException.checkPostponed(failure);
              return null;
            });
  }

  /**
   * Returns whether the log of the answering depot has a column in which the two versions differ.
   */
  private static boolean isDifferenceLogged(RowRepair repair, ComparedRow answer) {
    List<Value> values = repair.compared().values();
    List<Value> otherValues = Objects.requireNonNull(repair.other()).values();
    List<Column> columns = repair.compared().table().getCellColumns();
    return values != null
        && otherValues != null
        && IntStream.range(0, columns.size())
            .anyMatch(
                index ->
                    !values.get(index).equals(otherValues.get(index))
                        && answer.getLoggedColumnIdsList().contains(columns.get(index).id()));
  }

  private CompletableFuture<Void> askDepot(
      Address depot, List<RowReference> rows, Resolution resolution) {
    if (rows.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    ComparisonConnection connection = connector.apply(depot);
    return connection
        .exchangeContents(
            collectedClock ->
                reader.submit(
                    replica ->
                        replica
                            .getDatabase()
                            .callInSnapshot(() -> readRows(replica, rows, collectedClock))),
            LocalRows::request)
        .thenCompose(
            exchange -> {
              LocalRows local = exchange.getKey();
              List<ComparedRow> answers = exchange.getValue().getRowsList();
              List<RowRepair> repairs = new ArrayList<>();
              for (int index = 0; index < answers.size(); index++) {
                decideRow(
                        local,
                        local.versions().get(index),
                        answers.get(index),
                        connection.getDepot(),
                        resolution)
                    .ifPresent(repairs::add);
              }
              List<RowReference> remainingRows =
                  Stream.concat(
                          local.versions().stream()
                              .skip(Math.max(1, answers.size()))
                              .map(RowVersion::getReference),
                          rows.stream().skip(local.consumedCount()))
                      .toList();
              return writer
                  .applyRepairs(repairs)
                  .thenCompose(unused -> askDepot(depot, remainingRows, resolution));
            });
  }

  /** Returns whether the agreement of {@code depot} ends the listing of {@code row}. */
  private boolean recordAgreement(
      RowReference row, SiteIdentity depot, @Nullable String listedSiteName) {
    if (depot.role() == Role.HEADQUARTERS && isOtherDepot(depot.name())) {
      rowsEqualAtHeadquarters.add(row);
      disputes.remove(row);
    } else if (listedSiteName != null
        && !listedSiteName.equals(depot.name())
        && isOtherDepot(listedSiteName)) {
      awaitedDepotNames.put(row, listedSiteName);
      return false;
    }
    awaitedDepotNames.remove(row);
    return listedSiteName != null && !disputes.containsKey(row);
  }

  private boolean isOtherDepot(String name) {
    return otherDepots.stream().anyMatch(depot -> depot.identity().name().equals(name));
  }

  private Optional<RowRepair> decideRow(
      LocalRows local,
      RowVersion version,
      ComparedRow answer,
      SiteIdentity depot,
      Resolution resolution) {
    String depotName = depot.name();
    RowReference row = version.getReference();
    if (answer.getIsExcluded()) {
      return Optional.empty();
    }
    long collectedClock = local.request().message().getCollectedClock();
    RowContents contents = version.toContents(collectedClock);
    if (contents.computeHash() == answer.getContentHash()) {
      return recordAgreement(row, depot, local.unresolvedRows().get(row))
          ? Optional.of(new RowRepair(RowRepair.Action.UNLIST, version, null, depotName))
          : Optional.empty();
    }
    Dispute earlier = disputes.remove(row);
    RowVersion other = ComparisonMessages.decodeVersion(version, answer);

    if (other == null && resolution == Resolution.KEEP_DEPOT) {
      // The part is compared again after this repair, which fetches further values.
      RowVersion incomplete =
          ComparisonMessages.decodeVersion(version, answer, /* isIncompleteAccepted= */ true);
      other =
          incomplete == null || Objects.equals(incomplete.values(), version.values())
              ? null
              : incomplete;
    }
    List<SiteIdentity> voters = new ArrayList<>(List.of(depot));
    if (earlier != null
        && other != null
        && Objects.equals(other.values(), version.values())
        && earlier.siteHash() == contents.computeHash()
        && earlier.otherHash() == answer.getContentHash()
        && earlier.depot().siteId() != depot.siteId()) {
      voters.add(earlier.depot());
    }
    boolean isConfirmed = answer.getIsConfirmed() || voters.size() > 1;
    boolean isContradicted =
        other != null
            && resolution != Resolution.KEEP_DEPOT
            && !contents.listContradictedCells(other.toContents(collectedClock)).isEmpty();
    if (other != null
        && other.isConsistent()
        && (resolution == Resolution.KEEP_DEPOT
            || other.toContents(collectedClock).shouldReplace(contents, isConfirmed))) {
      RowRepair repair =
          new RowRepair(
              isContradicted ? RowRepair.Action.HOLD : RowRepair.Action.REPLACE,
              version,
              other.keepEqualClock(version, collectedClock),
              depotName);
      if (resolution == Resolution.KEEP_DEPOT
          || isDifferenceLogged(repair, answer)
          || other.toContents(collectedClock).shouldReplace(contents, false)
          || RowVotes.includesHeadquarters(voters)) {
        return Optional.of(repair);
      }
    }
    if (resolution == Resolution.KEEP_SITE) {
      return Optional.of(new RowRepair(RowRepair.Action.REPLICATE, version, other, depotName));
    }
    if (rowsEqualAtHeadquarters.contains(row)) {
      return Optional.empty();
    } else if (earlier != null && earlier.depot().role() == Role.HEADQUARTERS) {
      disputes.put(row, earlier);
      return Optional.empty();
    }
    RowRepair listing = new RowRepair(RowRepair.Action.LIST, version, other, depotName);
    disputedByteCount += version.countValueBytes() + (other == null ? 0 : other.countValueBytes());
    boolean isRetained = disputedByteCount <= MAX_RETAINED_VALUE_BYTES;
    disputes.put(
        row,
        new Dispute(
            isRetained ? listing : null, contents.computeHash(), answer.getContentHash(), depot));
    return isRetained ? Optional.empty() : Optional.of(listing);
  }

  /**
   * An inconsistent row is compared although a held batch writes it, because it is why that batch
   * is held.
   */
  private static LocalRows readRows(
      Replica replica, List<RowReference> rows, long depotCollectedClock) {
    Database database = replica.getDatabase();
    ComparisonRequest.Builder request =
        ComparisonMessages.createRequest(replica, depotCollectedClock);
    Catalog catalog = replica.getSchema().getCatalog();
    ExcludedRowHashes unsent = new ExcludedRowHashes(tableId -> true);
    VersionVector applied = replica.getAppliedVector();
    unsent.addUnsentEdits(database, replica.getOutbox(), catalog, applied);
    ExcludedRowHashes held = new ExcludedRowHashes(tableId -> true);
    held.addHeldBatches(database);
    List<RowVersion> versions = new ArrayList<>();
    ComparedRows.Builder encoded = ComparedRows.newBuilder();
    int consumedCount = 0;
    long byteCount = 0;
    while (consumedCount < Math.min(rows.size(), MAX_REQUEST_ROW_COUNT)
        && byteCount < ComparisonMessages.TARGET_LIST_BYTES) {
      RowReference row = rows.get(consumedCount++);
      Table table =
          catalog.findTable(row.tableId()); // Headquarters can name a later version's table.

      RowVersion version =
          table == null || table.isDropped() || unsent.containsRow(row)
              ? null
              : RowVersion.readVersion(database, table, row.key());
      if (version != null && !(held.containsRow(row) && version.isConsistent())) {
        ComparedRow message =
            ComparisonMessages.encodeVersion(version, request.getCollectedClock()).build();
        versions.add(version);
        encoded.addRows(message);
        byteCount +=
            message.getVersion().isEmpty()
                ? ComparisonMessages.TARGET_LIST_BYTES
                : message.getSerializedSize();
      }
    }
    return new LocalRows(
        versions,
        consumedCount,
        new Differences(database)
            .readUnresolvedSiteNames(versions.stream().map(RowVersion::getReference).toList()),
        new VersionedRequest(request.setRows(encoded).build(), applied));
  }
}
