package io.syncline.sync.integrity;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowKey;
import io.syncline.core.value.Value;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.sync.protocol.wire.ComparedRow;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.wire.ProtocolException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts rows to and from the messages of a comparison. */
final class ComparisonMessages {
  /** A list of rows ends with the row that exceeds this size. */
  static final int TARGET_LIST_BYTES = 1 << 20;

  static final int BUCKET_COUNT = Long.SIZE;

  /** With {@link #TARGET_LIST_BYTES}, this stays below the limit of a frame. */
  private static final int MAX_VERSION_BYTES = 6 << 20;

  /** Holds the largest value that an edit can write. */
  private static final int MAX_FRAGMENTED_VERSION_BYTES = 40 << 20;

  private static final int MIN_OMITTED_BYTES = 2 << 10;
  private static final int FRAGMENT_BYTES = 256 << 10;

  private ComparisonMessages() {}

  static boolean exceedsFrame(MessageLite body) {
    return body.getSerializedSize() > Transport.MAX_FRAME_BYTES - 16;
  }

  /** Passes consecutive parts of the encoded {@code body}, each with whether another follows. */
  static void forEachFragment(MessageLite body, BiConsumer<ByteString, Boolean> consumer) {
    ByteString encoded = body.toByteString();
    for (int start = 0; start < encoded.size(); start += FRAGMENT_BYTES) {
      int end = Math.min(encoded.size(), start + FRAGMENT_BYTES);
      consumer.accept(encoded.substring(start, end), end < encoded.size());
    }
  }

  static <T> T parseFragments(Parser<T> parser, ByteString fragments) {
    try {
      return parser.parseFrom(fragments);
    } catch (InvalidProtocolBufferException e) {
      throw new ProtocolException(
          "the fragments of a comparison message are malformed: " + e.getMessage());
    }
  }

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
    row.setVersion(encodeWithinLimit(version, MAX_VERSION_BYTES));
    if (row.getVersion().isEmpty()) {
      List<Value> values = Objects.requireNonNullElse(version.values(), List.of());
      IntStream.range(0, values.size())
          .filter(index -> values.get(index).getByteCount() >= MIN_OMITTED_BYTES)
          .forEach(index -> row.putOmittedValueHashes(index, hashValue(values.get(index))));
      setPartialVersion(row, version, MAX_VERSION_BYTES);
    }
    return row;
  }

  /**
   * Adds to {@code answer}, which encodes {@code version}, the omitted values that the peer lacks,
   * as many as fit in {@link #MAX_FRAGMENTED_VERSION_BYTES}.
   */
  static void addMissingValues(
      ComparedRow.Builder answer, RowVersion version, ComparedRow peerRow) {
    // An encoded value has a header of less than 16 bytes.
    long byteCount = answer.getPartialVersion().size() + 16L * answer.getOmittedValueHashesCount();
    for (int index : new TreeSet<>(answer.getOmittedValueHashesMap().keySet())) {
      long valueByteCount = Objects.requireNonNull(version.values()).get(index).getByteCount();
      if (!answer
              .getOmittedValueHashesOrThrow(index)
              .equals(peerRow.getOmittedValueHashesMap().get(index))
          && byteCount + valueByteCount <= MAX_FRAGMENTED_VERSION_BYTES) {
        answer.removeOmittedValueHashes(index);
        byteCount += valueByteCount;
      }
    }
    setPartialVersion(answer, version, MAX_FRAGMENTED_VERSION_BYTES);
  }

  private static void setPartialVersion(
      ComparedRow.Builder row, RowVersion version, int maxByteCount) {
    List<Value> values = version.values();
    RowVersion partial =
        new RowVersion(
            version.table(),
            version.key(),
            version.clock(),
            values == null
                ? null
                : IntStream.range(0, values.size())
                    .mapToObj(
                        index ->
                            row.containsOmittedValueHashes(index) ? Value.NULL : values.get(index))
                    .toList());
    row.setPartialVersion(encodeWithinLimit(partial, maxByteCount));
  }

  /** Returns no bytes if the encoding exceeds {@code maxByteCount}. */
  private static ByteString encodeWithinLimit(RowVersion version, int maxByteCount) {
    if (version.countValueBytes() > maxByteCount) {
      return ByteString.EMPTY;
    }
    byte[] encoded = version.encode();
    return encoded.length > maxByteCount ? ByteString.EMPTY : ByteString.copyFrom(encoded);
  }

  private static ByteString hashValue(Value value) {
    MessageDigest digest = Hash.createDigest();
    digest.update((byte) (value instanceof Value.TextValue ? 0 : 1));
    return ByteString.copyFrom(digest.digest(((Value.BytesValue) value).getBytes()));
  }

  /**
   * Returns the peer's version of the row of {@code own}, or null if a part of it was too large to
   * send.
   */
  static @Nullable RowVersion decodeVersion(RowVersion own, ComparedRow row) {
    return decodeVersion(own, row, /* isIncompleteAccepted= */ false);
  }

  /**
   * With {@code isIncompleteAccepted}, the value of {@code own}, or else the column's fallback
   * value, stands for each that was too large to send.
   */
  static @Nullable RowVersion decodeVersion(
      RowVersion own, ComparedRow row, boolean isIncompleteAccepted) {
    ByteString encoded = row.getVersion().isEmpty() ? row.getPartialVersion() : row.getVersion();
    if (encoded.isEmpty()) {
      return null;
    }
    RowVersion version =
        RowVersion.decode(own.table(), decodeReference(row).key(), encoded.toByteArray());
    if (version.values() == null) {
      return version;
    }
    List<Value> values = new ArrayList<>(version.values());
    for (int index = 0; index < values.size(); index++) {
      if (row.containsOmittedValueHashes(index)) {
        Value ownValue =
            own.values() == null
                ? own.table().getCellColumns().get(index).getFallbackValue()
                : own.values().get(index);
        if (!isIncompleteAccepted
            && (ownValue.getByteCount() < MIN_OMITTED_BYTES
                || !hashValue(ownValue).equals(row.getOmittedValueHashesOrThrow(index)))) {
          return null;
        }
        values.set(index, ownValue);
      }
    }
    return new RowVersion(version.table(), version.key(), version.clock(), values);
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
        .addAllPartitionNames(replica.getSubscription().getNames())
        .setCollectedClock(
            Math.max(depotCollectedClock, RowVersion.readCollectedClock(replica.getDatabase())));
  }
}
