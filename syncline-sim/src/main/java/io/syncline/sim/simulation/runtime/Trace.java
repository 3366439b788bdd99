package io.syncline.sim.simulation.runtime;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/** The steps of one run as text, and a hash of those steps and of every delivered frame. */
public final class Trace {
  private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final LongSupplier epochMillis;
  private final List<String> lines = new ArrayList<>();
  private long hash;

  Trace(LongSupplier epochMillis) {
    this.epochMillis = epochMillis;
  }

  public void recordStep(String description) {
    recordNote(description);
    updateHash(description.hashCode());
  }

  /** Adds a line that is not hashed, so it may name files, whose paths differ between runs. */
  public void recordNote(String description) {
    lines.add(Instant.ofEpochMilli(epochMillis.getAsLong()) + " " + description);
  }

  public List<String> getLines() {
    return Collections.unmodifiableList(lines);
  }

  public long getHash() {
    return hash;
  }

  void recordFrame(byte[] frame) {
    updateHash(Arrays.hashCode(frame));
  }

  private void updateHash(int value) {
    hash = (Long.rotateLeft(hash, 23) + epochMillis.getAsLong()) * HASH_MULTIPLIER + value;
  }
}
