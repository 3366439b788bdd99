package io.syncline.pages.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file on which SQLite holds no lock, so that closing the channel, as interrupts do, is safe. */
public final class ChannelFile implements PositionalFile {
  private final FileChannel channel;

  public ChannelFile(FileChannel channel) {
    this.channel = channel;
  }

  static ChannelFile openWal(Path file) throws IOException {
    return new ChannelFile(
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE));
  }

  @Override
  public boolean readBytes(long position, byte[] target) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(target);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void writeBytes(long position, ByteBuffer source) throws IOException {
    long nextPosition = position;
    while (source.hasRemaining()) {
      nextPosition += channel.write(source, nextPosition);
    }
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void syncFile() throws IOException {
    channel.force(false);
  }

  @Override
  public void releaseFile() throws IOException {
    channel.close();
  }
}
