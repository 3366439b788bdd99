package io.syncline.storage.conflict;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the edits that a file of this site has folded into later ones. If a copy of that file
 * seals them separately, the later writes do not name them as replaced.
 */
public final class FoldedEdits {
  /** Per batch, newest first, in varints: the count and the clocks' differences. */
  private static final String RECEIVED_FOLDS = "received_folded_clocks";

  private static final int MAX_BATCH_COUNT = 8;

  private final Database database;
  private final List<Batch> sealingBatches;
  private final Map<Long, Fold> foldsBySequence = new HashMap<>();

  /** Those of the received batches and of {@link #sealingBatches}; null until the first use. */
  private @Nullable List<Fold> unstoredFolds;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Fold(long[] clocks) {
    Fold(Batch batch) {
      this(batch.readFoldedClocks());
    }

    boolean containsEdits(Timestamp writeTime, Timestamp editTime) {
      return Arrays.binarySearch(clocks, editTime.clock()) >= 0
          && Arrays.binarySearch(clocks, writeTime.clock()) >= 0;
    }
  }

  FoldedEdits(Database database, List<Batch> sealingBatches) {
    this.database = database;
    this.sealingBatches = sealingBatches;
  }

  /**
   * Stores the folded clocks of those {@code receivedBatches} that branch from the chain of this
   * file, whose site is {@code siteId}. Call it before their merge, outside a transaction.
   */
  public static void recordBranches(Database database, int siteId, List<Batch> receivedBatches) {
    SealedBatches sealed = new SealedBatches(database);
    for (Batch batch : receivedBatches) {
      if (batch.header().siteId() == siteId
          && !new AppliedBatches(database).isApplied(batch)
          && sealed.canContain(batch.header().getPredecessorHead())) {
        Fold fold = new Fold(batch);
        if (fold.clocks.length > 0) {
          database.runInTransaction(() -> storeFold(database, fold));
        }
      }
    }
  }

  /**
   * Returns whether the batch of the edit at {@code editTime} has folded this site's write at
   * {@code writeTime}.
   */
  boolean isFoldedInto(Timestamp writeTime, Timestamp editTime) {
    if (editTime.siteId() != writeTime.siteId()) {
      return false;
    }
    if (unstoredFolds == null) {
      List<Fold> folds = readReceivedFolds(database);
      sealingBatches.forEach(batch -> folds.add(new Fold(batch)));
      unstoredFolds = folds;
    }
    if (unstoredFolds.stream().anyMatch(fold -> fold.containsEdits(writeTime, editTime))) {
      return true;
    }
    long sequence = DeliveryTimes.findSequence(database, editTime);
    return sequence != 0
        && foldsBySequence
            .computeIfAbsent(sequence, this::readSealedFold)
            .containsEdits(writeTime, editTime);
  }

  /** Returns whether the running seal or a retained batch can have the edit at {@code editTime}. */
  boolean mayBeSealedLocally(Timestamp editTime) {
    return !sealingBatches.isEmpty() || DeliveryTimes.findSequence(database, editTime) != 0;
  }

  private Fold readSealedFold(long sequence) {
    return new Fold(new SealedBatches(database).listBatches(sequence - 1, 1).get(0));
  }

  private static void storeFold(Database database, Fold added) {
    List<Fold> folds = readReceivedFolds(database);
    folds.removeIf(fold -> Arrays.equals(fold.clocks, added.clocks));
    folds.add(0, added);
    ByteWriter writer = new ByteWriter();
    for (Fold fold : folds.subList(0, Math.min(folds.size(), MAX_BATCH_COUNT))) {
      writer.writeVarint(fold.clocks.length);
      long previousClock = 0;
      for (long clock : fold.clocks) {
        writer.writeVarint(clock - previousClock);
        previousClock = clock;
      }
    }
    new Metadata(database).setValue(RECEIVED_FOLDS, writer.toByteArray());
  }

  private static List<Fold> readReceivedFolds(Database database) {
    List<Fold> folds = new ArrayList<>();
    database.forEachRow(
        "SELECT value FROM _syncline_meta WHERE name = ?",
        row -> {
          ByteReader reader = new ByteReader(row.getBytes(0));
          while (reader.hasRemaining()) {
            Fold fold = new Fold(new long[reader.readInt("clockCount")]);
            long clock = 0;
            for (int index = 0; index < fold.clocks.length; index++) {
              clock += reader.readVarint();
              fold.clocks[index] = clock;
            }
            folds.add(fold);
          }
        },
        RECEIVED_FOLDS);
    return folds;
  }
}
