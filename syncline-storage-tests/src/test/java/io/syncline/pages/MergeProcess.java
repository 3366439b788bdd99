package io.syncline.pages;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.pages.ObservedFile.Step;
import io.syncline.pages.file.PageCommit.Protocol;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;

/** A page writer in another process, which runs one merge and which closing kills with SIGKILL. */
final class MergeProcess extends PausingProcess {
  static final String COMMITTED = "committed";

  MergeProcess(Path file, LedgerMerge merge) throws IOException {
    super(MergeProcess.class, file, merge.getClass().getName());
  }

  /** Merges until the write or sync with {@code pauseStepIndex}, and returns the state reached. */
  String mergeGeneration(Protocol protocol, long generation, int pauseStepIndex)
      throws IOException {
    return exchangeLines(protocol + "\n" + generation + "\n" + pauseStepIndex + "\n");
  }

  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    Database.createInMemory().close();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Protocol protocol = Protocol.valueOf(input.readLine());
    long generation = Long.parseLong(input.readLine());
    int[] remainingStepCount = {Integer.parseInt(input.readLine())};
    ObservedFile.Observer observer =
        (step, position) -> {
          if (step != Step.READ && remainingStepCount[0]-- == 0) {
            System.out.println(PAUSED);
            input.readLine();
          }
        };
    try (PageWriter writer = Ledger.createWriter(Path.of(arguments[0]), protocol, observer)) {
      Class.forName(arguments[1])
          .asSubclass(LedgerMerge.class)
          .getDeclaredConstructor()
          .newInstance()
          .mergeGeneration(writer, Path.of(arguments[0]), generation, true);
      System.out.println(COMMITTED);
    } catch (PageWriteAbortedException e) {
      System.out.println(e.getMessage());
    }
  }
}
