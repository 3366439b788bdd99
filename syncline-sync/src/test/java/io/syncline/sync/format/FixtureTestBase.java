package io.syncline.sync.format;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each test on a copy of every release's fixtures, and of those that the present code writes.
 * The property {@code syncline.newFixtures} names a release whose fixtures are written first.
 */
@ParameterizedClass
@MethodSource("listFixtureDirectories")
abstract class FixtureTestBase {
  private static final Path RELEASES_DIRECTORY = Path.of("src", "test", "fixtures");
  private static Path generatedDirectory;

  @Parameter Path fixtureDirectory;
  @TempDir Path root;
  FixtureFleet fleet;

  static List<Path> listFixtureDirectories() throws IOException {
    if (generatedDirectory == null) {
      Path scratchDirectory = Files.createTempDirectory(Path.of("target"), "fixtures");
      String release = System.getProperty("syncline.newFixtures");
      Path directory =
          release == null
              ? scratchDirectory.resolve("unreleased")
              : RELEASES_DIRECTORY.resolve(release);
      FixtureGenerator.generateFixtures(directory, scratchDirectory);
      generatedDirectory = directory;
    }
    try (Stream<Path> releases = Files.list(RELEASES_DIRECTORY)) {
      return Stream.concat(
              releases.filter(Files::isDirectory).sorted(), Stream.of(generatedDirectory))
          .distinct()
          .toList();
    }
  }

  @BeforeEach
  void copyFixtures() throws IOException {
    try (Stream<Path> paths = Files.walk(fixtureDirectory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = root.resolve(fixtureDirectory.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
    fleet = new FixtureFleet(root, FixtureFleet.RESTART_TIME);
  }

  @AfterEach
  void stopFleet() throws IOException {
    fleet.close();
  }

  /** Returns each job as {@code id=state}, with the state as a SQL literal. */
  List<String> readJobs(String siteName) {
    return fleet.queryStrings(siteName, "SELECT id || '=' || quote(state) FROM job ORDER BY id");
  }
}
