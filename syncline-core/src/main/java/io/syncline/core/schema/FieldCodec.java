package io.syncline.core.schema;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The fields of a migration. Flags and ordinals are varints; UTF-8 text and lists have a length.
 */
public final class FieldCodec {
  private FieldCodec() {}

  public static void writeFlag(ByteWriter writer, boolean isSet) {
    writer.writeByte(isSet ? 1 : 0);
  }

  public static boolean readFlag(ByteReader reader, String fieldName) {
    return reader.readBoundedInt(fieldName, 1) == 1;
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order of these enums is part of the format.
  static void writeEnum(ByteWriter writer, Enum<?> value) {
    writer.writeVarint(value.ordinal());
  }

  static <T> T readEnum(ByteReader reader, T[] values) {
    return values[reader.readBoundedInt("ordinal", values.length - 1)];
  }

  public static void writeText(ByteWriter writer, String text) {
    writer.writeSizedBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public static String readText(ByteReader reader) {
    return new String(reader.readSizedBytes(), StandardCharsets.UTF_8);
  }

  public static <T> void writeList(
      ByteWriter writer, Collection<T> items, BiConsumer<ByteWriter, T> itemWriter) {
    writer.writeVarint(items.size());
    items.forEach(item -> itemWriter.accept(writer, item));
  }

  public static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> itemReader) {
    int itemCount = reader.readBoundedInt("itemCount", reader.getRemaining());
    List<T> items = new ArrayList<>();
    while (items.size() < itemCount) {
      items.add(itemReader.apply(reader));
    }
    return List.copyOf(items);
  }
}
