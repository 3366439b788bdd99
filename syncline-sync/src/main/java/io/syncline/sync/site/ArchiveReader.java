package io.syncline.sync.site;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStream;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UTFDataFormatException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the container that {@link ArchiveKind} describes. Callers choose the target paths. */
final class ArchiveReader {
  private static final int MAX_HEADER_BYTES = 32;
  private static final int MAX_IN_MEMORY_ENTRY_BYTES = 256 << 20;
  private static final int BUFFER_BYTES = 1 << 20;

  private final DataInputStream input;
  private String nextName;

  private ArchiveReader(DataInputStream input) throws IOException {
    this.input = input;
    this.nextName = input.readUTF();
  }

  /** Consumes all entries of an archive, in order. */
  interface Visitor<T> {
    T readEntries(ArchiveReader reader) throws IOException;
  }

  /** Returns the visitor's result once the checksum of the whole file has been verified. */
  static <T> T readArchive(Path file, ArchiveKind kind, Visitor<T> visitor) {
    try (InputStream stream = Files.newInputStream(file)) {
      checkHeader(file, kind, stream);
      try (DataInputStream input = new DataInputStream(new ZstdInputStream(stream))) {
        ArchiveReader reader = new ArchiveReader(input);
        T result = visitor.readEntries(reader);
        if (!reader.nextName.isEmpty() || input.read() >= 0) {
          throw new EOFException();
        }
        return result;
      }
    } catch (EOFException | ZstdIOException | UTFDataFormatException e) {
      throw new SynclineException(
          Text.format(
              "%s is truncated or corrupt; copy it again or use another %s", file, kind.getLabel()),
          e);
    } catch (IOException e) {
      throw FileFailures.describeFailure("extract", file, e);
    }
  }

  /** Returns the name of the next entry; empty at the end. */
  String getNextName() {
    return nextName;
  }

  boolean isAtEntry(String name) {
    return nextName.equals(name);
  }

  byte[] readBytes(String name) throws IOException {
    long byteCount = startEntry(name, MAX_IN_MEMORY_ENTRY_BYTES);
    byte[] content = input.readNBytes((int) byteCount);
    nextName = input.readUTF();
    return content;
  }

  /** Writes an entry to {@code target}, durably. */
  void extractFile(String name, Path target, TransferProgress progress) throws IOException {
    long byteCount = startEntry(name, Long.MAX_VALUE);
    DatabaseFiles.deleteJournals(target);
    DurableFiles.createPrivateDirectory(DurableFiles.getParentDirectory(target));
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, byteCount)];
    try (FileOutputStream output = new FileOutputStream(target.toFile())) {
      for (long doneByteCount = 0; doneByteCount < byteCount; ) {
        int length = (int) Math.min(buffer.length, byteCount - doneByteCount);
        input.readFully(buffer, 0, length);
        output.write(buffer, 0, length);
        doneByteCount += length;
        progress.reportProgress(doneByteCount, byteCount);
      }
      output.getFD().sync();
    }
    nextName = input.readUTF();
  }

  private long startEntry(String name, long maxByteCount) throws IOException {
    long byteCount = isAtEntry(name) ? input.readLong() : -1;
    if (byteCount < 0 || byteCount > maxByteCount) {
      throw new EOFException("no valid entry " + name);
    }
    return byteCount;
  }

  private static void checkHeader(Path file, ArchiveKind kind, InputStream stream)
      throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = stream.read();
        next >= 0 && next != '\n' && line.length() < MAX_HEADER_BYTES;
        next = stream.read()) {
      line.append((char) next);
    }
    if (!line.toString().matches(kind.getMagic() + "[0-9]{1,9}")) {
      throw new SynclineException(file + " is not a Syncline " + kind.getLabel() + " file");
    }
    int version = Integer.parseInt(line.substring(kind.getMagic().length()));
    if (version < 1 || version > kind.getFormatVersion()) {
      FileFailures.checkFormatVersion(file, version, kind.getFormatVersion());
    }
  }
}
