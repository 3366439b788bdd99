package io.syncline.pages;

import io.syncline.pages.btree.KeyOrder;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.BitSet;

/**
 * An index B-tree, in terms of {@link TableLayout}'s slots.
 *
 * @param fieldSlots the slot of each field of an entry
 * @param uniqueFieldCount the number of leading fields that must be unique, or 0
 * @param predicateSlot the slot that is 1 for the rows of a partial index, or -1
 * @param inputColumns the ordinary columns on which the entries depend
 */
@SuppressWarnings("ArrayRecordComponent") // Read for each row, and never compared or modified.
record IndexLayout(
    String name,
    int rootPageNumber,
    KeyOrder keyOrder,
    int[] fieldSlots,
    int uniqueFieldCount,
    int predicateSlot,
    BitSet inputColumns,
    boolean isPrimaryKey) {
  PageWriteAbortedException createMismatchError() {
    return new PageWriteAbortedException("index " + name + " does not match its table");
  }
}
