package io.syncline.cli.output;

import java.util.function.Consumer;

/** A list of reports that is read while it is printed, so that it need not fit in the heap. */
@FunctionalInterface
public interface ReportSource {
  void forEachReport(Consumer<Report> consumer);
}
