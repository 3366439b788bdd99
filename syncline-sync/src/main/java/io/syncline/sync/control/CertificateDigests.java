package io.syncline.sync.control;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The XOR of the ids of the devices' certificate records, for each group of site ids. A device
 * stores only the certificates of its own group, and can return those to a restored headquarters.
 * Immutable.
 */
public final class CertificateDigests {
  static final int GROUP_SIZE = 64;
  static final CertificateDigests EMPTY = new CertificateDigests(Map.of());

  private final Map<Integer, Long> digestsByGroup;

  CertificateDigests(Map<Integer, Long> digestsByGroup) {
    this.digestsByGroup = digestsByGroup;
  }

  /** Returns whether the device {@code deviceId} stores {@code record}. */
  public static boolean isStoredByDevice(ControlRecord record, int deviceId) {
    return record.getKind() != RecordKind.DEVICE_CERTIFICATE
        || record.getSubject() / GROUP_SIZE == deviceId / GROUP_SIZE;
  }

  static void addDigest(Map<Integer, Long> digests, int index, long digest) {
    digests.merge(index, digest, (first, second) -> first ^ second);
  }

  CertificateDigests addDigests(CertificateDigests added) {
    Map<Integer, Long> sum = new HashMap<>(digestsByGroup);
    added.digestsByGroup.forEach((group, digest) -> addDigest(sum, group, digest));
    return new CertificateDigests(sum);
  }

  /** Returns the digest of the certificates that the device {@code deviceId} does not store. */
  public long computeOmittedDigest(int deviceId) {
    return digestsByGroup.values().stream()
        .reduce(getGroupDigest(deviceId), (first, second) -> first ^ second);
  }

  /** Returns the digest of each block of {@link DeviceNames} that has such a certificate. */
  public Map<Integer, Long> computeNameDigests(int deviceId) {
    Map<Integer, Long> digestsByBlock = new TreeMap<>();
    digestsByGroup.forEach(
        (group, digest) ->
            addDigest(digestsByBlock, group * GROUP_SIZE / DeviceNames.BLOCK_SIZE, digest));
    digestsByBlock.remove(deviceId / DeviceNames.BLOCK_SIZE, getGroupDigest(deviceId));
    return digestsByBlock;
  }

  private long getGroupDigest(int deviceId) {
    return digestsByGroup.getOrDefault(deviceId / GROUP_SIZE, 0L);
  }
}
