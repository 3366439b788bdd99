package io.syncline.sync.control;

import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.security.VerifyingKey;
import org.jspecify.annotations.Nullable;

/**
 * An enrolled depot, or headquarters.
 *
 * @param address where it last announced that it serves; null if it never has
 */
public record DepotInfo(
    SiteIdentity identity,
    VerifyingKey verifyingKey,
    @Nullable Address address,
    PartitionIdSet partitions) {}
