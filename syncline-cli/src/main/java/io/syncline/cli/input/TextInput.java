package io.syncline.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.SynclineException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/** Decodes text that users supply: in the encoding of its byte order mark, or else UTF-8. */
public final class TextInput {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private TextInput() {}

  /** Returns whether {@code text} has U+FFFD, which a lenient decoder yields for invalid bytes. */
  public static boolean hasReplacementCharacter(String text) {
    return text.indexOf(REPLACEMENT_CHARACTER) >= 0;
  }

  /** Reads all of {@code input}, which error messages call {@code sourceName}. */
  public static String readText(InputStream input, String sourceName) throws IOException {
    try (Reader reader = openReader(input)) {
      return IOUtils.toString(reader);
    } catch (CharacterCodingException exception) {
      throw createEncodingError(sourceName, exception);
    }
  }

  public static SynclineException createEncodingError(
      String sourceName, CharacterCodingException cause) {
    return new SynclineException(sourceName + " is not UTF-8 text; save it as UTF-8", cause);
  }

  /** The reader throws a {@link CharacterCodingException} at an invalid byte. */
  public static Reader openReader(InputStream input) throws IOException {
    BOMInputStream stream =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = stream.hasBOM() ? Charset.forName(stream.getBOMCharsetName()) : UTF_8;
    return new InputStreamReader(stream, charset.newDecoder());
  }
}
