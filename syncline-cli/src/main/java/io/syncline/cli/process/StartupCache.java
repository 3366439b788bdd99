package io.syncline.cli.process;

import io.netty.util.internal.PlatformDependent;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
    // A static archive, because a dynamic one omits picocli's Java 5 class files.
    Path classList = directory.resolve("classes.txt");
    String archiveOption = "-XX:SharedArchiveFile=" + archive;
    if (runTraining(options, "-XX:DumpLoadedClassList=" + classList)
        && runTraining(
            options, "-Xshare:dump", "-XX:SharedClassListFile=" + classList, archiveOption)) {
      options.add(archiveOption);
    }
    Path temporaryFile = directory.resolve("jvm.options.tmp");
    Files.write(temporaryFile, options.stream().map(StartupCache::quoteOption).toList());
    DurableFiles.publishFile(temporaryFile, directory.resolve("jvm.options"));
  }

  private static boolean runTraining(List<String> options, String... sharingOptions)
      throws IOException, InterruptedException {
    List<String> allOptions = Stream.concat(options.stream(), Stream.of(sharingOptions)).toList();
    String mainClass = StartupTraining.class.getName();
    ProcessBuilder builder =
        SynclineLauncher.createJavaProcessBuilder("device", allOptions, mainClass, List.of());
    return builder.inheritIO().start().waitFor() == 0;
  }

  /**
   * Without this, every start copies the library to a temporary file, which a kill leaves behind.
   */
  private static List<String> extractNativeLibraries(Path directory) throws IOException {
    String sqliteName = LibraryLoaderUtil.getNativeLibName();
    extractResource(LibraryLoaderUtil.getNativeLibResourcePath(), sqliteName, directory);
    String platform = PlatformDependent.normalizedOs() + "_" + PlatformDependent.normalizedArch();
    extractResource(
        "/META-INF/native", System.mapLibraryName("netty_tcnative_" + platform), directory);
    return List.of(
        "-Dorg.sqlite.lib.path=" + directory,
        "-Dorg.sqlite.lib.name=" + sqliteName,
        "-Djava.library.path=" + directory);
  }

  /** A library that is missing for this platform is left to its own loader. */
  private static void extractResource(String resourcePath, String name, Path directory)
      throws IOException {
    try (InputStream library = StartupCache.class.getResourceAsStream(resourcePath + "/" + name)) {
      if (library != null) {
        Files.copy(library, directory.resolve(name));
      }
    }
  }

  private static String quoteOption(String option) {
    return '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
