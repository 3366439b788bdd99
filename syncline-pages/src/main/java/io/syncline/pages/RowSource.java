package io.syncline.pages;

/** A caller's {@link RowChanges}, with the table's index of each of its columns. */
final class RowSource {
  final RowChanges changes;
  final int[] columnIndexes;

  RowSource(RowChanges changes, TableLayout layout) {
    this.changes = changes;
    columnIndexes = changes.getColumnNames().stream().mapToInt(layout::getColumnIndex).toArray();
  }
}
