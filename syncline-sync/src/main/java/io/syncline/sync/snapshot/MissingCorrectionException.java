package io.syncline.sync.snapshot;

import io.syncline.core.SynclineException;
import io.syncline.storage.migration.SnapshotRequirement;
import io.syncline.sync.snapshot.SnapshotProto.Requirement;

/** A depot sends no snapshot, because it would not meet a requirement of the request. */
public final class MissingCorrectionException extends SynclineException {
  private static final long serialVersionUID = 1;

  private final Requirement requirement;

  MissingCorrectionException(Requirement requirement) {
    super("the depot lacks a correction for schemaVersion=" + requirement.getSchemaVersion());
    this.requirement = requirement;
  }

  public SnapshotRequirement getRequirement() {
    return SnapshotRequirementCodec.decodeRequirement(requirement);
  }
}
