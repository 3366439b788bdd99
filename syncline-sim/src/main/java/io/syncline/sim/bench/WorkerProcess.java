package io.syncline.sim.bench;

import io.syncline.cli.Main;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** A child process that runs a {@link NodeWorker}. It exits when its standard input closes. */
final class WorkerProcess implements AutoCloseable {
  /** The limit in the launcher's options, whose initial heap can exceed a lower one. */
  private static final int DEFAULT_HEAP_MEGABYTES = 512;

  private final Process process;
  private final BufferedReader responses;
  private final PrintWriter requests;

  /** Uses the JVM options of the launcher's {@code optionsProfile}, and the given heap limit. */
  WorkerProcess(String optionsProfile, int heapMegabytes) throws IOException {
    this(
        createProcessBuilder(
            optionsProfile,
            heapMegabytes == DEFAULT_HEAP_MEGABYTES
                ? List.of("-Xmx" + heapMegabytes + "m")
                : List.of("-Xms" + heapMegabytes + "m", "-Xmx" + heapMegabytes + "m")));
  }

  private WorkerProcess(ProcessBuilder builder) throws IOException {
    process = restrictCores(builder).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    responses = process.inputReader(StandardCharsets.UTF_8);
    requests = new PrintWriter(process.outputWriter(StandardCharsets.UTF_8), true);
  }

  /** Uses the JVM's own heap limit, collector and compilers, which the bench profile keeps. */
  static WorkerProcess startWithDefaultOptions() throws IOException {
    return new WorkerProcess(createProcessBuilder("bench", List.of()));
  }

  private static ProcessBuilder createProcessBuilder(String optionsProfile, List<String> options) {
    List<String> jvmOptions = new ArrayList<>(options);
    jvmOptions.addAll(listExtraOptions(optionsProfile));
    return SynclineLauncher.createJavaProcessBuilder(
        optionsProfile, jvmOptions, Main.class.getName(), List.of("bench", "worker"));
  }

  /**
   * Restricts a site's process to the CPU list in the property {@code syncline.bench.cores}, if it
   * is set.
   */
  static ProcessBuilder restrictCores(ProcessBuilder builder) {
    String cpuList = System.getProperty("syncline.bench.cores");
    if (cpuList != null) {
      builder.command().addAll(0, List.of("taskset", "-c", cpuList));
    }
    return builder;
  }

  /** Returns the JVM options in the property {@code syncline.bench.PROFILE.options}. */
  static List<String> listExtraOptions(String optionsProfile) {
    String options = System.getProperty("syncline.bench." + optionsProfile + ".options", "");
    return Pattern.compile("\\s+").splitAsStream(options).filter(word -> !word.isEmpty()).toList();
  }

  <T> T sendRequest(NodeWorker.Request request, Class<T> responseType) throws IOException {
    sendLine(Json.format(request));
    return readResponse(responseType);
  }

  ProcessHandle getHandle() {
    return process.toHandle();
  }

  void sendLine(String line) {
    requests.println(line);
  }

  <T> T readResponse(Class<T> responseType) throws IOException {
    String line = responses.readLine();
    if (line == null) {
      throw new SynclineException(
          "a benchmark process exited with code "
              + process.onExit().join().exitValue()
              + "; its error is above");
    }
    return Json.parse(line, responseType);
  }

  @Override
  public void close() {
    requests.close();
    process.onExit().join();
  }
}
