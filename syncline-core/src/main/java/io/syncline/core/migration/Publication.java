package io.syncline.core.migration;

import com.github.luben.zstd.Zstd;
import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.schema.FieldCodec;
import io.syncline.core.util.Text;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive migrations that are published by one decision, so that a site has all or none.
 *
 * <p>A single migration is encoded as itself. Several are a zero byte, which is no format version,
 * and a Zstandard frame with the list of their encodings. Each repeats most of the preceding
 * catalog, so a long history takes little more than its last version.
 */
public final class Publication {
  private static final int LIST_TAG = 0;

  private final List<Migration> migrations;
  private final byte[] encoded;

  /** Takes at least one migration, and fails if {@code migrations} exceed the size limit. */
  public Publication(List<Migration> migrations) {
    this.migrations = List.copyOf(migrations);
    encoded = migrations.size() == 1 ? migrations.get(0).encode() : encodeList(migrations);
    if (encoded.length > Migration.MAX_ENCODED_BYTES) {
      throw new SynclineException(
          Text.format(
              "%d migrations take %d compressed bytes, and the limit is %d; nothing was published. Move the later files aside, and publish them in a second run",
              migrations.size(), encoded.length, Migration.MAX_ENCODED_BYTES));
    }
  }

  /** Reads the result of {@link #encode}, whose signature the caller has verified. */
  public static List<Migration> decodeMigrations(byte[] encoded) {
    if (encoded[0] != LIST_TAG) {
      return List.of(Migration.decode(encoded));
    }
    byte[] frame = Arrays.copyOfRange(encoded, 1, encoded.length);
    byte[] list = Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame)));
    return FieldCodec.readList(
        new ByteReader(list), reader -> Migration.decode(reader.readSizedBytes()));
  }

  public List<Migration> getMigrations() {
    return migrations;
  }

  public Migration getLastMigration() {
    return migrations.get(migrations.size() - 1);
  }

  public byte[] encode() {
    return encoded.clone();
  }

  private static byte[] encodeList(List<Migration> migrations) {
    ByteWriter list = new ByteWriter();
    FieldCodec.writeList(
        list, migrations, (writer, migration) -> writer.writeSizedBytes(migration.encode()));
    ByteWriter result = new ByteWriter();
    result.writeByte(LIST_TAG);
    result.writeBytes(Zstd.compress(list.toByteArray()));
    return result.toByteArray();
  }
}
