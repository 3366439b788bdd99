package io.syncline.pages.file;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The database, its WAL or its wal-index. Thread-safe. */
public interface PositionalFile {
  /** Reads until {@code target} is full, and returns false if the file ends before that. */
  boolean readBytes(long position, byte[] target) throws IOException;

  /** Writes all remaining bytes of {@code source}. */
  void writeBytes(long position, ByteBuffer source) throws IOException;

  long getSize() throws IOException;

  void syncFile() throws IOException;

  /** Ends this user's access, without releasing any lock of the process. */
  void releaseFile() throws IOException;
}
