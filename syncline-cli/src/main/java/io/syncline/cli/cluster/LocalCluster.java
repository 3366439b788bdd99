package io.syncline.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.cli.process.CommandResult;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fleet on the loopback interface, operated through the command line: the site {@code NAME} is in
 * {@code ROOT/NAME}, and each running node is a process that outlives this one. Thread-safe for
 * distinct site names.
 */
public final class LocalCluster {
  /** The name of the headquarters site. */
  public static final String HEADQUARTERS = "headquarters";

  private static final Pattern READY_LINE = Pattern.compile(" is listening on (\\S+)\\R");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path root;
  private final List<String> commonJvmOptions;
  private final Map<String, ClusterNode> nodes = new LinkedHashMap<>();

  /** Opens the cluster in {@code root}, which need not exist yet. */
  public LocalCluster(Path root) {
    this(root, List.of());
  }

  /** Opens the cluster in {@code root}, and starts every process with {@code commonJvmOptions}. */
  public LocalCluster(Path root, List<String> commonJvmOptions) {
    this.commonJvmOptions = commonJvmOptions;
    this.root = root.toAbsolutePath().normalize();
    ClusterState.readNodes(root).forEach(node -> nodes.put(node.name(), node));
  }

  public Path getDirectory(String name) {
    return root.resolve(name);
  }

  /** Returns every node that has ever been started. */
  public synchronized List<ClusterNode> listNodes() {
    return List.copyOf(nodes.values());
  }

  public synchronized Optional<ClusterNode> findNode(String name) {
    return Optional.ofNullable(nodes.get(name));
  }

  /** Returns the address of a depot that has been started. */
  public String getAddress(String name) {
    return findNode(name).map(ClusterNode::address).orElseThrow();
  }

  /** Runs {@code syncline COMMAND ROOT/NAME ARGUMENTS}, whatever its exit code. */
  public CommandResult tryCommand(
      List<String> jvmOptions, String command, String name, String... arguments) {
    List<String> allJvmOptions =
        Stream.concat(commonJvmOptions.stream(), jvmOptions.stream()).toList();
    return SynclineLauncher.runCommand(allJvmOptions, listArguments(command, name, arguments));
  }

  /** Runs {@code syncline COMMAND ROOT/NAME ARGUMENTS}, and fails unless it exits with 0. */
  public CommandResult runCommand(String command, String name, String... arguments) {
    return tryCommand(List.of(), command, name, arguments).checkExitCode(0);
  }

  /** Enrolls a site at headquarters and joins it from the running depot {@code depotName}. */
  public void createSite(String name, String role, String depotName) {
    Path credentialsFile = root.resolve(name + ".credentials");
    if (!Files.exists(credentialsFile)) {
      runCommand(
          "enroll",
          HEADQUARTERS,
          "--name=" + name,
          "--role=" + role,
          "--depot=" + getAddress(depotName),
          "--output=" + credentialsFile);
    }
    runCommand("join", name, "--credentials=" + credentialsFile);
  }

  /**
   * Starts {@code serve} unless it runs, on its previous port if any, and waits until it listens.
   */
  public void startDepot(String name) {
    startDepot(name, 0);
  }

  /** Like {@link #startDepot(String)}; a depot without a previous port gets {@code firstPort}. */
  public void startDepot(String name, int firstPort) {
    if (isRunning(name)) {
      return;
    }
    String address = findNode(name).map(ClusterNode::address).orElse("127.0.0.1:" + firstPort);
    NodeProcess process = startProcess(name, address, "serve", "--listen=" + address);
    Polling.waitUntil(
        START_TIMEOUT,
        () -> READY_LINE.matcher(readOutput(name)).find() || process.findHandle().isEmpty());
    String output = readOutput(name);
    String boundAddress =
        READY_LINE
            .matcher(output)
            .results()
            .map(match -> match.group(1))
            .findFirst()
            .orElseThrow(() -> new SynclineException(name + " did not start:\n" + output));
    saveNode(new ClusterNode(name, boundAddress, process));
  }

  /** Starts {@code sync --watch} unless it runs. */
  public void startDevice(String name) {
    if (!isRunning(name)) {
      startProcess(name, null, "sync", "--watch");
    }
  }

  /** Stops every node, and waits until the processes have ended. */
  public void stopNodes() {
    List<ClusterNode> stoppedNodes = listNodes();
    stoppedNodes.forEach(node -> node.process().requestStop());
    stoppedNodes.forEach(node -> node.process().awaitStop());
  }

  /** Returns what the latest process of {@code name} has printed. */
  public String readOutput(String name) {
    try {
      return new String(Files.readAllBytes(getOutputFile(name)), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private boolean isRunning(String name) {
    return findNode(name).flatMap(node -> node.process().findHandle()).isPresent();
  }

  private NodeProcess startProcess(
      String name, @Nullable String address, String command, String argument) {
    try {
      Process process =
          SynclineLauncher.createProcessBuilder(
                  commonJvmOptions, listArguments(command, name, argument))
              .redirectErrorStream(true)
              .redirectOutput(getOutputFile(name).toFile())
              .start();
      NodeProcess identity = NodeProcess.identifyProcess(process.toHandle());
      saveNode(new ClusterNode(name, address, identity));
      return identity;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private synchronized void saveNode(ClusterNode node) {
    nodes.put(node.name(), node);
    ClusterState.writeNodes(root, listNodes());
  }

  /** Returns the arguments {@code COMMAND ROOT/NAME ARGUMENTS}. */
  public List<String> listArguments(String command, String name, String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(command, getDirectory(name).toString()));
    allArguments.addAll(List.of(arguments));
    return allArguments;
  }

  private Path getOutputFile(String name) {
    return root.resolve(name + ".out");
  }
}
