package io.syncline.sync.snapshot;

import io.syncline.core.time.Clock;

/**
 * Decides whether a download asks for compressed chunks. On a very fast link the cores limit the
 * transfer, so it tries uncompressed chunks once, and keeps them while they arrive faster.
 */
final class CompressionChoice {
  private static final int SAMPLE_CHUNK_COUNT = 64;
  private static final double MIN_TRIAL_WIRE_BYTES_PER_SECOND = 40e6;

  /** Twice a gigabit link, because the first sample includes the start of the JIT compiler. */
  private static final double MIN_UNCOMPRESSED_BYTES_PER_SECOND = 250e6;

  private enum State {
    SAMPLING,
    UNCOMPRESSED,
    COMPRESSED
  }

  private final Clock clock;
  private State state = State.SAMPLING;
  private double requiredBytesPerSecond;
  private long sampleStartNanos;
  private long sampleWireByteCount;

  /** A sample starts with the arrival of the chunk that precedes its first. */
  private int sampleChunkCount = -1;

  CompressionChoice(Clock clock) {
    this.clock = clock;
  }

  boolean isCompressionUsed() {
    return state != State.UNCOMPRESSED;
  }

  void recordChunk(boolean isCompressed, int wireByteCount) {
    if (state == State.COMPRESSED || isCompressed != isCompressionUsed()) {
      return;
    }
    if (++sampleChunkCount == 0) {
      sampleStartNanos = clock.getMonotonicNanos();
      sampleWireByteCount = 0;
      return;
    }
    sampleWireByteCount += wireByteCount;
    if (sampleChunkCount == SAMPLE_CHUNK_COUNT) {
      sampleChunkCount = -1;
      evaluateSample((clock.getMonotonicNanos() - sampleStartNanos) / 1e9);
    }
  }

  private void evaluateSample(double seconds) {
    double bytesPerSecond = SAMPLE_CHUNK_COUNT * (double) ChunkedFile.CHUNK_BYTES / seconds;
    boolean isFastLink;
    if (state == State.SAMPLING) {
      requiredBytesPerSecond = Math.max(bytesPerSecond, MIN_UNCOMPRESSED_BYTES_PER_SECOND);
      isFastLink = sampleWireByteCount / seconds >= MIN_TRIAL_WIRE_BYTES_PER_SECOND;
    } else {
      isFastLink = bytesPerSecond >= requiredBytesPerSecond;
    }
    state = isFastLink ? State.UNCOMPRESSED : State.COMPRESSED;
  }
}
