package io.syncline.sync.control;

import io.syncline.sync.security.SiteIdentity;

/** A site of the fleet, with the expiry of its newest certificate. */
public record EnrolledSite(SiteIdentity identity, boolean isRevoked, long expiryMillis) {}
