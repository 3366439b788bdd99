package io.syncline.sim.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.Frames;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.FrameObserver;
import io.syncline.storage.log.Entry;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.Message;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Searches the frames and files of devices for the names of regions that they have never had. */
final class DisclosureDetector implements FrameObserver {
  private static final String ZSTD_MAGIC =
      new String(HexFormat.of().parseHex("28b52ffd"), ISO_8859_1);

  private final Map<String, Set<String>> forbiddenRegionsByDevice = new HashMap<>();
  private final Set<String> disclosures = new TreeSet<>();

  void addDevice(String deviceName, List<String> forbiddenRegions) {
    forbiddenRegionsByDevice.put(deviceName, new TreeSet<>(forbiddenRegions));
  }

  void permitRegions(String deviceName, Subscription subscription) {
    getForbiddenRegions(deviceName)
        .removeIf(region -> subscription.contains(Partitions.computeId(region)));
  }

  Set<String> getDisclosures() {
    return disclosures;
  }

  @Override
  public void observeFrame(String sourceHost, String destinationHost, byte[] frame) {
    for (String region : getForbiddenRegions(destinationHost)) {
      if (containsText(frame, region) || hasBatch(frame, Partitions.computeId(region))) {
        disclosures.add(
            Text.format(
                "%s got %s in a frame of kind %s", destinationHost, region, Frames.getKind(frame)));
      }
    }
  }

  /**
   * It searches an image, because closing a file of the site would release the locks of this
   * process.
   */
  void searchFiles(SimulatedSite device) {
    Path image = device.getDirectory().resolveSibling("searched");
    device.writeImage(image);
    try (Stream<Path> files = Files.walk(image)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        for (String region : getForbiddenRegions(device.getName())) {
          if (containsText(Files.readAllBytes(file), region)) {
            disclosures.add(Text.format("%s has %s in %s", device, region, image.relativize(file)));
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    DurableFiles.deleteRecursively(image);
  }

  private Set<String> getForbiddenRegions(String hostName) {
    return forbiddenRegionsByDevice.getOrDefault(hostName, Set.of());
  }

  private static boolean hasBatch(byte[] frame, int partitionId) {
    try {
      return Frames.getKind(frame) == Message.BodyCase.RANGE
          && RangeCodec.decodeEntries(Message.parseFrom(frame).getRange().getEntries()).stream()
              .map(Entry::findBatchHeader)
              .anyMatch(header -> header != null && header.getPartitionId() == partitionId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Also searches each zstd frame within {@code bytes}. */
  private static boolean containsText(byte[] bytes, String text) {
    String content = new String(bytes, ISO_8859_1);
    for (int offset = content.indexOf(ZSTD_MAGIC);
        offset >= 0;
        offset = content.indexOf(ZSTD_MAGIC, offset + 1)) {
      if (containsText(decompressPrefix(bytes, offset), text)) {
        return true;
      }
    }
    return content.contains(text);
  }

  private static byte[] decompressPrefix(byte[] bytes, int offset) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (InputStream input =
        new ZstdInputStream(new ByteArrayInputStream(bytes, offset, bytes.length - offset))) {
      input.transferTo(output);
    } catch (IOException expected) {
      // Other data follows the zstd frame.
    }
    return output.toByteArray();
  }
}
