package io.syncline.cli.process;

import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.sqlite.util.LibraryLoaderUtil;

/**
 * Fills the installation's {@code cache} directory, which the launcher scripts use once {@code
 * jvm.options} exists. It holds the extracted native libraries and a class-data sharing archive of
 * what {@link StartupTraining} loads. The JVM ignores an archive of another JVM or class path.
 */
public final class StartupCache {
  private StartupCache() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = SynclineLauncher.findHomeDirectory().orElseThrow().resolve("cache");
    List<String> options = new ArrayList<>(extractNativeLibraries(directory));
    Path archive = directory.resolve("classes.jsa");
    List<String> trainingOptions = new ArrayList<>(options);
    trainingOptions.add("-XX:ArchiveClassesAtExit=" + archive);
    Process training =
        SynclineLauncher.createJavaProcessBuilder(
                "device", trainingOptions, StartupTraining.class.getName(), List.of())
            .inheritIO()
            .start();
    if (training.waitFor() == 0) {
      options.add("-XX:SharedArchiveFile=" + archive);
    }
    Path temporaryFile = directory.resolve("jvm.options.tmp");
    Files.write(temporaryFile, options.stream().map(StartupCache::quoteOption).toList());
    DurableFiles.publishFile(temporaryFile, directory.resolve("jvm.options"));
  }

  /**
   * Without this, every start copies the library to a temporary file, which a kill leaves behind.
   */
  private static List<String> extractNativeLibraries(Path directory) throws IOException {
    String name = LibraryLoaderUtil.getNativeLibName();
    String resourceName = LibraryLoaderUtil.getNativeLibResourcePath() + "/" + name;
    try (InputStream library = StartupCache.class.getResourceAsStream(resourceName)) {
      if (library == null) {
        return List.of();
      }
      Files.copy(library, directory.resolve(name));
    }
    return List.of("-Dorg.sqlite.lib.path=" + directory, "-Dorg.sqlite.lib.name=" + name);
  }

  private static String quoteOption(String option) {
    return '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
