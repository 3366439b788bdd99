package io.syncline.distribution;

import com.github.luben.zstd.util.ZstdVersion;
import io.netty.util.internal.PlatformDependent;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.sqlite.util.LibraryLoaderUtil;

/**
 * Fills the installation's {@code cache} directory, which the launcher scripts use while its files
 * have the recorded paths and sizes. It holds the extracted native libraries and a class-data
 * sharing archive of what {@link StartupTraining} loads. The JVM ignores an archive of another JVM
 * or class path.
 */
public final class StartupCache {
  private StartupCache() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path home = SynclineLauncher.findHomeDirectory().orElseThrow();
    Path directory = Files.createDirectory(home.resolve("cache/files"));
    List<String> options = extractNativeLibraries(directory);
    Path archive = directory.resolve("classes.jsa");
    // A static archive, because a dynamic one omits picocli's Java 5 class files.
    Path classList = directory.resolve("classes.txt");
    String archiveOption = "-XX:SharedArchiveFile=" + archive;
    if (runTraining(options, "-XX:DumpLoadedClassList=" + classList)
        && runTraining(
            options, "-Xshare:dump", "-XX:SharedClassListFile=" + classList, archiveOption)) {
      options.add(archiveOption);
    }
    Files.deleteIfExists(classList);
    Path optionsFile = directory.resolve("jvm.options");
    options.add("-D" + SynclineLauncher.CACHE_OPTIONS_PROPERTY + "=" + optionsFile);
    // The JVM's launcher reads an options file in the platform's encoding.
    Files.write(
        optionsFile,
        options.stream().map(StartupCache::quoteOption).toList(),
        Charset.forName(System.getProperty("native.encoding")));
    List<Path> files = DurableFiles.listDirectory(directory);
    for (Path file : files) {
      DurableFiles.publishFile(file, file);
    }
    if (PlatformDependent.isWindows()) {
      for (Path file : files) {
        Files.write(
            directory.resolveSibling(
                home.toString().replaceAll("[:\\\\]", "_") + "-" + Files.size(file)),
            new byte[0]);
      }
    }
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
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Dorg.sqlite.lib.path=" + directory,
                "-Dorg.sqlite.lib.name=" + sqliteName,
                "-Djava.library.path=" + directory));
    // The library has the prefix "lib" on Windows too.
    String zstdName =
        "libzstd-jni-" + ZstdVersion.VERSION + System.mapLibraryName("").replaceFirst("^lib", "");
    if (extractResource(getZstdResourcePath(), zstdName, directory)) {
      options.add("-DZstdNativePath=" + directory.resolve(zstdName));
    }
    return options;
  }

  private static String getZstdResourcePath() {
    String system =
        switch (PlatformDependent.normalizedOs()) {
          case "osx" -> "darwin";
          case "windows" -> "win";
          default -> PlatformDependent.normalizedOs();
        };
    return "/" + system + "/" + System.getProperty("os.arch");
  }

  /** Returns false if this platform has no such library, which is then left to its own loader. */
  private static boolean extractResource(String resourcePath, String name, Path directory)
      throws IOException {
    try (InputStream library = StartupCache.class.getResourceAsStream(resourcePath + "/" + name)) {
      if (library != null) {
        Files.copy(library, directory.resolve(name));
      }
      return library != null;
    }
  }

  private static String quoteOption(String option) {
    return '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
