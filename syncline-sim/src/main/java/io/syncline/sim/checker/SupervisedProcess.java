package io.syncline.sim.checker;

import io.syncline.core.util.Text;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code serve} or {@code sync --watch} process, which must never exit by itself, unless its site
 * is revoked.
 */
final class SupervisedProcess {
  private final RecordedSite site;
  private final List<Object> arguments;
  private final boolean isRevokedSite;
  private @Nullable Process process;
  private long initialRevocationCount;

  SupervisedProcess(RecordedSite site, boolean isRevokedSite, Object... arguments) {
    this.isRevokedSite = isRevokedSite;
    this.site = site;
    this.arguments = List.of(arguments);
  }

  Process ensureRunning() throws IOException {
    if (process != null && !process.isAlive() && !hasReportedRevocation(process)) {
      site.recordFailure(
          Text.format(
              "%s exited by itself with exit code %d", arguments.get(0), process.exitValue()));
      process = null;
    }
    if (process == null) {
      initialRevocationCount = countRevocationErrors();
      process = site.runner().startCommand(Duration.ZERO, arguments.toArray());
    }
    return process;
  }

  private boolean hasReportedRevocation(Process exitedProcess) throws IOException {
    return exitedProcess.exitValue() == HistoryVerifier.EXIT_FAILED
        && countRevocationErrors() > initialRevocationCount;
  }

  private long countRevocationErrors() throws IOException {
    return isRevokedSite
        ? site.runner().countOutputLines("has been revoked, and syncs no more")
        : 0;
  }

  void killProcess() {
    if (process != null) {
      CommandRunner.killProcess(process);
      process = null;
    }
  }
}
