package io.syncline.core.schema;

import static io.syncline.core.schema.FieldCodec.readEnum;
import static io.syncline.core.schema.FieldCodec.readFlag;
import static io.syncline.core.schema.FieldCodec.readList;
import static io.syncline.core.schema.FieldCodec.readText;
import static io.syncline.core.schema.FieldCodec.writeEnum;
import static io.syncline.core.schema.FieldCodec.writeFlag;
import static io.syncline.core.schema.FieldCodec.writeList;
import static io.syncline.core.schema.FieldCodec.writeText;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.value.Value.StorageClass;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The byte format of a migration's catalog. A droppedVersion of 0 means live. Format version 1
 * lacks the fields in brackets and braces, and version 2 those in braces. Version 4 adds the
 * consumed column ids and the partitioning.
 *
 * <pre>
 * catalog     version, list of table, [userVersion (4 bytes), list of local object name],
 *             0 | 1, partition column name, list of (tableId, partition column id)
 * table       id, name, list of column, list of key column id, createdVersion, droppedVersion,
 *             list of unique, {keyReuseVersion}, list of consumed column id
 * column      id, name, affinity, keyCollation, strictType (NULL: none), isNotNull, defaultValue,
 *             addedVersion, droppedVersion, [relaxedVersion, 0 | 1, derivation | 2, keyFormat]
 * keyFormat   prefix, minWidth, suffix
 * derivation  tableName, expression, list of (columnId, name, collation, isReplaced)
 * unique      indexName, conflictAction
 * </pre>
 */
public final class CatalogCodec {
  private static final int KEY_FORMAT_TAG = 2;

  private final boolean isVersion1;
  private final boolean hasKeyReuseVersion;
  private final boolean hasConsumedColumns;
  private final boolean hasPartitioning;

  public CatalogCodec(int formatVersion) {
    isVersion1 = formatVersion == 1;
    hasKeyReuseVersion = formatVersion >= 3;
    hasConsumedColumns = formatVersion >= 4;
    hasPartitioning = formatVersion >= 4;
  }

  public void writeCatalog(ByteWriter writer, Catalog catalog) {
    writer.writeVarint(catalog.getVersion());
    writeList(writer, catalog.getTables(), this::writeTable);
    writer.writeFixed(catalog.getUserVersion(), Integer.BYTES);
    writeList(writer, catalog.getLocalObjectNames(), FieldCodec::writeText);
    String partitionColumnName = catalog.getPartitionColumnName();
    if (hasPartitioning) {
      writeFlag(writer, partitionColumnName != null);
    }
    if (partitionColumnName != null) {
      writeText(writer, partitionColumnName);
      writeList(
          writer,
          catalog.getTables().stream().filter(table -> table.getPartitionColumn() != null).toList(),
          (output, table) -> {
            output.writeVarint(table.getId());
            output.writeVarint(Objects.requireNonNull(table.getPartitionColumn()).id());
          });
    }
  }

  public Catalog readCatalog(ByteReader reader) {
    int version = reader.readInt("version");
    List<Table> tables = readList(reader, this::readTable);
    Catalog catalog =
        isVersion1
            ? new Catalog(version, tables)
            : new Catalog(
                version,
                tables,
                (int) reader.readFixed(Integer.BYTES),
                readList(reader, FieldCodec::readText));
    return hasPartitioning && readFlag(reader, "isPartitioned")
        ? readPartitioning(reader, catalog)
        : catalog;
  }

  private static Catalog readPartitioning(ByteReader reader, Catalog catalog) {
    String columnName = readText(reader);
    Map<Integer, Integer> columnIds = new HashMap<>();
    for (Map.Entry<Integer, Integer> entry :
        readList(reader, input -> Map.entry(input.readInt("tableId"), readColumnId(input)))) {
      if (catalog.getTable(entry.getKey()).getKeyColumns().stream()
          .noneMatch(column -> column.id() == entry.getValue())) {
        throw new MalformedDataException(
            "the partition column of tableId=" + entry.getKey() + " is not in its key");
      }
      columnIds.put(entry.getKey(), entry.getValue());
    }
    return catalog.withPartitionColumns(columnName, columnIds);
  }

  private void writeTable(ByteWriter writer, Table table) {
    writer.writeVarint(table.getId());
    writeText(writer, table.getName());
    writeList(writer, table.getColumns(), CatalogCodec::writeColumn);
    writeList(writer, table.getKeyColumns(), (output, column) -> output.writeVarint(column.id()));
    writer.writeVarint(table.getCreatedVersion());
    writer.writeVarint(table.isDropped() ? table.getDroppedVersion() : 0);
    writeList(writer, table.getUniqueConstraints(), CatalogCodec::writeUniqueConstraint);
    writer.writeVarint(table.getKeyReuseVersion());
    if (hasConsumedColumns) {
      writeList(
          writer,
          new TreeSet<>(table.getConsumedColumnIds()),
          (output, id) -> output.writeVarint(id));
    }
  }

  private Table readTable(ByteReader reader) {
    int id = reader.readInt("tableId");
    String name = readText(reader);
    List<Column> columns = readList(reader, this::readColumn);
    List<Integer> keyColumnIds = readList(reader, CatalogCodec::readColumnId);
    List<Integer> columnIds = columns.stream().map(Column::id).toList();
    if (keyColumnIds.isEmpty()
        || !columnIds.containsAll(keyColumnIds)
        || !columnIds.equals(columnIds.stream().distinct().sorted().toList())) {
      throw new MalformedDataException("tableId=" + id + " has invalid column ids or key");
    }
    return new Table(
        id,
        name,
        columns,
        keyColumnIds,
        reader.readInt("createdVersion"),
        readDroppedVersion(reader),
        readList(reader, CatalogCodec::readUniqueConstraint),
        hasKeyReuseVersion ? reader.readInt("keyReuseVersion") : 0,
        hasConsumedColumns ? readList(reader, CatalogCodec::readColumnId) : List.of());
  }

  private static void writeColumn(ByteWriter writer, Column column) {
    writer.writeVarint(column.id());
    writeText(writer, column.name());
    writeEnum(writer, column.affinity());
    writeEnum(writer, column.keyCollation());
    writeEnum(writer, Objects.requireNonNullElse(column.strictType(), StorageClass.NULL));
    writeFlag(writer, column.isNotNull());
    ValueCodec.writeValue(column.defaultValue(), writer);
    writer.writeVarint(column.addedVersion());
    writer.writeVarint(column.isDropped() ? column.droppedVersion() : 0);
    writer.writeVarint(column.relaxedVersion());
    Derivation derivation = column.derivation();
    KeyFormat format = column.keyFormat();
    if (!format.equals(KeyFormat.PLAIN)) {
      writer.writeVarint(KEY_FORMAT_TAG);
      writeText(writer, format.prefix());
      writer.writeVarint(format.minWidth());
      writeText(writer, format.suffix());
      return;
    }
    writeFlag(writer, derivation != null);
    if (derivation != null) {
      writeText(writer, derivation.tableName());
      writeText(writer, derivation.expression());
      writeList(writer, derivation.sources(), CatalogCodec::writeSource);
    }
  }

  private Column readColumn(ByteReader reader) {
    int id = readColumnId(reader);
    String name = readText(reader);
    Affinity affinity = readEnum(reader, Affinity.values());
    Collation keyCollation = readEnum(reader, Collation.values());
    StorageClass strictType = readEnum(reader, StorageClass.values());
    Column column =
        new Column(
            id,
            name,
            affinity,
            keyCollation,
            strictType == StorageClass.NULL ? null : strictType,
            readFlag(reader, "isNotNull"),
            ValueCodec.readValue(reader),
            reader.readInt("addedVersion"),
            readDroppedVersion(reader),
            isVersion1 ? 0 : reader.readInt("relaxedVersion"),
            null,
            KeyFormat.PLAIN);
    return switch (isVersion1 ? 0 : reader.readBoundedInt("columnTag", KEY_FORMAT_TAG)) {
      case 0 -> column;
      case KEY_FORMAT_TAG ->
          column.withKeyFormat(
              new KeyFormat(
                  readText(reader),
                  reader.readBoundedInt("minWidth", KeyFormat.MAX_WIDTH),
                  readText(reader)));
      default -> column.withDerivation(readDerivation(reader));
    };
  }

  private static Derivation readDerivation(ByteReader reader) {
    return new Derivation(
        readText(reader), readText(reader), readList(reader, CatalogCodec::readSource));
  }

  private static void writeSource(ByteWriter writer, Derivation.Source source) {
    writer.writeVarint(source.columnId());
    writeText(writer, source.name());
    writeEnum(writer, source.collation());
    writeFlag(writer, source.isReplaced());
  }

  private static Derivation.Source readSource(ByteReader reader) {
    return new Derivation.Source(
        readColumnId(reader),
        readText(reader),
        readEnum(reader, Collation.values()),
        readFlag(reader, "isReplaced"));
  }

  private static void writeUniqueConstraint(ByteWriter writer, UniqueConstraint constraint) {
    writeText(writer, constraint.indexName());
    writeText(writer, constraint.conflictAction());
  }

  private static UniqueConstraint readUniqueConstraint(ByteReader reader) {
    return new UniqueConstraint(readText(reader), readText(reader));
  }

  public static int readColumnId(ByteReader reader) {
    return reader.readBoundedInt("columnId", Column.MAX_ID);
  }

  private static int readDroppedVersion(ByteReader reader) {
    int version = reader.readInt("droppedVersion");
    return version == 0 ? Catalog.NOT_DROPPED : version;
  }
}
