package io.syncline.sim.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A benchmark on one machine. It fails if any contents are wrong. picocli sets the fields. */
abstract class BenchmarkCommand implements Callable<Integer> {
  @Spec CommandSpec specification;
  @Mixin WorkloadOptions options;

  abstract void runBenchmark() throws Exception;

  @Override
  public final Integer call() throws Exception {
    options.checkValues();
    try {
      runBenchmark();
      return 0;
    } finally {
      options.close();
    }
  }

  final void printLine(ResultLine line) {
    line.print(specification.commandLine().getOut());
  }
}
