package io.syncline.pages;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.IntegerValue;
import io.syncline.core.value.Value.NullValue;
import io.syncline.pages.btree.KeyOrder;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.SearchKey;
import io.syncline.pages.btree.TreeKey;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a table and its indexes are stored, and how a key selects a row. Thread-safe.
 *
 * <p>A slot names one value of a row: first come the columns, then the rowid unless a column is its
 * alias, then the expressions of the indexes.
 */
final class TableLayout {
  final String name;
  final int rootPageNumber;
  final ColumnLayout[] columns;
  final int[] generatedColumns;
  final TableExpressions expressions;
  final boolean isAutoincrement;

  /** The rowid's slot, or -1 in a WITHOUT ROWID table. */
  final int rowidSlot;

  /** The order of a WITHOUT ROWID table. */
  final @Nullable KeyOrder tableOrder;

  /** The indexes that have their own B-tree. */
  final List<IndexLayout> indexes;

  /** The B-tree that is ordered by the key, or null if the key is the rowid. */
  final @Nullable IndexLayout keyIndex;

  /** The column of each field of a row's record. */
  final int[] fieldColumns;

  /** The field of each slot in a row's record, or -1. */
  final int[] slotFields;

  /** The slot of each value of a key. */
  final int[] keySlots;

  /** For each unique field of {@link #keyIndex}, the index of its value in a key. */
  private final int[] keyValueIndexes;

  private final ValueConverter converter;

  /** The result of reading one table's schema. A WITHOUT ROWID table is among its own indexes. */
  record Description(
      String name,
      int rootPageNumber,
      List<ColumnLayout> columns,
      List<IndexLayout> indexes,
      TableExpressions expressions,
      int rowidSlot,
      boolean isAutoincrement) {}

  TableLayout(Description table, List<String> keyColumnNames, ValueConverter converter) {
    this.converter = converter;
    name = table.name();
    rootPageNumber = table.rootPageNumber();
    columns = table.columns().toArray(ColumnLayout[]::new);
    generatedColumns =
        IntStream.range(0, columns.length).filter(index -> columns[index].isGenerated()).toArray();
    expressions = table.expressions();
    isAutoincrement = table.isAutoincrement();
    rowidSlot = table.rowidSlot();
    IndexLayout primaryKey =
        table.indexes().stream().filter(IndexLayout::isPrimaryKey).findFirst().orElse(null);
    if (rowidSlot < 0 && primaryKey != null) {
      tableOrder = primaryKey.keyOrder();
      fieldColumns = primaryKey.fieldSlots();
      indexes = table.indexes().stream().filter(index -> !index.isPrimaryKey()).toList();
    } else {
      tableOrder = null;
      fieldColumns =
          IntStream.range(0, columns.length).filter(index -> columns[index].isStored()).toArray();
      indexes = table.indexes();
    }
    slotFields = new int[expressions.getSlotCount()];
    Arrays.fill(slotFields, -1);
    for (int field = 0; field < fieldColumns.length; field++) {
      slotFields[fieldColumns[field]] = field;
    }

    List<Integer> keySlotList =
        !keyColumnNames.isEmpty()
            ? keyColumnNames.stream().map(this::getColumnIndex).toList()
            : primaryKey != null ? getUniqueSlots(primaryKey) : List.of(rowidSlot);
    keySlots = keySlotList.stream().mapToInt(slot -> slot).toArray();
    keyIndex = keySlotList.equals(List.of(rowidSlot)) ? null : getKeyIndex(table, keySlotList);
    keyValueIndexes =
        keyIndex == null
            ? new int[0]
            : getUniqueSlots(keyIndex).stream().mapToInt(keySlotList::indexOf).toArray();
  }

  /** Returns the index of a column that is not generated. */
  int getColumnIndex(String columnName) {
    for (int index = 0; index < columns.length; index++) {
      if (!columns[index].isGenerated() && SqlText.isSameName(columns[index].name(), columnName)) {
        return index;
      }
    }
    throw new PageWriteAbortedException(
        Text.format("table %s has no writable column %s", name, columnName));
  }

  /** Returns the index that maps a key to a rowid, or null if the table is ordered by the key. */
  @Nullable IndexLayout findRowidIndex() {
    return rowidSlot >= 0 ? keyIndex : null;
  }

  /** Returns the key in {@link #keyIndex}, or the rowid. */
  TreeKey encodeKey(List<Value> values, RecordBuilder builder) {
    SearchKey key = encodeKey(values, builder, new SearchKey());
    return keyIndex == null
        ? new TreeKey(key.getRowid())
        : new TreeKey(keyIndex.keyOrder(), Arrays.copyOf(key.getRecord(), key.getRecordSize()));
  }

  /** Sets {@code key} to the rowid, or to a record in the buffer of {@code builder}. */
  SearchKey encodeKey(List<Value> values, RecordBuilder builder, SearchKey key) {
    if (values.size() != keySlots.length) {
      throw createKeyError(values);
    } else if (keyIndex == null) {
      if (values.get(0) instanceof IntegerValue rowid) {
        return key.setRowid(rowid.value());
      }
      throw createKeyError(values);
    }
    for (int valueIndex : keyValueIndexes) {
      Value value = convertValue(keySlots[valueIndex], values.get(valueIndex));
      if (value instanceof NullValue) {
        throw createKeyError(values);
      }
      builder.addValue(value);
    }
    int size = builder.buildRecordInBuffer();
    return key.setRecord(builder.getBuffer(), size);
  }

  /** Returns the order of the keys' records, or null if the key is the rowid. */
  @Nullable KeyOrder findKeyOrder() {
    return keyIndex == null ? null : keyIndex.keyOrder().limitFields(keyIndex.uniqueFieldCount());
  }

  /** Returns whether both layouts encode and order keys alike. */
  boolean hasSameKey(TableLayout other) {
    return describeKey().equals(other.describeKey());
  }

  private List<String> describeKey() {
    KeyOrder order = findKeyOrder();
    return IntStream.range(0, keyValueIndexes.length)
        .mapToObj(
            field -> {
              ColumnLayout column = columns[keySlots[keyValueIndexes[field]]];
              return String.join(
                  " ",
                  column.name(),
                  column.affinity().name(),
                  String.valueOf(keyValueIndexes[field]),
                  order == null ? "" : order.describeField(field));
            })
        .toList();
  }

  /** Returns {@code value} as the column stores it. */
  Value convertValue(int columnIndex, Value value) {
    return converter.applyAffinity(columns[columnIndex].affinity(), value);
  }

  ValueConverter.Defaults getDefaults(int columnIndex) {
    return converter.getDefaults(columns[columnIndex]);
  }

  PageWriteAbortedException createKeyError(List<Value> values) {
    return new PageWriteAbortedException(Text.format("invalid key=%s for table %s", values, name));
  }

  private static IndexLayout getKeyIndex(Description table, List<Integer> keySlots) {
    return table.indexes().stream()
        .filter(index -> table.rowidSlot() >= 0 || index.isPrimaryKey())
        .filter(index -> index.predicateSlot() < 0 && index.uniqueFieldCount() == keySlots.size())
        .filter(index -> getUniqueSlots(index).containsAll(keySlots))
        .filter(index -> !SqlText.isLocalName(index.name()))
        .reduce((first, second) -> second.isPrimaryKey() ? second : first)
        .orElseThrow(
            () ->
                new PageWriteAbortedException(
                    "no unique index covers the key of table " + table.name()));
  }

  private static List<Integer> getUniqueSlots(IndexLayout index) {
    return Arrays.stream(index.fieldSlots(), 0, index.uniqueFieldCount()).boxed().toList();
  }
}
