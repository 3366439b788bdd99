package io.syncline.core.migration;

import static io.syncline.core.migration.Migration.FORMAT_VERSION;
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
 * no isTrailing. Version 3 has no recipe blocks and omits an empty list of key states; it is still
 * written for a migration that needs nothing of version 4, so that release 0.3.0 can read it.
 * Version 4 has no isConfirmed, and is written unless that is true.
 *
 * <pre>
 * migration  formatVersion, name, createdAtMillis, isAdopted, sourceHash[16], previousHash[16],
 *            list of step, catalog, list of table use, clock, list of (siteId, appliedClock),
 *            list of batch, list of key state, list of recipe block hash[16], isConfirmed,
 *            if partitioned a list of (partitionId, list of (siteId, appliedClock)),
 *            compatibleVersion unless it is 0
 * step       id of the redefined table or 0, sql, isTrailing
 * table use  tableId, list of column id, list of key, hasUnlistedKeys
 * batch      tableId, batch header, hash[16], bodyByteCount, list of block hash[16]
 * key state  tableId, an unused flag, counter, isCounterLowered
 * </pre>
 */
final class MigrationCodec {

  private MigrationCodec() {}

  static byte[] encodeMigration(
      Migration.Header header,
      List<MigrationStep> steps,
      Catalog catalog,
      ResidualEffects effects) {
    ByteWriter writer = new ByteWriter();
    boolean needsVersion4 =
        effects.isCorrectable()
            || catalog.isPartitioned()
            || header.compatibleVersion() > 0
            || catalog.getTables().stream()
                .anyMatch(table -> !table.getConsumedColumnIds().isEmpty());
    int formatVersion = effects.isConfirmed() ? 5 : needsVersion4 ? 4 : 3;
    writer.writeVarint(formatVersion);
    writeText(writer, header.name());
    writer.writeVarint(header.createdAtMillis());
    writeFlag(writer, header.isAdopted());
    writer.writeBytes(header.sourceHash().toBytes());
    writer.writeBytes(header.previousHash().toBytes());
    writeList(writer, steps, MigrationCodec::writeStep);
    new CatalogCodec(formatVersion).writeCatalog(writer, catalog);
    writeResidualEffects(writer, effects, formatVersion);
    if (catalog.isPartitioned()) {
      writeList(
          writer,
          new TreeMap<>(effects.partitionClocks()).entrySet(),
          (output, entry) -> {
            output.writeVarint(entry.getKey());
            writeClocks(output, entry.getValue());
          });
    }
    if (header.compatibleVersion() > 0) {
      writer.writeVarint(header.compatibleVersion());
    }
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
    String name = readText(reader);
    long createdAtMillis = reader.readVarint();
    boolean isAdopted = readFlag(reader, "isAdopted");
    Hash sourceHash = Hash.read(reader);
    Hash previousHash = Hash.read(reader);
    List<MigrationStep> steps =
        readList(
            reader,
            input ->
                formatVersion == 1
                    ? new ExecuteSql(readText(input))
                    : readStep(input, formatVersion));
    Catalog catalog = new CatalogCodec(formatVersion).readCatalog(reader);
    ResidualEffects effects =
        formatVersion == 1
            ? ResidualEffects.NONE
            : readResidualEffects(reader, formatVersion, catalog.isPartitioned());
    int compatibleVersion =
        formatVersion >= 4 && reader.hasRemaining() && reader.peekByte() != 0
            ? reader.readInt("compatibleVersion")
            : 0;
    Migration.Header header =
        new Migration.Header(
            name, createdAtMillis, isAdopted, sourceHash, previousHash, compatibleVersion);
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

  private static void writeResidualEffects(
      ByteWriter writer, ResidualEffects effects, int formatVersion) {
    writeList(writer, effects.tables(), MigrationCodec::writeTableUse);
    writer.writeVarint(effects.clock());
    writeClocks(writer, effects.appliedClocks());
    writeList(writer, effects.batches(), MigrationCodec::writeBatch);
    if (formatVersion >= 4 || !effects.keyStates().isEmpty()) {
      writeList(writer, effects.keyStates(), MigrationCodec::writeKeyState);
    }
    if (formatVersion >= 4) {
      writeList(
          writer, effects.recipeBlockHashes(), (output, hash) -> output.writeBytes(hash.toBytes()));
    }
    if (formatVersion >= 5) {
      writeFlag(writer, effects.isConfirmed());
    }
  }

  private static ResidualEffects readResidualEffects(
      ByteReader reader, int formatVersion, boolean isPartitioned) {
    List<TableUse> tables = readList(reader, MigrationCodec::readTableUse);
    long clock = reader.readVarint();
    Map<Integer, Long> appliedClocks = readClocks(reader);
    List<ResidualBatch> batches =
        formatVersion == 2 ? List.of() : readList(reader, MigrationCodec::readBatch);
    List<KeyState> keyStates = List.of();
    List<Hash> recipeBlockHashes = List.of();
    if (formatVersion >= 4) {
      keyStates = readList(reader, MigrationCodec::readKeyState);
      recipeBlockHashes = readList(reader, Hash::read);
    } else if (formatVersion == 3 && reader.hasRemaining()) {
      keyStates = readList(reader, MigrationCodec::readKeyState);
      if (keyStates.isEmpty()) {
        throw new MalformedDataException("an empty list of key states follows the migration");
      }
    }
    boolean isConfirmed = formatVersion >= 5 && readFlag(reader, "isConfirmed");
    Map<Integer, Map<Integer, Long>> partitionClocks = new TreeMap<>();
    if (isPartitioned) {
      readList(reader, input -> Map.entry(input.readInt("partitionId"), readClocks(input)))
          .forEach(entry -> partitionClocks.put(entry.getKey(), entry.getValue()));
    }
    return new ResidualEffects(
        tables,
        clock,
        appliedClocks,
        batches,
        keyStates,
        recipeBlockHashes,
        Map.copyOf(partitionClocks),
        isConfirmed);
  }

  private static void writeClocks(ByteWriter writer, Map<Integer, Long> clocksBySiteId) {
    writeList(
        writer,
        new TreeMap<>(clocksBySiteId).entrySet(),
        (output, entry) -> {
          output.writeVarint(entry.getKey());
          output.writeVarint(entry.getValue());
        });
  }

  private static Map<Integer, Long> readClocks(ByteReader reader) {
    Map<Integer, Long> clocks = new TreeMap<>();
    readList(reader, input -> Map.entry(input.readInt("siteId"), input.readVarint()))
        .forEach(entry -> clocks.put(entry.getKey(), entry.getValue()));
    return Map.copyOf(clocks);
  }

  private static void writeKeyState(ByteWriter writer, KeyState state) {
    writer.writeVarint(state.tableId());
    writeFlag(writer, false);
    writer.writeVarint(state.counter());
    writeFlag(writer, state.isCounterLowered());
  }

  private static KeyState readKeyState(ByteReader reader) {
    int tableId = reader.readInt("tableId");
    readFlag(reader, "unused");
    return new KeyState(tableId, reader.readVarint(), readFlag(reader, "isCounterLowered"));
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
