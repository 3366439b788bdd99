package io.syncline.sim.bench.workload;

import static io.syncline.sim.bench.workload.ColumnSpec.createAdded;
import static io.syncline.sim.bench.workload.ColumnSpec.createConstant;
import static io.syncline.sim.bench.workload.ColumnSpec.createUpdated;

import io.syncline.core.util.Text;
import io.syncline.sim.bench.workload.TableSpec.IndexSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The schema, the migrations and the edit distribution of a workload. */
public enum Profile {
  /** Forty tables with integer, composite and UUID keys. */
  REFERENCE,
  /** Random UUID keys, 60 columns and five indexes. */
  WIDE,
  /** Three value columns and 90% inserts. */
  NARROW,
  /** The reference schema, with all updates on ten rows per table. */
  HOT_ROWS,
  /** The reference schema, with transactions of 100,000 edits. */
  LARGE_TRANSACTIONS,
  /** The reference schema, with a column of the largest table dropped by the last migration. */
  DROP_COLUMN,
  /** One table, rebuilt in version 3 to convert a column that every insert and update writes. */
  CONVERSION,
  /**
   * The edits of {@link #CONVERSION} with none made before version 3, to show what late ones cost.
   */
  CONVERSION_CONTROL,
  /**
   * The reference schema, with {@code invoice_line} rebuilt in version 3 to convert a column. Half
   * of the writers are on an earlier version, and write that column under its old type.
   */
  TRANSFORM,
  /** The edits of {@link #TRANSFORM} with none made before version 3. */
  TRANSFORM_CONTROL,
  /**
   * The reference tables with five indexes each. The last migration drops a column of three large
   * tables and indexes two.
   */
  MANY_INDEXES;

  static final int CONVERSION_VERSION = 3;

  private static final int MIN_ROW_COUNT = 200;
  private static final int AMOUNT_INDEX = 4;
  private static final int TITLE_INDEX = 5;
  private static final int NOTES_INDEX = 6;

  /** Returns the first profile that has the same version 1 schema and base rows. */
  public Profile getBaseProfile() {
    return switch (this) {
      case WIDE, NARROW, MANY_INDEXES -> this;
      case CONVERSION, CONVERSION_CONTROL -> CONVERSION;
      default -> REFERENCE;
    };
  }

  /** Returns the earliest schema version of a backlog writer. */
  int getMinWriterVersion() {
    return this == CONVERSION_CONTROL || this == TRANSFORM_CONTROL ? CONVERSION_VERSION : 1;
  }

  /** Returns the columns that every update writes. */
  long getRequiredColumnMask() {
    return getBaseProfile() == CONVERSION ? 1L << AMOUNT_INDEX : 0;
  }

  EditMix getEditMix() {
    return switch (this) {
      case NARROW -> new EditMix(0.9, 0.01, 0, 1, 8);
      case HOT_ROWS -> new EditMix(0.02, 0.01, 10, 1, 8);
      case LARGE_TRANSACTIONS -> new EditMix(0.2, 0.05, 0, 100_000, 100_000);
      default -> EditMix.REFERENCE;
    };
  }

  List<TableSpec> createTables(double scale) {
    List<TableSpec> tables = new ArrayList<>();
    if (getBaseProfile() == CONVERSION) {
      return List.of(createConvertedTable(scaleRowCount(2_000_000, scale)));
    } else if (this == WIDE || this == NARROW) {
      for (int tableIndex = 0; tableIndex < 4; tableIndex++) {
        tables.add(
            this == WIDE
                ? createWideTable(tableIndex, scaleRowCount(600_000, scale))
                : createNarrowTable(tableIndex, scaleRowCount(5_000_000, scale)));
      }
      return tables;
    }
    addTable(tables, "work_order", KeyKind.INTEGER, scaleRowCount(1_500_000, scale));
    addTable(tables, "work_order_line", KeyKind.COMPOSITE, scaleRowCount(1_500_000, scale));
    addTable(tables, "time_entry", KeyKind.INTEGER, scaleRowCount(1_400_000, scale));
    addTable(tables, "meter_reading", KeyKind.INTEGER, scaleRowCount(1_200_000, scale));
    addTable(tables, "invoice_line", KeyKind.INTEGER, scaleRowCount(1_000_000, scale));
    addTable(tables, "inspection", KeyKind.RANDOM_UUID, scaleRowCount(800_000, scale));
    addTable(tables, "asset", KeyKind.RANDOM_UUID, scaleRowCount(600_000, scale));
    addTable(tables, "invoice", KeyKind.INTEGER, scaleRowCount(500_000, scale));
    for (int number = 0; number < 32; number++) {
      KeyKind keyKind = number % 4 == 0 ? KeyKind.RANDOM_UUID : KeyKind.INTEGER;
      addTable(tables, Text.format("detail_%02d", number), keyKind, scaleRowCount(45_000, scale));
    }
    return tables;
  }

  private static int scaleRowCount(int rowCount, double scale) {
    return Math.max(MIN_ROW_COUNT, (int) (rowCount * scale));
  }

  private void addTable(List<TableSpec> tables, String name, KeyKind keyKind, int rowCount) {
    List<ColumnSpec> columns = createReferenceColumns();
    List<IndexSpec> indexes = new ArrayList<>(List.of(new IndexSpec("parent_id", 1)));
    if (name.equals("work_order") || name.equals("invoice")) {
      indexes.add(new IndexSpec("technician_id, status", 1));
    }
    switch (name) {
      case "work_order" -> columns.add(createAdded("priority", ValueKind.QUANTITY, 2));
      case "time_entry" -> columns.set(NOTES_INDEX, columns.get(NOTES_INDEX).withRename(3));
      case "invoice" -> columns.add(createAdded("due_at", ValueKind.EPOCH_SECONDS, 3));
      case "asset" -> columns.add(createAdded("location", ValueKind.TITLE, 4));
      case "detail_02" -> indexes.add(new IndexSpec("technician_id", 4));
      default -> {}
    }
    if (name.equals(this == DROP_COLUMN ? "work_order" : "detail_01")) {
      columns.set(TITLE_INDEX, columns.get(TITLE_INDEX).withDrop(4));
    }
    if (this == MANY_INDEXES) {
      Stream.of("status, updated_at", "amount", "quantity", "created_at")
          .forEach(columnList -> indexes.add(new IndexSpec(columnList, 1)));
      switch (name) {
        case "work_order_line", "meter_reading", "inspection" ->
            columns.set(TITLE_INDEX, columns.get(TITLE_INDEX).withDrop(4));
        case "time_entry", "asset" -> indexes.add(new IndexSpec("technician_id", 4));
        default -> {}
      }
    }
    if (name.equals("invoice_line") && (this == TRANSFORM || this == TRANSFORM_CONTROL)) {
      columns.set(AMOUNT_INDEX, columns.get(AMOUNT_INDEX).withConversion(CONVERSION_VERSION));
    }
    tables.add(new TableSpec(tables.size(), name, keyKind, rowCount, columns, indexes));
  }

  private static List<ColumnSpec> createReferenceColumns() {
    return new ArrayList<>(
        List.of(
            createConstant("parent_id", ValueKind.PARENT_ID),
            createConstant("technician_id", ValueKind.TECHNICIAN_ID),
            createUpdated("status", ValueKind.STATUS),
            createUpdated("quantity", ValueKind.QUANTITY),
            createUpdated("amount", ValueKind.AMOUNT),
            createUpdated("title", ValueKind.TITLE),
            createUpdated("notes", ValueKind.NOTES),
            createConstant("created_at", ValueKind.EPOCH_SECONDS),
            createUpdated("updated_at", ValueKind.EPOCH_SECONDS)));
  }

  private static TableSpec createConvertedTable(int rowCount) {
    List<ColumnSpec> columns = createReferenceColumns();
    columns.set(AMOUNT_INDEX, columns.get(AMOUNT_INDEX).withConversion(CONVERSION_VERSION));
    return new TableSpec(
        0,
        "work_order",
        KeyKind.INTEGER,
        rowCount,
        columns,
        List.of(new IndexSpec("parent_id", 1)));
  }

  private static TableSpec createWideTable(int index, int rowCount) {
    List<ColumnSpec> columns = createReferenceColumns();
    List<ValueKind> kinds =
        List.of(ValueKind.QUANTITY, ValueKind.AMOUNT, ValueKind.STATUS, ValueKind.EPOCH_SECONDS);
    for (int number = 0; number < 50; number++) {
      ValueKind kind = kinds.get(number % kinds.size());
      String name = "attribute_" + number;
      columns.add(number % 15 == 0 ? createUpdated(name, kind) : createConstant(name, kind));
    }
    columns.add(createAdded("priority", ValueKind.QUANTITY, 2 + index % 3));
    List<IndexSpec> indexes =
        List.of("parent_id", "technician_id, status", "created_at", "updated_at", "amount").stream()
            .map(columnList -> new IndexSpec(columnList, 1))
            .toList();
    return new TableSpec(index, "form_" + index, KeyKind.RANDOM_UUID, rowCount, columns, indexes);
  }

  private static TableSpec createNarrowTable(int index, int rowCount) {
    List<ColumnSpec> columns =
        List.of(
            createConstant("parent_id", ValueKind.PARENT_ID),
            createUpdated("quantity", ValueKind.QUANTITY),
            createUpdated("updated_at", ValueKind.EPOCH_SECONDS),
            createAdded("priority", ValueKind.QUANTITY, 2 + index % 3));
    List<IndexSpec> indexes = List.of(new IndexSpec("parent_id", 1));
    return new TableSpec(index, "reading_" + index, KeyKind.INTEGER, rowCount, columns, indexes);
  }
}
