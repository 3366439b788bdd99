package io.syncline.cli.output;

import io.syncline.cli.process.ProcessContext;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.LongFunction;

/**
 * Shows progress with rate and remaining time on standard error: one redrawn line on a terminal,
 * plain lines otherwise. Work that ends within the first interval prints nothing. Thread-safe.
 */
public final class ProgressBar implements AutoCloseable {
  private static final Duration TERMINAL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PLAIN_INTERVAL = Duration.ofSeconds(1);
  private static final int BAR_WIDTH = 16;

  /** What the amounts of a phase count. */
  public enum Unit {
    BYTES,
    EDITS,
    STEPS
  }

  private final ProcessContext context;
  private String phase = "";
  private long phaseStartNanos;
  private long phaseStartAmount;
  private long lastOutputNanos;
  private int drawnLength;

  public ProgressBar(ProcessContext context) {
    this.context = context;
  }

  /** Records that {@code doneAmount} of {@code totalAmount} is complete in {@code phase}. */
  public synchronized void updateProgress(
      String phase, Unit unit, long doneAmount, long totalAmount) {
    long nowNanos = context.clock().getMonotonicNanos();
    if (this.phase.isEmpty()) {
      lastOutputNanos = nowNanos;
    }
    if (!phase.equals(this.phase)) {
      this.phase = phase;
      phaseStartNanos = nowNanos;
      phaseStartAmount = doneAmount;
    }
    Duration interval = context.isTerminal() ? TERMINAL_INTERVAL : PLAIN_INTERVAL;
    if (nowNanos - lastOutputNanos >= interval.toNanos()) {
      lastOutputNanos = nowNanos;
      printLine(formatLine(unit, doneAmount, Math.max(doneAmount, totalAmount), nowNanos));
    }
  }

  /** Records the progress of a snapshot transfer. */
  public void updateSnapshotProgress(long doneByteCount, long totalByteCount) {
    updateProgress("snapshot", Unit.BYTES, doneByteCount, totalByteCount);
  }

  /** Erases the bar. A later update draws it again. */
  @Override
  public synchronized void close() {
    if (drawnLength > 0) {
      context.standardError().print("\r" + " ".repeat(drawnLength) + "\r");
      context.standardError().flush();
      drawnLength = 0;
    }
  }

  private String formatLine(Unit unit, long doneAmount, long totalAmount, long nowNanos) {
    LongFunction<String> formatter =
        unit == Unit.BYTES ? TextFormat::formatBytes : TextFormat::formatCount;
    double fraction = totalAmount == 0 ? 0 : (double) doneAmount / totalAmount;
    StringBuilder line = new StringBuilder(phase).append(' ');
    if (context.isTerminal()) {
      int filledWidth = (int) (fraction * BAR_WIDTH);
      line.append("[" + "#".repeat(filledWidth) + "-".repeat(BAR_WIDTH - filledWidth) + "] ");
    }
    line.append(formatter.apply(doneAmount)).append(" of ").append(formatter.apply(totalAmount));
    if (doneAmount > phaseStartAmount && nowNanos > phaseStartNanos) {
      double rate = (doneAmount - phaseStartAmount) * 1e9 / (nowNanos - phaseStartNanos);
      if (unit != Unit.STEPS) {
        line.append(", ").append(formatter.apply((long) rate));
        line.append(unit == Unit.EDITS ? " edits/s" : "/s");
      }
      Duration remaining = Duration.ofMillis((long) ((totalAmount - doneAmount) * 1000 / rate));
      line.append(", ").append(TextFormat.formatDuration(remaining)).append(" left");
    }
    return line.toString();
  }

  private void printLine(String line) {
    PrintWriter output = context.standardError();
    if (context.isTerminal()) {
      output.print("\r" + line + " ".repeat(Math.max(0, drawnLength - line.length())));
      drawnLength = line.length();
    } else {
      output.println(line);
    }
    output.flush();
  }
}
