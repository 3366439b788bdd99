package io.syncline.cli.process;

/** The process exit codes, which scripts depend on. */
public final class ExitCode {
  public static final int DONE = 0;
  public static final int FAILED = 1;
  public static final int USAGE = 2;
  public static final int CLOCK_SKEW = 3;
  public static final int NO_DEPOT_REACHABLE = 4;
  public static final int ISOLATED = 5;

  private ExitCode() {}
}
