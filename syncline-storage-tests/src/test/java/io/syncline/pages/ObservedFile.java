package io.syncline.pages;

import io.syncline.pages.file.PositionalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Tells an observer of each operation before it runs, so that the observer can make it fail. */
record ObservedFile(Path path, PositionalFile file, Observer observer) implements PositionalFile {
  enum Step {
    READ,
    WRITE_WAL,
    WRITE_INDEX,
    /** Between the two halves of a write. */
    CONTINUE_WRITE,
    SYNC,
    /** After a sync. */
    FINISH_SYNC
  }

  interface Observer {
    void observeStep(Step step, long position) throws IOException;
  }

  @Override
  public boolean readBytes(long position, byte[] target) throws IOException {
    observer.observeStep(Step.READ, position);
    return file.readBytes(position, target);
  }

  @Override
  public void writeBytes(long position, ByteBuffer source) throws IOException {
    observer.observeStep(
        path.toString().endsWith("-wal") ? Step.WRITE_WAL : Step.WRITE_INDEX, position);
    int halfSize = source.remaining() / 2;
    file.writeBytes(position, source.slice(0, halfSize));
    observer.observeStep(Step.CONTINUE_WRITE, position);
    file.writeBytes(position + halfSize, source.position(halfSize));
  }

  @Override
  public long getSize() throws IOException {
    return file.getSize();
  }

  @Override
  public void syncFile() throws IOException {
    observer.observeStep(Step.SYNC, 0);
    file.syncFile();
    observer.observeStep(Step.FINISH_SYNC, 0);
  }

  @Override
  public void releaseFile() throws IOException {
    file.releaseFile();
  }
}
