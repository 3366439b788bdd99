package io.syncline.storage.capture;

import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * Abbreviates the large values of a {@link OutboxRecordKind#PRIOR_ROW}, which only has to show
 * whether the insert overwrote them. SQL has no hash function, so a digest is the value's last
 * bytes. A value stays whole if the insert has another one with the same digest.
 */
public final class ValueDigests {
  private static final String PREFIX = "_syncline_digest";
  private static final int MAX_WHOLE_LENGTH = 1_024;
  private static final int SUFFIX_BYTES = 32;

  private ValueDigests() {}

  /** Returns an expression for {@code priorValue} or its digest. Both arguments are SQL. */
  static String formatPriorValue(String priorValue, String newValue) {
    String suffix = "substr(CAST(%s AS BLOB),-" + SUFFIX_BYTES + ")";
    return Text.format(
        "iif(length(%1$s)>%5$d AND (%3$s IS NOT %4$s OR %1$s=%2$s COLLATE BINARY),'%6$s'||hex(%3$s),%1$s)",
        priorValue,
        newValue,
        Text.format(suffix, priorValue),
        Text.format(suffix, newValue),
        MAX_WHOLE_LENGTH,
        PREFIX);
  }

  /**
   * Returns the digest that a trigger can have recorded for {@code value}, or {@code value} if that
   * is short.
   */
  public static Value computeDigest(Value value) {
    if (!(value instanceof Value.BytesValue content)
        || content.getByteCount() <= MAX_WHOLE_LENGTH) {
      return value;
    }
    byte[] bytes = content.getBytes();
    return Value.ofText(
        PREFIX
            + HexFormat.of()
                .withUpperCase()
                .formatHex(bytes, bytes.length - SUFFIX_BYTES, bytes.length));
  }

  /**
   * Returns whether {@code value} has the form of a digest. An application's value can have it too.
   */
  public static boolean canBeDigest(Value value) {
    return value instanceof Value.BytesValue content
        && content.getByteCount() == PREFIX.length() + 2 * SUFFIX_BYTES
        && new String(content.getBytes(), StandardCharsets.ISO_8859_1).startsWith(PREFIX);
  }
}
