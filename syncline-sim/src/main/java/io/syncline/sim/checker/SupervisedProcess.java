package io.syncline.sim.checker;

import io.syncline.core.Text;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code serve} or {@code sync --watch} process, which must never exit by itself. */
final class SupervisedProcess {
  private final RecordedSite site;
  private final List<Object> arguments;
  private @Nullable Process process;

  SupervisedProcess(RecordedSite site, Object... arguments) {
    this.site = site;
    this.arguments = List.of(arguments);
  }

  Process ensureRunning() throws IOException {
    if (process != null && !process.isAlive()) {
      site.recordFailure(
          Text.format(
              "%s exited by itself with exit code %d", arguments.get(0), process.exitValue()));
      process = null;
    }
    if (process == null) {
      process = site.runner().startCommand(Duration.ZERO, arguments.toArray());
    }
    return process;
  }

  void killProcess() {
    if (process != null) {
      CommandRunner.killProcess(process);
      process = null;
    }
  }
}
