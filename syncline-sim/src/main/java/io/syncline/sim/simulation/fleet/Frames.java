package io.syncline.sim.simulation.fleet;

import io.syncline.sync.protocol.wire.Message.BodyCase;
import java.util.Objects;

/** Classifies a frame without parsing it. */
public final class Frames {
  private static final int WIRE_TYPE_BITS = 3;

  private Frames() {}

  /** Reads the tag of the message's only field. A control frame gives {@code BODY_NOT_SET}. */
  public static BodyCase getKind(byte[] frame) {
    return Objects.requireNonNullElse(
        BodyCase.forNumber((frame[0] & 0x7F) >> WIRE_TYPE_BITS), BodyCase.BODY_NOT_SET);
  }
}
