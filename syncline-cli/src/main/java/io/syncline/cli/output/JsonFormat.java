package io.syncline.cli.output;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonGenerator.Feature;
import io.syncline.core.value.Value;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats reports with Jackson's streaming API, which starts much faster than its data binding. */
public final class JsonFormat {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonFormat() {}

  /** Returns one line. A blob is {@code {"hex": "..."}}, and an infinite real is {@code 9e999}. */
  public static String formatJson(Report report) {
    StringWriter text = new StringWriter();
    writeJson(report, text);
    return text.toString();
  }

  /** Writes what {@link #formatJson} returns, one value at a time, without flushing or closing. */
  public static void writeJson(Report report, Writer output) {
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      // After a failure, the output must not look like a complete report.
      generator.disable(Feature.AUTO_CLOSE_TARGET).disable(Feature.AUTO_CLOSE_JSON_CONTENT);
      // A reader may close the pipe after the last brace, so the caller's newline shares its write.
      generator.disable(Feature.FLUSH_PASSED_TO_STREAM);
      writeValue(generator, report);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static void writeValue(JsonGenerator generator, @Nullable Object value) throws IOException {
    if (value == null) {
      generator.writeNull();
    } else if (value instanceof Value.IntegerValue integer) {
      generator.writeNumber(integer.value());
    } else if (value instanceof Value stored) {
      writeValue(generator, stored.toObject());
    } else if (value instanceof String text) {
      generator.writeString(text);
    } else if (value instanceof Boolean flag) {
      generator.writeBoolean(flag);
    } else if (value instanceof Double real && real.isInfinite()) {
      generator.writeNumber(real > 0 ? "9e999" : "-9e999");
    } else if (value instanceof Number) {
      generator.writeNumber(value.toString());
    } else if (value instanceof byte[] bytes) {
      writeObject(generator, Map.of("hex", HexFormat.of().formatHex(bytes)));
    } else if (value instanceof Report report) {
      writeObject(generator, report.getFields());
    } else if (value instanceof Map<?, ?> map) {
      writeObject(generator, map);
    } else if (value instanceof List<?> list) {
      writeArray(generator, list);
    } else if (value instanceof ReportSource source) {
      generator.writeStartArray();
      source.forEachReport(report -> writeReport(generator, report));
      generator.writeEndArray();
    } else {
      generator.writeString(value.toString());
    }
  }

  private static void writeReport(JsonGenerator generator, Report report) {
    try {
      writeValue(generator, report);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void writeObject(JsonGenerator generator, Map<?, ?> fields) throws IOException {
    generator.writeStartObject();
    for (Map.Entry<?, ?> field : fields.entrySet()) {
      generator.writeFieldName(String.valueOf(field.getKey()));
      writeValue(generator, field.getValue());
    }
    generator.writeEndObject();
  }

  private static void writeArray(JsonGenerator generator, List<?> elements) throws IOException {
    generator.writeStartArray();
    for (Object element : elements) {
      writeValue(generator, element);
    }
    generator.writeEndArray();
  }
}
