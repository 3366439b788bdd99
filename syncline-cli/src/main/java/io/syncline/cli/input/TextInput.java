package io.syncline.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Decodes text that users supply. */
public final class TextInput {
  private TextInput() {}

  /**
   * Returns a reader in the encoding of the byte order mark, or else UTF-8. Reading invalid bytes
   * throws {@link java.nio.charset.CharacterCodingException}.
   */
  public static BufferedReader openReader(InputStream input) throws IOException {
    BOMInputStream stream =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = stream.hasBOM() ? Charset.forName(stream.getBOMCharsetName()) : UTF_8;
    return new BufferedReader(new InputStreamReader(stream, charset.newDecoder()));
  }
}
