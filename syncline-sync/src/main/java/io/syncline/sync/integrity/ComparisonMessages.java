package io.syncline.sync.integrity;

import com.google.protobuf.ByteString;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.sync.protocol.wire.ComparedRow;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts rows to and from the messages of a comparison. */
final class ComparisonMessages {
  /** A list of rows ends with the row that exceeds this size. */
  static final int TARGET_LIST_BYTES = 1 << 20;

  static final int BUCKET_COUNT = Long.SIZE;

  /** With {@link #TARGET_LIST_BYTES}, this stays below the limit of a frame. */
  private static final int MAX_VERSION_BYTES = 6 << 20;

  private ComparisonMessages() {}

  static int getBucket(ContentScanner.Entry entry) {
    return Math.floorMod(entry.rowHash(), BUCKET_COUNT);
  }

  static boolean isInBuckets(ContentScanner.Entry entry, long bucketBits) {
    return ((bucketBits >>> getBucket(entry)) & 1) != 0;
  }

  static ComparedRow.Builder encodeReference(RowReference row) {
    return ComparedRow.newBuilder()
        .setTableId(row.tableId())
        .setKey(ByteString.copyFrom(row.key().getBytes()));
  }

  static RowReference decodeReference(ComparedRow row) {
    return new RowReference(row.getTableId(), RowKey.fromBytes(row.getKey().toByteArray()));
  }

  static ComparedRow.Builder encodeVersion(RowVersion version, long collectedClock) {
    ComparedRow.Builder row =
        encodeReference(version.getReference())
            .setContentHash(version.toContents(collectedClock).computeHash());
    List<Value> values = version.values();
    if (values != null
        && values.stream().mapToLong(Value::getByteCount).sum() > MAX_VERSION_BYTES) {
      return row;
    }
    byte[] encoded = version.encode();
    return encoded.length > MAX_VERSION_BYTES ? row : row.setVersion(ByteString.copyFrom(encoded));
  }

  /** Returns null for a row that was too large to send. */
  static @Nullable RowVersion decodeVersion(Table table, ComparedRow row) {
    return row.getVersion().isEmpty()
        ? null
        : RowVersion.decode(table, decodeReference(row).key(), row.getVersion().toByteArray());
  }

  /**
   * Describes the state of {@code replica}, on the read snapshot from which the request's contents
   * come.
   */
  static ComparisonRequest.Builder createRequest(Replica replica, long depotCollectedClock) {
    if (!replica.getSchema().findDrift().isEmpty()) {
      throw new PostponedException("the schema was changed outside a migration");
    }
    return ComparisonRequest.newBuilder()
        .setSchemaVersion(replica.getSchema().getVersion())
        .putAllApplied(replica.getAppliedVector())
        .setCollectedClock(
            Math.max(depotCollectedClock, RowVersion.readCollectedClock(replica.getDatabase())));
  }
}
