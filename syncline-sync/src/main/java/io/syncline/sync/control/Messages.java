package io.syncline.sync.control;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.sync.control.ControlProto.ControlFrame;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes and parses control messages with unchecked errors. */
public final class Messages {
  /** Starts a control frame. No protobuf message starts with it, since field 0 is invalid. */
  private static final byte FRAME_MARKER = 0;

  private Messages() {}

  public static boolean isControlFrame(byte[] frame) {
    return frame[0] == FRAME_MARKER;
  }

  public static byte[] encodeFrame(ControlFrame message) {
    byte[] frame = new byte[1 + message.getSerializedSize()];
    frame[0] = FRAME_MARKER;
    try {
      message.writeTo(CodedOutputStream.newInstance(frame, 1, frame.length - 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame;
  }

  public static ControlFrame decodeFrame(byte[] frame) {
    return parseMessage(ControlFrame.parser(), frame, 1);
  }

  public static <T> T parseMessage(Parser<T> parser, byte[] encoded) {
    return parseMessage(parser, encoded, 0);
  }

  private static <T> T parseMessage(Parser<T> parser, byte[] encoded, int offset) {
    try {
      return parser.parseFrom(encoded, offset, encoded.length - offset);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException(
          "malformed control message of " + encoded.length + " bytes", e);
    }
  }
}
