package io.syncline.core.schema;

import io.syncline.core.Text;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Value.StorageClass;
import io.syncline.core.row.ValueCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The byte format of a migration. Numbers, flags and enum ordinals are varints; text (UTF-8) and
 * lists have a varint length. A droppedVersion of 0 means live.
 *
 * <pre>
 * migration  formatVersion, name, createdAtMillis, isAdopted, sourceHash[16], previousHash[16],
 *            list of statement text, version, list of table
 * table      id, name, list of column, list of key column id, createdVersion, droppedVersion,
 *            list of unique
 * column     id, name, affinity, keyCollation, strictType (NULL: none), isNotNull, defaultValue,
 *            addedVersion, droppedVersion
 * unique     indexName, conflictAction
 * </pre>
 */
final class MigrationCodec {
  private static final int FORMAT_VERSION = 1;

  private MigrationCodec() {}

  static byte[] encodeMigration(Migration.Header header, List<String> statements, Catalog catalog) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(FORMAT_VERSION);
    writeText(writer, header.name());
    writer.writeVarint(header.createdAtMillis());
    writer.writeByte(header.isAdopted() ? 1 : 0);
    writer.writeBytes(header.sourceHash().toBytes());
    writer.writeBytes(header.previousHash().toBytes());
    writeList(writer, statements, MigrationCodec::writeText);
    writer.writeVarint(catalog.getVersion());
    writeList(writer, catalog.getTables(), MigrationCodec::writeTable);
    return writer.toByteArray();
  }

  static Migration decodeMigration(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    int formatVersion = reader.readInt("formatVersion");
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          Text.format(
              "migration formatVersion=%d is not supported (expected %d); upgrade Syncline",
              formatVersion, FORMAT_VERSION));
    }
    Migration.Header header =
        new Migration.Header(
            readText(reader),
            reader.readVarint(),
            reader.readBoundedInt("isAdopted", 1) == 1,
            Hash.read(reader),
            Hash.read(reader));
    List<String> statements = readList(reader, MigrationCodec::readText);
    Catalog catalog =
        new Catalog(reader.readInt("version"), readList(reader, MigrationCodec::readTable));
    if (reader.hasRemaining()) {
      throw new MalformedDataException(reader.getRemaining() + " bytes follow the migration");
    }
    return new Migration(header, statements, catalog, encoded);
  }

  private static void writeTable(ByteWriter writer, Table table) {
    writer.writeVarint(table.getId());
    writeText(writer, table.getName());
    writeList(writer, table.getColumns(), MigrationCodec::writeColumn);
    writeList(writer, table.getKeyColumns(), (output, column) -> output.writeVarint(column.id()));
    writer.writeVarint(table.getCreatedVersion());
    writer.writeVarint(table.isDropped() ? table.getDroppedVersion() : 0);
    writeList(writer, table.getUniqueConstraints(), MigrationCodec::writeUniqueConstraint);
  }

  private static Table readTable(ByteReader reader) {
    int id = reader.readInt("tableId");
    String name = readText(reader);
    List<Column> columns = readList(reader, MigrationCodec::readColumn);
    List<Integer> keyColumnIds = readList(reader, MigrationCodec::readColumnId);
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
        readList(reader, MigrationCodec::readUniqueConstraint));
  }

  private static void writeColumn(ByteWriter writer, Column column) {
    writer.writeVarint(column.id());
    writeText(writer, column.name());
    writeEnum(writer, column.affinity());
    writeEnum(writer, column.keyCollation());
    writeEnum(writer, Objects.requireNonNullElse(column.strictType(), StorageClass.NULL));
    writer.writeByte(column.isNotNull() ? 1 : 0);
    ValueCodec.writeValue(column.defaultValue(), writer);
    writer.writeVarint(column.addedVersion());
    writer.writeVarint(column.isDropped() ? column.droppedVersion() : 0);
  }

  private static Column readColumn(ByteReader reader) {
    int id = readColumnId(reader);
    String name = readText(reader);
    Affinity affinity = readEnum(reader, Affinity.values());
    Collation keyCollation = readEnum(reader, Collation.values());
    StorageClass strictType = readEnum(reader, StorageClass.values());
    return new Column(
        id,
        name,
        affinity,
        keyCollation,
        strictType == StorageClass.NULL ? null : strictType,
        reader.readBoundedInt("isNotNull", 1) == 1,
        ValueCodec.readValue(reader),
        reader.readInt("addedVersion"),
        readDroppedVersion(reader));
  }

  private static void writeUniqueConstraint(ByteWriter writer, UniqueConstraint constraint) {
    writeText(writer, constraint.indexName());
    writeText(writer, constraint.conflictAction());
  }

  private static UniqueConstraint readUniqueConstraint(ByteReader reader) {
    return new UniqueConstraint(readText(reader), readText(reader));
  }

  private static int readColumnId(ByteReader reader) {
    return reader.readBoundedInt("columnId", Column.MAX_ID);
  }

  private static int readDroppedVersion(ByteReader reader) {
    int version = reader.readInt("droppedVersion");
    return version == 0 ? Catalog.NOT_DROPPED : version;
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order of these enums is part of the format.
  private static void writeEnum(ByteWriter writer, Enum<?> value) {
    writer.writeVarint(value.ordinal());
  }

  private static <T> T readEnum(ByteReader reader, T[] values) {
    return values[reader.readBoundedInt("ordinal", values.length - 1)];
  }

  private static void writeText(ByteWriter writer, String text) {
    writer.writeSizedBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  private static String readText(ByteReader reader) {
    return new String(reader.readSizedBytes(), StandardCharsets.UTF_8);
  }

  private static <T> void writeList(
      ByteWriter writer, List<T> items, BiConsumer<ByteWriter, T> itemWriter) {
    writer.writeVarint(items.size());
    items.forEach(item -> itemWriter.accept(writer, item));
  }

  private static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> itemReader) {
    int itemCount = reader.readBoundedInt("itemCount", reader.getRemaining());
    List<T> items = new ArrayList<>();
    while (items.size() < itemCount) {
      items.add(itemReader.apply(reader));
    }
    return List.copyOf(items);
  }
}
