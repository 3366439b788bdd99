package io.syncline.sync.snapshot;

import io.syncline.storage.migration.SnapshotRequirement;
import io.syncline.sync.snapshot.SnapshotProto.Requirement;

/** Converts a {@link SnapshotRequirement} to and from its message. */
public final class SnapshotRequirementCodec {
  private SnapshotRequirementCodec() {}

  public static Requirement encodeRequirement(SnapshotRequirement requirement) {
    return Requirement.newBuilder()
        .setSchemaVersion(requirement.version())
        .setAuthorId(requirement.authorId())
        .setClock(requirement.clock())
        .build();
  }

  static SnapshotRequirement decodeRequirement(Requirement message) {
    return new SnapshotRequirement(
        message.getSchemaVersion(), message.getAuthorId(), message.getClock());
  }
}
