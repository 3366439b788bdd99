package io.syncline.cli.output;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.syncline.core.SynclineException;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.feed.FeedConsumer;
import io.syncline.storage.feed.FeedReader;
import io.syncline.storage.feed.ReloadReason;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Formats the changes of a feed as JSON lines. They wait in an unnamed temporary file until their
 * commit, so that a consumer that stalls holds no read transaction open.
 *
 * <p>The lines are ASCII, so no line reader splits one at U+2028, and they are copied quickly.
 */
public final class FeedLineWriter implements FeedConsumer, AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final SerializedString OPERATION = new SerializedString("operation");
  private static final SerializedString TABLE = new SerializedString("table");
  private static final SerializedString KEY = new SerializedString("key");
  private static final SerializedString ROW = new SerializedString("row");

  private final FileChannel file;
  private final JsonGenerator generator;
  private @Nullable TableNames names;

  private record TableNames(Table table, List<String> key, List<String> row) {}

  private interface FieldWriter {
    void writeFields() throws IOException;
  }

  /** The temporary file is in {@code directory}. */
  public FeedLineWriter(Path directory) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(directory, "feed-", ".tmp"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    generator =
        new JsonFactory()
            .createGenerator(new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES))
            .enable(JsonWriteFeature.ESCAPE_NON_ASCII.mappedFeature())
            .setRootValueSeparator(null);
  }

  @Override
  public void retainTables(List<String> tableNames) {
    writeLine(
        "schema",
        () -> {
          generator.writeFieldName("tables");
          JsonFormat.writeValue(generator, tableNames);
        });
  }

  @Override
  public void reloadTable(Table table, ReloadReason reason) {
    writeLine(
        "reload",
        () -> {
          generator.writeStringField("table", table.getName());
          generator.writeStringField("reason", reason.getName());
          generator.writeFieldName("key_columns");
          JsonFormat.writeValue(generator, listNames(table.getKeyColumns()));
          generator.writeFieldName("columns");
          JsonFormat.writeValue(
              generator,
              table.getLiveColumns().stream()
                  .map(
                      column ->
                          new Report()
                              .addField("name", column.name())
                              .addField("affinity", column.affinity()))
                  .toList());
        });
  }

  @Override
  public void upsertRow(Table table, List<Value> key, List<Value> row) {
    writeLine("upsert", () -> writeValues(ROW, writeKey(table, key).row, row));
  }

  @Override
  public void deleteRow(Table table, List<Value> key) {
    writeLine("delete", () -> writeKey(table, key));
  }

  private TableNames writeKey(Table table, List<Value> key) throws IOException {
    if (names == null || !names.table.equals(table)) {
      names =
          new TableNames(
              table, listNames(table.getKeyColumns()), listNames(table.getLiveColumns()));
    }
    generator.writeFieldName(TABLE);
    generator.writeString(table.getName());
    writeValues(KEY, names.key, key.stream().map(FeedLineWriter::formatKeyValue).toList());
    return names;
  }

  /**
   * Text that is not UTF-8 gets its bytes, because replacement characters would make keys equal.
   */
  private static Object formatKeyValue(Value value) {
    if (!(value instanceof Value.TextValue text)) {
      return value;
    }
    String decoded = text.toObject();
    return decoded.indexOf('\uFFFD') < 0 || Value.ofText(decoded).equals(text)
        ? decoded
        : Map.of("text_hex", HexFormat.of().formatHex(text.getBytes()));
  }

  private static List<String> listNames(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }

  private void writeValues(SerializedString name, List<String> columnNames, List<?> values)
      throws IOException {
    generator.writeFieldName(name);
    generator.writeStartObject();
    for (int index = 0; index < values.size(); index++) {
      generator.writeFieldName(columnNames.get(index));
      JsonFormat.writeValue(generator, values.get(index));
    }
    generator.writeEndObject();
  }

  private void writeLine(String operation, FieldWriter fields) {
    try {
      generator.writeStartObject();
      generator.writeFieldName(OPERATION);
      generator.writeString(operation);
      fields.writeFields();
      generator.writeEndObject();
      generator.writeRaw('\n');
    } catch (IOException e) {
      throw new SynclineException(
          "cannot write the feed's temporary file in the site's directory: " + e.getMessage(), e);
    }
  }

  /** Prints the lines since the previous call, and then the line of {@code commit}. */
  public void printLines(FeedReader.Commit commit, PrintWriter output) throws IOException {
    writeLine(
        "commit",
        () -> {
          generator.writeStringField("cursor", commit.cursor());
          generator.writeNumberField("schema_version", commit.schemaVersion());
        });
    generator.flush();
    Reader lines = Channels.newReader(file.position(0), US_ASCII.newDecoder(), BUFFER_BYTES);
    char[] buffer = new char[BUFFER_BYTES];
    for (int length = lines.read(buffer);
        length > 0 && !output.checkError();
        length = lines.read(buffer)) {
      output.write(buffer, 0, length);
    }
    output.flush();
    file.truncate(0);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
