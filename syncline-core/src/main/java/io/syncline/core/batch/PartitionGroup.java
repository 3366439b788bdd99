package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.partition.Partitions;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders a batch for the sites that receive only some of its author's partitions. A <em>group</em>
 * has the edits of the same transactions, as one batch per partition. Its batches are consecutive
 * in the author's chain, in the order of their {@code maxClock}.
 *
 * <p>Layout: {@code partitionId} in 4 bytes, its XOR with {@code predecessorPartitionId} as a
 * varint, and each list's length and links. A link is an id in 4 bytes and the signed difference of
 * its clock from the previous one, starting at the batch's {@code maxClock}.
 *
 * @param predecessorPartitionId the partition of {@link BatchHeader#predecessor}
 * @param heads the author's latest earlier batch in this partition, in the shared one, and in each
 *     that it has written since its latest in this one; after a fork, that of each branch. It omits
 *     the partitions of {@code laterSiblings}
 * @param laterSiblings the batches of the group that follow this one, in chain order
 */
public record PartitionGroup(
    int partitionId, int predecessorPartitionId, List<Link> heads, List<Link> laterSiblings) {
  public static final int MAX_PARTITION_ID = Partitions.MAX_ID;

  /** The limit on the length of each list. */
  public static final int MAX_LINK_COUNT = 2047;

  static final int MAX_BYTE_COUNT = 14 + 2 * MAX_LINK_COUNT * 14;

  public PartitionGroup {
    heads = LinkList.copyOf(heads);
    laterSiblings = LinkList.copyOf(laterSiblings);
  }

  /** Identifies another batch of the same author. */
  public record Link(int partitionId, long maxClock) {}

  void writeGroup(ByteWriter writer, long maxClock) {
    writer.writeFixed(partitionId, Integer.BYTES);
    writer.writeVarint(predecessorPartitionId ^ partitionId);
    for (List<Link> links : List.of(heads, laterSiblings)) {
      writer.writeVarint(links.size());
      long referenceClock = maxClock;
      for (Link link : links) {
        writer.writeFixed(link.partitionId, Integer.BYTES);
        writer.writeSignedVarint(link.maxClock - referenceClock);
        referenceClock = link.maxClock;
      }
    }
  }

  static PartitionGroup readGroup(ByteReader reader, long maxClock) {
    int partitionId = readPartitionId(reader);
    return new PartitionGroup(
        partitionId,
        reader.readBoundedInt("predecessorPartitionId", Integer.MAX_VALUE) ^ partitionId,
        readLinks(reader, maxClock),
        readLinks(reader, maxClock));
  }

  private static int readPartitionId(ByteReader reader) {
    long partitionId = reader.readFixed(Integer.BYTES);
    if (partitionId > MAX_PARTITION_ID) {
      throw new MalformedDataException(
          "partitionId=" + partitionId + " exceeds " + MAX_PARTITION_ID);
    }
    return (int) partitionId;
  }

  private static List<Link> readLinks(ByteReader reader, long maxClock) {
    List<Link> links = new ArrayList<>();
    long clock = maxClock;
    for (int count = reader.readBoundedInt("linkCount", MAX_LINK_COUNT); count > 0; count--) {
      int linkedPartitionId = readPartitionId(reader);
      clock += reader.readSignedVarint();
      if (clock < 0) {
        throw new MalformedDataException("a link has the negative maxClock=" + clock);
      }
      links.add(new Link(linkedPartitionId, clock));
    }
    return links;
  }
}
