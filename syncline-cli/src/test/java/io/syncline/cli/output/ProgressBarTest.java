package io.syncline.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.process.ProcessContext;
import io.syncline.core.time.Clock;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
  private final AtomicLong monotonicNanos = new AtomicLong();
  private final StringWriter standardError = new StringWriter();

  @Test
  void printsPlainLinesWithRateAndRemainingTime() {
    reportDownload(false);
    assertThat(standardError.toString().lines())
        .containsExactly("download 4.0 MB of 10.0 MB, 2.0 MB/s, 3.0 s left");
  }

  @Test
  void redrawsAndErasesOneLineOnTerminal() {
    reportDownload(true);
    assertThat(standardError.toString())
        .startsWith("\rdownload [######----------] 4.0 MB of 10.0 MB")
        .endsWith(" \r")
        .doesNotContain("\n");
  }

  private void reportDownload(boolean isTerminal) {
    Clock clock =
        new Clock() {
          @Override
          public long getEpochMillis() {
            return 0;
          }

          @Override
          public long getMonotonicNanos() {
            return monotonicNanos.get();
          }
        };
    PrintWriter writer = new PrintWriter(standardError);
    ProcessContext context =
        new ProcessContext(clock, InputStream.nullInputStream(), writer, writer, isTerminal);
    try (ProgressBar bar = new ProgressBar(context)) {
      monotonicNanos.addAndGet(Duration.ofSeconds(5).toNanos());
      bar.updateProgress("download", ProgressBar.Unit.BYTES, 0, 10_000_000);
      monotonicNanos.addAndGet(Duration.ofSeconds(2).toNanos());
      bar.updateProgress("download", ProgressBar.Unit.BYTES, 4_000_000, 10_000_000);
      bar.updateProgress("download", ProgressBar.Unit.BYTES, 4_000_001, 10_000_000);
    }
  }
}
