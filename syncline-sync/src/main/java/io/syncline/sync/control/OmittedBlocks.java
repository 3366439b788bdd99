package io.syncline.sync.control;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.Publication;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The residual blocks that a device does not receive, because they can have values of a column that
 * was dropped before it joined. Its snapshot has their other values. Used on one thread.
 */
public final class OmittedBlocks {
  static final String JOIN_VERSION = "join_version";
  private static final String DIGEST = "omitted_block_digest";

  private final ControlStore store;
  private final int joinVersion;
  private @Nullable Set<Hash> blockHashes;

  /** Takes the schema version of the device's first snapshot. For 0, no block is omitted. */
  public OmittedBlocks(ControlStore store, int joinVersion) {
    this.store = store;
    this.joinVersion = joinVersion;
  }

  /** Does nothing on a depot, which serves the blocks to devices of any schema version. */
  public static void writeJoinVersion(ControlStore store, int joinVersion) {
    if (!store.getIdentity().role().isDepot()) {
      writeNumber(store, JOIN_VERSION, joinVersion);
    }
  }

  /**
   * Makes the next record exchange deliver the blocks that a snapshot at {@code schemaVersion}
   * needs. The digest is cleared first, so that a retry after a crash repeats both writes.
   */
  public static void limitJoinVersion(ControlStore store, int schemaVersion) {
    if (schemaVersion < readJoinVersion(store)) {
      writeDigest(store, 0);
      writeJoinVersion(store, schemaVersion);
    }
  }

  public static int readJoinVersion(ControlStore store) {
    return (int) readNumber(store, JOIN_VERSION);
  }

  /**
   * Stores the XOR of the omitted records' ids, which makes the device's set digest equal a
   * depot's.
   */
  public static void writeDigest(ControlStore store, long digest) {
    writeNumber(store, DIGEST, digest);
  }

  public static long readDigest(ControlStore store) {
    return readNumber(store, DIGEST);
  }

  public boolean containsRecord(ControlRecord record) {
    if (joinVersion == 0 || !record.body().hasResidualBlock()) {
      return false;
    }
    if (blockHashes == null) {
      blockHashes = store.callWithTable(this::readBlockHashes);
    }
    return blockHashes.contains(Hash.compute(record.body().getResidualBlock().toByteArray()));
  }

  /** Decodes one publication at a time, because all catalogs together can exceed the heap. */
  private Set<Hash> readBlockHashes(RecordTable table) {
    Set<Hash> hashes = new HashSet<>();
    Catalog joinCatalog = null;
    for (int position = store.getView().getChainLength(); position > 0; position--) {
      ByteString encoded =
          table.findChainEntry(position).orElseThrow().body().getChainEntry().getMigration();
      List<Migration> migrations =
          encoded.isEmpty() ? List.of() : Publication.decodeMigrations(encoded.toByteArray());
      for (int index = migrations.size() - 1; index >= 0; index--) {
        Migration migration = migrations.get(index);
        if (joinCatalog == null) {
          joinCatalog = migration.getVersion() <= joinVersion ? migration.getCatalog() : null;
          continue;
        }
        for (ResidualBatch batch : migration.getResidualEffects().batches()) {
          if (hasDropAfter(joinCatalog.getTable(batch.tableId()), migration.getVersion())) {
            hashes.addAll(batch.blockHashes());
          }
        }
      }
    }
    return hashes;
  }

  private static boolean hasDropAfter(Table table, int version) {
    return table.isDropped()
        || table.getColumns().stream()
            .anyMatch(column -> column.isDropped() && column.existsAt(version));
  }

  private static void writeNumber(ControlStore store, String name, long number) {
    if (number != readNumber(store, name)) {
      store.writeLocalState(name, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }
  }

  private static long readNumber(ControlStore store, String name) {
    byte[] value = store.readLocalState(name);
    return value.length == 0 ? 0 : ByteBuffer.wrap(value).getLong();
  }
}
