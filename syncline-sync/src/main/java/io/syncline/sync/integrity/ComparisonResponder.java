package io.syncline.sync.integrity;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Envelope;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowState;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.DisputedValueStore;
import io.syncline.storage.integrity.ExcludedRowHashes;
import io.syncline.storage.integrity.RowContents;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionHolders;
import io.syncline.sync.protocol.wire.ComparedPart;
import io.syncline.sync.protocol.wire.ComparedRow;
import io.syncline.sync.protocol.wire.ComparisonReply;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Answers one request on a depot, from one read snapshot of its replica. */
final class ComparisonResponder {
  /** How much of the newest log is searched for the writes of differing rows. */
  private static final long MAX_SEARCHED_LOG_BYTES = 64 << 20;

  /**
   * From this many holders of a row on, the depots alone form a majority and devices do not vote.
   */
  private static final int MIN_MAJORITY_DEPOT_COUNT = 3;

  private final Replica replica;
  private final StreamLog log;
  private final RowVotes votes;
  private final SiteIdentity peer;
  private final Subscription subscription;
  private final PartitionHolders holders;
  private final Map<Integer, Integer> holderCountsByPartitionId = new HashMap<>();
  private final ComparisonRequest request;
  private final VersionVector peerApplied;
  private final ComparisonReply.Builder reply = ComparisonReply.newBuilder();
  private final List<RowRepair> repairs = new ArrayList<>();
  private final List<RowReference> disputedRows = new ArrayList<>();
  private final Set<Hash> searchedHashes = new HashSet<>();
  private final LoggedValues loggedValues = new LoggedValues();
  private boolean isSearchComplete;
  private long listedByteCount;

  /**
   * The outcome of a request.
   *
   * @param repairs the depot's rows that the peer has shown to be wrong
   * @param disputedRows the rows that differ without evidence for either side
   */
  record Answer(ComparisonReply reply, List<RowRepair> repairs, List<RowReference> disputedRows) {}

  ComparisonResponder(
      Replica replica,
      StreamLog log,
      RowVotes votes,
      SiteIdentity peer,
      Subscription subscription,
      PartitionHolders holders,
      VersionedRequest request) {
    this.subscription = subscription;
    this.replica = replica;
    this.log = log;
    this.votes = votes;
    this.peer = peer;
    this.holders = holders;
    this.request = request.message();
    peerApplied = request.applied();
  }

  Answer answerRequest() {
    return replica
        .getDatabase()
        .callInSnapshot(
            () -> {
              reply.setCollectedClock(RowVersion.readCollectedClock(replica.getDatabase()));
              try {
                if (request.hasPart()) {
                  answerPart(request.getPart());
                } else {
                  answerRows(request.getRows().getRowsList());
                }
              } catch (PostponedException e) {
                reply.setPostponement(String.valueOf(e.getMessage()));
              }
              return new Answer(reply.build(), repairs, disputedRows);
            });
  }

  private void answerPart(ComparedPart part) {
    ScanPosition start = ScanPosition.decode(part.getStart().toByteArray());
    ScanPosition end = ScanPosition.decode(part.getEnd().toByteArray());
    Set<Long> excludedHashes =
        new HashSet<>(
            readUnsettledRows(tableId -> tableId >= start.tableId() && tableId <= end.tableId())
                .getRowHashes());
    reply.addAllExcludedRowHashes(excludedHashes);
    excludedHashes.addAll(part.getExcludedRowHashesList());
    long[] sums = new long[ComparisonMessages.BUCKET_COUNT];
    new ContentScanner(
            replica.getDatabase(),
            request.getCollectedClock(),
            entry -> {
              if (!excludedHashes.contains(entry.rowHash())) {
                sums[ComparisonMessages.getBucket(entry)] += entry.contentHash();
                if (ComparisonMessages.isInBuckets(entry, part.getListedBuckets())) {
                  listRow(
                      ComparisonMessages.encodeReference(entry.row())
                          .setContentHash(entry.contentHash()),
                      reply::addRows);
                }
              }
            })
        .setSubscription(subscription)
        .scanRange(replica.getSchema().getCatalog(), start, end, Long.MAX_VALUE);
    Arrays.stream(sums).forEach(reply::addBucketSums);
    votes
        .streamOpenRows(peer)
        .filter(row -> isSubscribed(row) && canPeerVote(row))
        .forEach(row -> listRow(ComparisonMessages.encodeReference(row), reply::addDisputedRows));
  }

  private void answerRows(List<ComparedRow> rows) {
    ExcludedRowHashes unsettled = readUnsettledRows(tableId -> true);
    Map<RowReference, RowState> loggedWrites =
        readLoggedWrites(rows.stream().map(ComparisonMessages::decodeReference).toList());
    for (int index = 0; index < rows.size() && !isListFull(); index++) {
      RowReference row = ComparisonMessages.decodeReference(rows.get(index));
      if (!isSubscribed(row) || unsettled.containsRow(row)) {
        reply.addRows(ComparedRow.newBuilder().setIsExcluded(true));
      } else {
        answerRow(row, rows.get(index), Objects.requireNonNull(loggedWrites.get(row)));
      }
    }
  }

  private void answerRow(RowReference row, ComparedRow peerRow, RowState loggedWrites) {
    RowVersion stored =
        RowVersion.readVersion(
            replica.getDatabase(),
            replica.getSchema().getCatalog().getTable(row.tableId()),
            row.key());
    // A depot shows the logged value, because its snapshots would spread any other.
    RowVersion version = stored.withWrittenValues(removeTieLosers(loggedWrites, stored));
    if (!Objects.equals(version.values(), stored.values())) {
      repairs.add(new RowRepair(RowRepair.Action.HOLD, stored, version, "the log"));
    }
    ComparedRow.Builder answer =
        ComparisonMessages.encodeVersion(version, request.getCollectedClock());
    loggedWrites.cells().stream()
        .filter(version::isShown)
        .forEach(cell -> answer.addLoggedColumnIds(cell.columnId()));
    if (canPeerVote(row)) {
      votes.recordVote(row, answer.getContentHash(), peer, peerRow.getContentHash());
    }
    if (answer.getContentHash() == peerRow.getContentHash()) {
      listRow(answer.clearVersion().clearPartialVersion(), reply::addRows);
      return;
    }
    boolean exceedsFrame = answer.getVersion().isEmpty();
    if (exceedsFrame) {
      ComparisonMessages.addMissingValues(answer, version, peerRow);
    }
    decideRow(version, peerRow, loggedWrites, answer);
    listRow(answer, reply::addRows);
    listedByteCount += exceedsFrame ? ComparisonMessages.TARGET_LIST_BYTES : 0;
  }

  /**
   * Marks {@code answer} if the depot's {@code version} is confirmed. If the peer's is, the depot
   * repairs its own and answers with that.
   */
  private void decideRow(
      RowVersion version, ComparedRow peerRow, RowState datedWrites, ComparedRow.Builder answer) {
    RowState loggedWrites = version.zeroShownWrites(datedWrites, request.getCollectedClock());
    RowReference row = version.getReference();
    RowVersion peerVersion = ComparisonMessages.decodeVersion(version, peerRow);
    if (peerVersion == null) {
      disputedRows.add(row);
      return;
    }
    RowContents contents = version.toContents(request.getCollectedClock());
    RowContents peerContents = peerVersion.toContents(request.getCollectedClock());
    if (contents.resultsFrom(peerContents, loggedWrites)) {
      // The depot's clock can have timestamps that the peer has collected.
      long collectedClock = request.getCollectedClock();
      RowState evidence =
          loggedValues.removeOverwrittenCells(
              datedWrites, peerVersion.keepEqualClock(version, collectedClock));
      // A value that this depot holds can have reached the peer in its snapshot.
      DisputedValueStore heldValues = new DisputedValueStore(replica.getDatabase());
      answer.setIsConfirmed(
          peer.role().isDepot()
              || contents.resultsFrom(
                  peerContents, version.zeroShownWrites(evidence, collectedClock))
              || peerContents.listContradictedCells(contents).stream()
                  .allMatch(cell -> heldValues.containsValue(row, cell)));
      return;
    }
    int voteCount = 1 + votes.listVoters(row, contents.computeHash()).size();
    List<SiteIdentity> peerVoters = votes.listVoters(row, peerContents.computeHash());
    // A majority decides only row clocks, because its members can be copies of one damaged file.
    boolean hasEqualValues = Objects.equals(peerVersion.values(), version.values());
    boolean hasPeerMajority = hasEqualValues && peerVoters.size() > voteCount;
    boolean isOutvoted = hasPeerMajority && RowVotes.includesHeadquarters(peerVoters);
    boolean isPeerTrusted =
        peer.role().isDepot() || isOutvoted || (hasPeerMajority && countHolders(row) == 1);
    if (peerContents.resultsFrom(contents, loggedWrites)
        || (isPeerTrusted && peerContents.shouldReplace(contents, isOutvoted))) {
      repairs.add(
          new RowRepair(
              contents.listContradictedCells(peerContents).isEmpty()
                  ? RowRepair.Action.REPLACE
                  : RowRepair.Action.HOLD,
              version,
              peerVersion.keepEqualClock(version, request.getCollectedClock()),
              peer.name()));
      answer.clearVersion().clearPartialVersion().setContentHash(peerRow.getContentHash());
      return;
    }
    disputedRows.add(row);
    answer.setIsConfirmed(hasEqualValues && voteCount > Math.max(1, peerVoters.size()));
  }

  /** A copy of the author can have written the greater value, in a batch that was not searched. */
  private RowState removeTieLosers(RowState writes, RowVersion stored) {
    AppliedBatches applied = new AppliedBatches(replica.getDatabase());
    return writes.withCells(
        writes.cells().stream()
            .filter(
                cell ->
                    isSearchComplete
                        || !stored.winsTie(cell)
                        || !applied.mayContainWrite(cell.timestamp(), searchedHashes))
            .toList());
  }

  /** Returns for each row the join of its applied writes in the newest part of the log. */
  private Map<RowReference, RowState> readLoggedWrites(List<RowReference> rows) {
    Map<RowReference, RowState> writes = new HashMap<>();
    rows.forEach(row -> writes.put(row, RowState.ofUpdate(row.key(), List.of())));
    if (!writes.isEmpty()) {
      VersionVector start = log.getReader().findRecentStart(MAX_SEARCHED_LOG_BYTES, log.getHeads());
      start.advanceTo(log.getLogStartOffsets());
      // The rows of the edits that the peer lacks are excluded from the comparison.
      VersionVector applied = replica.getAppliedVector().restrictTo(subscription);
      List<Interval> intervals = start.listMissing(applied);
      isSearchComplete =
          new VersionVector().covers(start.restrictTo(subscription))
              && log.getHeads().covers(applied);
      streamBatches(intervals)
          .map(Envelope::unwrapRelease)
          .forEach(
              batch -> {
                searchedHashes.add(batch.hash());
                batch.forEachRow(
                    (tableId, change) ->
                        writes.computeIfPresent(
                            new RowReference(tableId, change.key()),
                            (row, joined) -> {
                              loggedValues.addValues(row, change);
                              return joined.join(change);
                            }));
              });
    }
    return writes;
  }

  /** Adds the rows of the edits that the depot has applied and the peer has not. */
  private ExcludedRowHashes readUnsettledRows(IntPredicate isTableCompared) {
    VersionVector applied = replica.getAppliedVector().restrictTo(subscription);

    List<Interval> lead = peerApplied.listMissing(applied);
    if (replica.getSchema().getVersion() != request.getSchemaVersion()
        || !replica.getSchema().findDrift().isEmpty()) {
      throw new PostponedException("the depot has another schema");
    } else if (!request.getPartitionNamesList().equals(subscription.getNames())) {
      throw new PostponedException("this site's subscription has changed; sync first");
    } else if (request.getCollectedClock() < reply.getCollectedClock()) {
      throw new PostponedException("the depot has collected more row clocks");
    } else if (!applied.covers(peerApplied)) {
      reply.setIsRetryUseful(true);
      throw new PostponedException("the depot lacks edits that this site has");
    } else if (lead.stream()
        .anyMatch(
            gap ->
                gap.startOffset() < log.getLogStartOffset(gap.streamId())
                    || gap.endOffset() > log.getHeadOffset(gap.streamId()))) {
      throw new PostponedException("this site is behind the depot's log");
    }
    ExcludedRowHashes unsettled = new ExcludedRowHashes(isTableCompared);
    unsettled.setSubscription(subscription);
    unsettled.addUnsentEdits(
        replica.getDatabase(),
        replica.getOutbox(),
        replica.getSchema().getCatalog(),
        applied.getOffsets());
    unsettled.addNonBlockingHeldRows(replica.getDatabase(), replica.getSchema().getCatalog());
    streamBatches(lead).takeWhile(batch -> unsettled.isComplete()).forEach(unsettled::addBatch);
    if (!unsettled.isComplete()) {
      throw new PostponedException("the depot has too many edits that this site lacks");
    }
    return unsettled;
  }

  private Stream<Batch> streamBatches(List<Interval> intervals) {
    BatchCursor cursor = log.getReader().openBatchCursor(intervals);
    return Stream.generate(() -> Optional.ofNullable(cursor.readNextBatch()))
        .takeWhile(Optional::isPresent)
        .map(logged -> Batch.decode(logged.orElseThrow().encoded()));
  }

  private boolean isSubscribed(RowReference row) {
    return subscription.isAll()
        || subscription.containsRow(
            replica.getSchema().getCatalog().getTable(row.tableId()), row.key());
  }

  private boolean canPeerVote(RowReference row) {
    return peer.role().isDepot() || countHolders(row) < MIN_MAJORITY_DEPOT_COUNT;
  }

  private int countHolders(RowReference row) {
    return holderCountsByPartitionId.computeIfAbsent(
        Partitions.computeId(replica.getSchema().getCatalog().getTable(row.tableId()), row.key()),
        partitionId -> holders.listServedHolderIds(partitionId).size());
  }

  private boolean isListFull() {
    return listedByteCount >= ComparisonMessages.TARGET_LIST_BYTES;
  }

  private void listRow(ComparedRow.Builder row, Consumer<ComparedRow> list) {
    if (!isListFull()) {
      ComparedRow built = row.build();
      listedByteCount += built.getSerializedSize();
      list.accept(built);
    }
  }
}
