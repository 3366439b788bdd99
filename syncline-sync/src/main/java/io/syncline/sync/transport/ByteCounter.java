package io.syncline.sync.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/** Counts a socket's encrypted bytes in both directions. */
final class ByteCounter extends ChannelDuplexHandler {
  private long sentByteCount;
  private long receivedByteCount;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    receivedByteCount += ((ByteBuf) message).readableBytes();
    super.channelRead(context, message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    sentByteCount += ((ByteBuf) message).readableBytes();
    super.write(context, message, promise);
  }

  long getSentByteCount() {
    return sentByteCount;
  }

  long getReceivedByteCount() {
    return receivedByteCount;
  }
}
