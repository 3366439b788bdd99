package io.syncline.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Starts {@code syncline} child processes with the JVM options of the launcher scripts. */
public final class SynclineLauncher {
  /** Saves the CPU time of the optimizing compiler in a process that handles little data. */
  public static final List<String> SHORT_RUN_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  /** Names the startup cache's options file, if this process uses it. */
  public static final String CACHE_OPTIONS_PROPERTY = "syncline.cacheOptions";

  private static final String HOME_PROPERTY = "syncline.home";
  private static final String MAIN_CLASS = "io.syncline.cli.Main";

  private SynclineLauncher() {}

  /** Returns a builder for {@code syncline arguments}. {@code jvmOptions} override the defaults. */
  public static ProcessBuilder createProcessBuilder(
      List<String> jvmOptions, List<String> arguments) {
    String profile = !arguments.isEmpty() && arguments.get(0).equals("serve") ? "serve" : "device";
    return createJavaProcessBuilder(profile, jvmOptions, MAIN_CLASS, arguments);
  }

  /** Runs {@code syncline arguments} with empty standard input, and waits until it exits. */
  public static CommandResult runCommand(List<String> jvmOptions, List<String> arguments) {
    try {
      return awaitResult(createProcessBuilder(jvmOptions, arguments).start(), arguments);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static CommandResult awaitResult(Process process, List<String> arguments)
      throws IOException {
    process.getOutputStream().close();
    CompletableFuture<String> standardError =
        CompletableFuture.supplyAsync(
            () -> readText(process.getErrorStream()), task -> new Thread(task).start());
    String standardOutput = readText(process.getInputStream());
    int exitCode = process.onExit().join().exitValue();
    return new CommandResult(arguments, exitCode, standardOutput, standardError.join());
  }

  private static String readText(InputStream input) {
    try (input) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns a builder for {@code mainClass} with the options of {@code conf/PROFILE.options}. */
  public static ProcessBuilder createJavaProcessBuilder(
      String profile, List<String> jvmOptions, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    findHomeDirectory()
        .ifPresent(home -> command.addAll(listInstalledOptions(home, profile, arguments)));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("MALLOC_ARENA_MAX", profile.equals("device") ? "1" : "2");
    return builder;
  }

  /** Returns the installation directory, or empty if no launcher script started this process. */
  public static Optional<Path> findHomeDirectory() {
    return Optional.ofNullable(System.getProperty(HOME_PROPERTY)).map(Path::of);
  }

  private static List<String> listInstalledOptions(
      Path home, String profile, List<String> arguments) {
    List<String> names =
        new ArrayList<>(List.of("conf/common.options", "conf/" + profile + ".options"));
    if (arguments.indexOf("sync") == 0 && !arguments.contains("--watch")) {
      names.add("conf/one-shot.options");
    }
    Optional.ofNullable(System.getProperty(CACHE_OPTIONS_PROPERTY)).ifPresent(names::add);
    List<String> options = new ArrayList<>();
    for (String name : names) {
      if (Files.exists(home.resolve(name))) {
        options.add("@" + home.resolve(name));
      }
    }
    options.add("-D" + HOME_PROPERTY + "=" + home);
    return options;
  }
}
