package io.syncline.sync.format;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One direction of a connection as it is inside TLS: each frame after its 32-bit length. */
final class FrameFile {
  private FrameFile() {}

  static void writeFrames(Path file, List<byte[]> frames) throws IOException {
    try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
      for (byte[] frame : frames) {
        output.writeInt(frame.length);
        output.write(frame);
      }
    }
  }

  static List<byte[]> readFrames(Path file) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(file));
    List<byte[]> frames = new ArrayList<>();
    while (input.hasRemaining()) {
      byte[] frame = new byte[input.getInt()];
      input.get(frame);
      frames.add(frame);
    }
    return frames;
  }
}
