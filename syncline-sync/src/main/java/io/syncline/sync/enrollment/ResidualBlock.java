package io.syncline.sync.enrollment;

import com.google.protobuf.ByteString;

/** A block of a migration, which the sites that hold {@code partitionId} store. */
public record ResidualBlock(int partitionId, ByteString content) {}
