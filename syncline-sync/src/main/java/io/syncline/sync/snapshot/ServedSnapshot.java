package io.syncline.sync.snapshot;

import io.syncline.sync.snapshot.SnapshotProto.Manifest;
import java.util.Set;

/** A finished snapshot file and the uploads that read it. Confined to the event loop. */
record ServedSnapshot(
    ChunkedFile file,
    CompressedChunks compressedChunks,
    ChangeFiles changeFiles,
    Manifest manifest,
    Set<SnapshotUpload> uploads) {}
