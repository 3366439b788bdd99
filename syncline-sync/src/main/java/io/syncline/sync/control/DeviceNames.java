package io.syncline.sync.control;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.NameBlocks;
import io.syncline.sync.runtime.PeerText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The names of the devices, in compressed blocks. A device shows them as the authors of edits, and
 * gets them from depots instead of the certificates. Every method blocks on the store.
 */
public final class DeviceNames {
  static final int BLOCK_SIZE = 1024;

  private static final int MAX_BLOCK_BYTES = 128 * BLOCK_SIZE;
  private static final String STATE_PREFIX = "device_names_";
  private static final String DIGESTS_STATE_NAME = "device_name_digests";

  private final ControlStore store;

  /** On a depot: the last encoding of each block, which every watching device needs. */
  private final Map<Integer, EncodedBlock> encodedBlocks = new ConcurrentHashMap<>();

  private record EncodedBlock(long digest, ByteString names) {}

  DeviceNames(ControlStore store) {
    this.store = store;
  }

  /** Encodes the names in this depot's certificates. */
  public NameBlocks encodeBlocks(Map<Integer, Long> digestsByBlock) {
    NameBlocks.Builder blocks = NameBlocks.newBuilder().putAllDigests(digestsByBlock);
    digestsByBlock.forEach(
        (blockIndex, digest) -> {
          EncodedBlock block = encodedBlocks.get(blockIndex);
          if (block == null || block.digest() != digest) {
            int firstId = blockIndex * BLOCK_SIZE;
            block =
                new EncodedBlock(
                    digest,
                    encodeNames(
                        blockIndex,
                        store.callWithTable(
                            table -> table.readDeviceNames(firstId, firstId + BLOCK_SIZE - 1))));
            encodedBlocks.put(blockIndex, block);
          }
          blocks.putNames(blockIndex, block.names());
        });
    return blocks.build();
  }

  public void storeBlocks(NameBlocks blocks) {
    Map<Integer, String> namesById = new HashMap<>();
    blocks
        .getNamesMap()
        .forEach(
            (blockIndex, encoded) ->
                namesById.putAll(decodeNames(blockIndex, encoded.toByteArray())));
    storeNames(namesById, blocks.getDigestsMap());
  }

  /** Keeps the names that only an earlier depot had. A block without a digest is sent again. */
  void storeNames(Map<Integer, String> namesById, Map<Integer, Long> digestsByBlock) {
    store.callInTransaction(
        view -> {
          NameBlocks.Builder digests = NameBlocks.newBuilder().putAllDigests(readDigests());
          Map<Integer, Map<Integer, String>> blocks = new TreeMap<>();
          namesById.forEach(
              (siteId, name) ->
                  blocks.computeIfAbsent(siteId / BLOCK_SIZE, this::readBlock).put(siteId, name));
          blocks.forEach(
              (blockIndex, names) -> {
                store.writeLocalState(
                    STATE_PREFIX + blockIndex, encodeNames(blockIndex, names).toByteArray());
                digests.putDigests(blockIndex, digestsByBlock.getOrDefault(blockIndex, 0L));
              });
          store.writeLocalState(DIGESTS_STATE_NAME, digests.build().toByteArray());
          return true;
        });
  }

  public Map<Integer, Long> readDigests() {
    return Messages.parseMessage(NameBlocks.parser(), store.readLocalState(DIGESTS_STATE_NAME))
        .getDigestsMap();
  }

  Optional<String> findName(int siteId) {
    return Optional.ofNullable(readBlock(siteId / BLOCK_SIZE).get(siteId));
  }

  Stream<Integer> streamSiteIds(String name) {
    return readDigests().keySet().stream()
        .flatMap(blockIndex -> readBlock(blockIndex).entrySet().stream())
        .filter(entry -> entry.getValue().equals(name))
        .map(Map.Entry::getKey);
  }

  private Map<Integer, String> readBlock(int blockIndex) {
    byte[] encoded = store.readLocalState(STATE_PREFIX + blockIndex);
    return encoded.length == 0 ? new TreeMap<>() : decodeNames(blockIndex, encoded);
  }

  private static ByteString encodeNames(int blockIndex, Map<Integer, String> namesById) {
    String lines =
        IntStream.range(0, BLOCK_SIZE)
            .mapToObj(index -> namesById.getOrDefault(blockIndex * BLOCK_SIZE + index, ""))
            .collect(Collectors.joining("\n"));
    ByteString.Output encoded = ByteString.newOutput();
    try (OutputStream output = new DeflaterOutputStream(encoded)) {
      output.write(lines.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return encoded.toByteString();
  }

  private static Map<Integer, String> decodeNames(int blockIndex, byte[] encoded) {
    Map<Integer, String> namesById = new TreeMap<>();
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(encoded))) {
      List<String> lines =
          new String(input.readNBytes(MAX_BLOCK_BYTES), StandardCharsets.UTF_8)
              .lines()
              .limit(BLOCK_SIZE)
              .toList();
      for (int index = 0; index < lines.size(); index++) {
        if (!lines.get(index).isEmpty()) {
          namesById.put(blockIndex * BLOCK_SIZE + index, PeerText.sanitizeText(lines.get(index)));
        }
      }
    } catch (IOException e) {
      throw new MalformedDataException(
          Text.format("cannot decompress the device names of blockIndex=%d: %s", blockIndex, e));
    }
    return namesById;
  }
}
