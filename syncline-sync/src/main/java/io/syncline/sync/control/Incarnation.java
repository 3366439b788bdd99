package io.syncline.sync.control;

import io.syncline.core.codec.Hash;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.files.SiteOwnership;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Tells a depot whether its directory is the one that it last wrote, or a copy.
 *
 * <p>Each operation replaces a marker file and stores that file's content, file key and change time
 * in {@code control.db}. No file-level copy or restore reproduces all three. A mismatch starts a
 * new incarnation, which trusts neither its own vote nor the previous one's site ids.
 */
public final class Incarnation {

  private static final String ID_STATE_NAME = "incarnation_id";
  private static final String FINGERPRINT_STATE_NAME = "incarnation_fingerprint";

  private static final String SERVING_STATE_NAME = "serving_incarnation_id";

  private Incarnation() {}

  /** Returns the id of this copy, and writes nothing unless it is a new one. */
  public static long readIncarnation(ControlStore store, RandomGenerator random) {
    return isMarkerCurrent(store) ? readId(store) : confirmIncarnation(store, random);
  }

  /** Returns the id of this copy, and makes every copy taken earlier detectably stale. */
  public static long confirmIncarnation(ControlStore store, RandomGenerator random) {
    Path markerFile = getMarkerFile(store);
    return store.callInTransaction(
        view -> {
          if (!isMarkerCurrent(store)) {
            store.writeLocalState(ID_STATE_NAME, generateToken(random));
          }
          DurableFiles.writePrivateFile(markerFile, output -> output.write(generateToken(random)));
          // A later change of owner would alter the change time, as a copy does.
          SiteOwnership.transferFile(markerFile);
          store.writeLocalState(FINGERPRINT_STATE_NAME, computeFingerprint(markerFile));
          return readId(store);
        });
  }

  /** Makes the next operation start a new incarnation. */
  static void invalidateIncarnation(ControlStore store) {
    store.writeLocalState(FINGERPRINT_STATE_NAME, new byte[0]);
  }

  /** Returns whether a server has run on this copy, and not only on the directory it came from. */
  public static boolean hasServed(ControlStore store, RandomGenerator random) {
    return Arrays.equals(
        encodeLong(readIncarnation(store, random)), store.readLocalState(SERVING_STATE_NAME));
  }

  public static void recordServing(ControlStore store, RandomGenerator random) {
    if (!hasServed(store, random)) {
      store.writeLocalState(SERVING_STATE_NAME, encodeLong(readIncarnation(store, random)));
    }
  }

  private static long readId(ControlStore store) {
    return ByteBuffer.wrap(store.readLocalState(ID_STATE_NAME)).getLong();
  }

  private static Path getMarkerFile(ControlStore store) {
    return store.getDirectory().resolve(ControlStore.MARKER_FILE_NAME);
  }

  private static boolean isMarkerCurrent(ControlStore store) {
    Path markerFile = getMarkerFile(store);
    return Files.exists(markerFile)
        && Arrays.equals(
            computeFingerprint(markerFile), store.readLocalState(FINGERPRINT_STATE_NAME));
  }

  private static byte[] generateToken(RandomGenerator random) {
    return encodeLong(random.nextLong());
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  private static byte[] computeFingerprint(Path file) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      String location =
          file.getFileSystem().supportedFileAttributeViews().contains("unix")
              ? Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "unix:ctime")
              : file.toRealPath() + " " + attributes.creationTime();
      return (location + " " + Hash.compute(Files.readAllBytes(file)))
          .getBytes(StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
  }
}
