package io.syncline.sync.control;

import io.syncline.core.SynclineException;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;

/** A site to enrol. */
public record EnrolmentRequest(String name, Role role) {
  public EnrolmentRequest {
    SiteIdentity.checkName(name);
    if (role == Role.HEADQUARTERS) {
      throw new SynclineException(
          "cannot enrol '" + name + "' as headquarters; the role must be device or depot");
    }
  }
}
