package io.syncline.sync.enrollment;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;

/** A site to enroll. */
public record EnrollmentRequest(String name, Role role, Subscription subscription) {
  public EnrollmentRequest {
    SiteIdentity.checkName(name);

    if (role == Role.HEADQUARTERS) {
      throw new SynclineException(
          "cannot enroll '" + name + "' as headquarters; the role must be device or depot");
    }
  }

  /** Requests a site that holds all partitions. */
  public EnrollmentRequest(String name, Role role) {
    this(name, role, Subscription.ALL);
  }

  public boolean isRegionalDepot() {
    return role.isDepot() && !subscription.isAll();
  }
}
