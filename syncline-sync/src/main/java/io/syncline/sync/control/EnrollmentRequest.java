package io.syncline.sync.control;

import io.syncline.core.SynclineException;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;

/** A site to enroll. */
public record EnrollmentRequest(String name, Role role) {
  public EnrollmentRequest {
    SiteIdentity.checkName(name);
    if (role == Role.HEADQUARTERS) {
      throw new SynclineException(
          "cannot enroll '" + name + "' as headquarters; the role must be device or depot");
    }
  }
}
