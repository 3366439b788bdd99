package io.syncline.sync.site;

import com.github.luben.zstd.ZstdOutputStream;
import io.syncline.core.codec.ByteSource;
import io.syncline.sync.files.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the container that {@link ArchiveKind} describes. */
final class ArchiveWriter {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int MAX_COMPRESSION_THREAD_COUNT = 4;
  private static final int BUFFER_BYTES = 1 << 20;

  private final DataOutputStream output;

  private ArchiveWriter(DataOutputStream output) {
    this.output = output;
  }

  /** Adds an archive's entries. */
  interface Content {
    void addEntries(ArchiveWriter writer) throws IOException;
  }

  /** Writes {@code file} atomically and for its owner only, since it holds the whole database. */
  static void writeArchive(Path file, ArchiveKind kind, Content content) {
    DurableFiles.checkReplaceable(file, kind.getMagic());
    DurableFiles.deleteAbandonedFiles(file);
    String header = kind.getMagic() + kind.getFormatVersion() + "\n";
    int threadCount =
        Math.min(MAX_COMPRESSION_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    DurableFiles.writePrivateFile(
        file,
        stream -> {
          stream.write(header.getBytes(StandardCharsets.US_ASCII));
          try (ZstdOutputStream compressor = new ZstdOutputStream(stream, COMPRESSION_LEVEL)) {
            compressor.setChecksum(true).setWorkers(threadCount);
            DataOutputStream output =
                new DataOutputStream(new BufferedOutputStream(compressor, BUFFER_BYTES));
            content.addEntries(new ArchiveWriter(output));
            output.writeUTF("");
            output.flush();
          }
        });
  }

  void addBytes(String name, byte[] content) throws IOException {
    output.writeUTF(name);
    output.writeLong(content.length);
    output.write(content);
  }

  void addSource(String name, ByteSource source) throws IOException {
    output.writeUTF(name);
    output.writeLong(source.getSize());
    for (long offset = 0; offset < source.getSize(); offset += BUFFER_BYTES) {
      output.write(source.read(offset, (int) Math.min(BUFFER_BYTES, source.getSize() - offset)));
    }
  }

  void addFile(String name, Path file) throws IOException {
    output.writeUTF(name);
    output.writeLong(Files.size(file));
    Files.copy(file, output);
  }
}
