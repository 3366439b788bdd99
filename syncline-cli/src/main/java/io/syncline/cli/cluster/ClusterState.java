package io.syncline.cli.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** The contents of {@code ROOT/cluster.json}: each node's latest process, in start order. */
record ClusterState(int formatVersion, List<ClusterNode> nodes) {
  static final String FILE_NAME = "cluster.json";
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** Returns no nodes if {@code root} has no state file. */
  static List<ClusterNode> readNodes(Path root) {
    Path file = root.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return List.of();
    }
    try {
      ClusterState state = MAPPER.readValue(file.toFile(), ClusterState.class);
      if (state.formatVersion != FORMAT_VERSION) {
        throw new SynclineException(
            Text.format(
                "%s has formatVersion=%d, expected %d; use the release that started the cluster",
                file, state.formatVersion, FORMAT_VERSION));
      }
      return state.nodes;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static void writeNodes(Path root, List<ClusterNode> nodes) {
    Path temporaryFile = root.resolve(FILE_NAME + ".tmp");
    try {
      MAPPER.writeValue(temporaryFile.toFile(), new ClusterState(FORMAT_VERSION, nodes));
      Files.move(temporaryFile, root.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
