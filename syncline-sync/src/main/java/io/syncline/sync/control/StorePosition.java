package io.syncline.sync.control;

/**
 * The totals over a store's records up to one of them.
 *
 * @param sequence the record's local arrival number
 * @param firstSequence the lowest sequence in the store, which rises when the store is rebuilt
 * @param setDigest the XOR of the ids of the records outside the chain
 * @param authorityMillis the latest time at which the authority signed a record
 */
public record StorePosition(
    long sequence, long firstSequence, long setDigest, long authorityMillis) {
  static final StorePosition EMPTY = startAt(1);

  /** Returns the position of an empty store whose first record gets {@code firstSequence}. */
  static StorePosition startAt(long firstSequence) {
    return new StorePosition(firstSequence - 1, firstSequence, 0, Long.MIN_VALUE);
  }

  StorePosition addRecord(ControlRecord record) {
    RecordKind kind = record.getKind();
    long issueMillis = kind == RecordKind.ADDRESS ? Long.MIN_VALUE : record.body().getIssueMillis();
    return new StorePosition(
        sequence + 1,
        firstSequence,
        kind.isChainEntry() ? setDigest : setDigest ^ record.getId(),
        Math.max(authorityMillis, issueMillis));
  }
}
