package io.syncline.storage.page.btree;

/**
 * An index entry for a large sort. Its first 32 order-preserving bytes decide most comparisons,
 * even if the leading field has few distinct values.
 */
public final class SortEntry {
  private final byte[] record;
  private final long firstWord;
  private final long secondWord;
  private final long thirdWord;
  private final long fourthWord;

  public SortEntry(KeyOrder keyOrder, byte[] record) {
    this.record = record;
    byte[] prefix = keyOrder.encodePrefix(record, Integer.MAX_VALUE, 4 * Long.BYTES);
    firstWord = KeyOrder.readOrderedWord(prefix, 0);
    secondWord = KeyOrder.readOrderedWord(prefix, 1);
    thirdWord = KeyOrder.readOrderedWord(prefix, 2);
    fourthWord = KeyOrder.readOrderedWord(prefix, 3);
  }

  public byte[] getRecord() {
    return record;
  }

  public int compareEntry(SortEntry other, KeyOrder keyOrder) {
    if (firstWord != other.firstWord) {
      return firstWord < other.firstWord ? -1 : 1;
    } else if (secondWord != other.secondWord) {
      return secondWord < other.secondWord ? -1 : 1;
    } else if (thirdWord != other.thirdWord) {
      return thirdWord < other.thirdWord ? -1 : 1;
    } else if (fourthWord != other.fourthWord) {
      return fourthWord < other.fourthWord ? -1 : 1;
    }
    return keyOrder.compareKey(record, other.record, 0);
  }
}
