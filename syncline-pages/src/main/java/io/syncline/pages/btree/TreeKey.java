package io.syncline.pages.btree;

/** A rowid in a table B-tree, or the leading fields of a record in an index B-tree. */
public class TreeKey {
  private static final byte[] NO_RECORD = new byte[0];

  final long sortPrefix;
  final byte[] record;

  public TreeKey(long rowid) {
    sortPrefix = rowid;
    record = NO_RECORD;
  }

  public TreeKey(KeyOrder keyOrder, byte[] record) {
    sortPrefix = keyOrder.computeSortPrefix(record);
    this.record = record;
  }

  protected TreeKey(TreeKey key) {
    sortPrefix = key.sortPrefix;
    record = key.record;
  }

  public final long getRowid() {
    return sortPrefix;
  }

  /** Returns the encoded fields, which callers must not modify. */
  public final byte[] getRecord() {
    return record;
  }
}
