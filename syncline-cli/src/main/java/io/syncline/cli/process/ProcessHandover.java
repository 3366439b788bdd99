package io.syncline.cli.process;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.Memory;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Pointer;
import io.syncline.core.SynclineException;
import io.syncline.pages.file.WalInspector;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/**
 * Replaces the JVM of a watcher's first merge, which has only the quick compiler, with one that has
 * the optimizing compiler too. A running JVM cannot enable it. The process id and the standard
 * streams stay. See journal/first-merge-compiler.md.
 */
public final class ProcessHandover {
  /** Set by {@code conf/first-merge.options}. */
  private static final String PROPERTY = "syncline.handsOver";

  /** Makes the launcher omit that file. */
  private static final String VARIABLE = "SYNCLINE_HANDED_OVER";

  private static final int MAX_PENDING_FRAME_COUNT = 16_384;
  private static final long POLL_MILLIS = 100;
  private static final int MAX_POLL_COUNT = 600;

  /** SIGHUP, SIGINT and SIGTERM. */
  private static final List<Integer> STOP_SIGNALS = List.of(1, 2, 15);

  /** Lets the JVM start the shutdown for a signal that its handler has queued already. */
  private static final long SIGNAL_DISPATCH_MILLIS = 100;

  /** Exceeds {@code struct sigaction}, which starts with the handler, on Linux and macOS. */
  private static final int SIGACTION_BYTES = 256;

  private static final long SIG_DFL = 0;
  private static final long SIG_IGN = 1;
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;
  private static final int FIRST_PRIVATE_DESCRIPTOR = 3;

  /** JNA's call flags hold the number of fixed arguments of a variadic function from this bit. */
  private static final int FIXED_ARGUMENT_COUNT_SHIFT = 7;

  private ProcessHandover() {}

  /** Returns whether the launcher expects this JVM to call {@link #replaceProcess}. */
  public static boolean isDue() {
    return Boolean.getBoolean(PROPERTY);
  }

  /**
   * Waits up to a minute for the background checkpoint of a merge. Closing the node would wait for
   * it too, but without pushing the application's edits.
   */
  public static void awaitCheckpoint(Path databaseFile, ShutdownSignal shutdown)
      throws InterruptedException {
    try (WalInspector inspector = new WalInspector(databaseFile)) {
      for (int pollCount = 0;
          pollCount < MAX_POLL_COUNT
              && !shutdown.isRequested()
              && inspector.readPosition().getPendingFrameCount() > MAX_PENDING_FRAME_COUNT;
          pollCount++) {
        Thread.sleep(POLL_MILLIS);
      }
    } catch (SynclineException e) {
      LoggerFactory.getLogger(ProcessHandover.class).debug("cannot read the WAL", e);
    }
  }

  /**
   * Runs the launcher with {@code arguments} in this process. Returns only if that fails, or if
   * {@code shutdown} is requested. Call it when no node is running, because a stop signal then ends
   * the process at once.
   */
  public static void replaceProcess(List<String> arguments, ShutdownSignal shutdown)
      throws InterruptedException {
    String launcher =
        SynclineLauncher.findHomeDirectory().orElseThrow().resolve("bin/syncline").toString();
    List<String> command = new ArrayList<>(List.of("sh", launcher));
    command.addAll(arguments);
    List<Runnable> restorers = new ArrayList<>();
    try {
      STOP_SIGNALS.forEach(signal -> restorers.add(removeHandler(signal)));
      getFunction("setenv", 0).invokeInt(new Object[] {VARIABLE, "1", 1});
      Thread.sleep(SIGNAL_DISPATCH_MILLIS);
      markDescriptorsCloseOnExec();
      if (!shutdown.isRequested()) {
        getFunction("execv", Function.THROW_LAST_ERROR)
            .invokeInt(new Object[] {"/bin/sh", command.toArray(String[]::new)});
      }
    } catch (LastErrorException | LinkageError e) {
      LoggerFactory.getLogger(ProcessHandover.class)
          .warn("cannot run {}, so large merges take longer: {}", launcher, e.toString());
    } finally {
      restorers.forEach(Runnable::run);
    }
  }

  /**
   * The JVM's handler only queues a signal, which {@code execv} would discard. Returns what
   * restores the handler.
   */
  private static Runnable removeHandler(int signal) {
    Function sigaction = getFunction("sigaction", 0);
    Memory action = new Memory(SIGACTION_BYTES);
    sigaction.invokeInt(new Object[] {signal, null, action});
    if (Pointer.nativeValue(action.getPointer(0)) != SIG_IGN) {
      getFunction("signal", 0).invokePointer(new Object[] {signal, SIG_DFL});
    }
    return () -> sigaction.invokeInt(new Object[] {signal, action, null});
  }

  /** The JVM opens files without O_CLOEXEC, so their locks would outlive it. */
  private static void markDescriptorsCloseOnExec() {
    Function fcntl = getFunction("fcntl", 2 << FIXED_ARGUMENT_COUNT_SHIFT);
    for (String name : Objects.requireNonNullElse(new File("/dev/fd").list(), new String[0])) {
      int descriptor = Integer.parseInt(name);
      if (descriptor >= FIRST_PRIVATE_DESCRIPTOR) {
        fcntl.invokeInt(new Object[] {descriptor, F_SETFD, FD_CLOEXEC});
      }
    }
  }

  private static Function getFunction(String name, int callFlags) {
    return NativeLibrary.getProcess().getFunction(name, callFlags);
  }
}
