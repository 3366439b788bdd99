package io.syncline.core.migration;

import static io.syncline.core.schema.FieldCodec.readFlag;
import static io.syncline.core.schema.FieldCodec.readList;
import static io.syncline.core.schema.FieldCodec.readText;
import static io.syncline.core.schema.FieldCodec.writeFlag;
import static io.syncline.core.schema.FieldCodec.writeList;
import static io.syncline.core.schema.FieldCodec.writeText;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.migration.MigrationStep.ExecuteSql;
import io.syncline.core.migration.MigrationStep.ExecuteTrailingSql;
import io.syncline.core.migration.MigrationStep.RedefineTable;
import io.syncline.core.migration.ResidualEffects.KeyState;
import io.syncline.core.migration.ResidualEffects.TableUse;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.CatalogCodec;
import io.syncline.core.util.Text;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The byte format of a migration; see also {@code FieldCodec} and {@link CatalogCodec}. Format
 * version 1 has statement texts for steps, and ends after the catalog. Version 2 has no batches and
 * no isTrailing.
 *
 * <pre>
 * migration  formatVersion, name, createdAtMillis, isAdopted, sourceHash[16], previousHash[16],
 *            list of step, catalog, list of table use, clock, list of (siteId, appliedClock),
 *            list of batch, list of key state (omitted if empty)
 * step       id of the redefined table or 0, sql, isTrailing
 * table use  tableId, list of column id, list of key, hasUnlistedKeys
 * batch      tableId, batch header, hash[16], bodyByteCount, list of block hash[16]
 * key state  tableId, isCleared, counter, isCounterLowered
 * </pre>
 */
final class MigrationCodec {
  private static final int FORMAT_VERSION = 3;

  private MigrationCodec() {}

  static byte[] encodeMigration(
      Migration.Header header,
      List<MigrationStep> steps,
      Catalog catalog,
      ResidualEffects effects) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(FORMAT_VERSION);
    writeText(writer, header.name());
    writer.writeVarint(header.createdAtMillis());
    writeFlag(writer, header.isAdopted());
    writer.writeBytes(header.sourceHash().toBytes());
    writer.writeBytes(header.previousHash().toBytes());
    writeList(writer, steps, MigrationCodec::writeStep);
    CatalogCodec.writeCatalog(writer, catalog);
    writeResidualEffects(writer, effects);
    return writer.toByteArray();
  }

  static Migration decodeMigration(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    int formatVersion = reader.readInt("formatVersion");
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new MalformedDataException(
          Text.format(
              "migration formatVersion=%d is not supported (expected 1 to %d); upgrade Syncline",
              formatVersion, FORMAT_VERSION));
    }
    Migration.Header header =
        new Migration.Header(
            readText(reader),
            reader.readVarint(),
            readFlag(reader, "isAdopted"),
            Hash.read(reader),
            Hash.read(reader));
    List<MigrationStep> steps =
        readList(
            reader,
            input ->
                formatVersion == 1
                    ? new ExecuteSql(readText(input))
                    : readStep(input, formatVersion));
    Catalog catalog = new CatalogCodec(formatVersion).readCatalog(reader);
    ResidualEffects effects =
        formatVersion == 1 ? ResidualEffects.NONE : readResidualEffects(reader, formatVersion);
    if (reader.hasRemaining()) {
      throw new MalformedDataException(reader.getRemaining() + " bytes follow the migration");
    }
    return new Migration(header, steps, catalog, effects, encoded);
  }

  private static void writeStep(ByteWriter writer, MigrationStep step) {
    writer.writeVarint(step instanceof RedefineTable redefinition ? redefinition.tableId() : 0);
    writeText(writer, step.sql());
    writeFlag(writer, step instanceof ExecuteTrailingSql);
  }

  private static MigrationStep readStep(ByteReader reader, int formatVersion) {
    int tableId = reader.readInt("tableId");
    String sql = readText(reader);
    if (formatVersion >= 3 && readFlag(reader, "isTrailing")) {
      return new ExecuteTrailingSql(sql);
    }
    return tableId == 0 ? new ExecuteSql(sql) : new RedefineTable(tableId, sql);
  }

  private static void writeResidualEffects(ByteWriter writer, ResidualEffects effects) {
    writeList(writer, effects.tables(), MigrationCodec::writeTableUse);
    writer.writeVarint(effects.clock());
    writeList(
        writer,
        new TreeMap<>(effects.appliedClocks()).entrySet(),
        (output, entry) -> {
          output.writeVarint(entry.getKey());
          output.writeVarint(entry.getValue());
        });
    writeList(writer, effects.batches(), MigrationCodec::writeBatch);
    if (!effects.keyStates().isEmpty()) {
      writeList(writer, effects.keyStates(), MigrationCodec::writeKeyState);
    }
  }

  private static ResidualEffects readResidualEffects(ByteReader reader, int formatVersion) {
    List<TableUse> tables = readList(reader, MigrationCodec::readTableUse);
    long clock = reader.readVarint();
    Map<Integer, Long> appliedClocks = new TreeMap<>();
    readList(reader, input -> Map.entry(input.readInt("siteId"), input.readVarint()))
        .forEach(entry -> appliedClocks.put(entry.getKey(), entry.getValue()));
    List<ResidualBatch> batches =
        formatVersion == 2 ? List.of() : readList(reader, MigrationCodec::readBatch);
    List<KeyState> keyStates = List.of();
    if (formatVersion >= 3 && reader.hasRemaining()) {
      keyStates = readList(reader, MigrationCodec::readKeyState);
      if (keyStates.isEmpty()) {
        throw new MalformedDataException("an empty list of key states follows the migration");
      }
    }
    return new ResidualEffects(tables, clock, Map.copyOf(appliedClocks), batches, keyStates);
  }

  private static void writeKeyState(ByteWriter writer, KeyState state) {
    writer.writeVarint(state.tableId());
    writeFlag(writer, state.isCleared());
    writer.writeVarint(state.counter());
    writeFlag(writer, state.isCounterLowered());
  }

  private static KeyState readKeyState(ByteReader reader) {
    return new KeyState(
        reader.readInt("tableId"),
        readFlag(reader, "isCleared"),
        reader.readVarint(),
        readFlag(reader, "isCounterLowered"));
  }

  private static void writeBatch(ByteWriter writer, ResidualBatch batch) {
    writer.writeVarint(batch.tableId());
    writer.writeBytes(batch.header().encode());
    writer.writeBytes(batch.hash().toBytes());
    writer.writeVarint(batch.bodyByteCount());
    writeList(writer, batch.blockHashes(), (output, hash) -> output.writeBytes(hash.toBytes()));
  }

  private static ResidualBatch readBatch(ByteReader reader) {
    return new ResidualBatch(
        reader.readInt("tableId"),
        BatchHeader.read(reader),
        Hash.read(reader),
        reader.readVarint(),
        readList(reader, Hash::read));
  }

  private static void writeTableUse(ByteWriter writer, TableUse use) {
    writer.writeVarint(use.tableId());
    writeList(writer, new TreeSet<>(use.columnIds()), (output, id) -> output.writeVarint(id));
    writeList(
        writer, new TreeSet<>(use.keys()), (output, key) -> output.writeSizedBytes(key.getBytes()));
    writeFlag(writer, use.hasUnlistedKeys());
  }

  private static TableUse readTableUse(ByteReader reader) {
    return new TableUse(
        reader.readInt("tableId"),
        Set.copyOf(readList(reader, CatalogCodec::readColumnId)),
        Set.copyOf(readList(reader, input -> RowKey.fromBytes(input.readSizedBytes()))),
        readFlag(reader, "hasUnlistedKeys"));
  }
}
