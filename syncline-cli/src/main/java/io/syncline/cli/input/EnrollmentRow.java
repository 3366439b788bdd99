package io.syncline.cli.input;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.util.List;
import java.util.Locale;

/** A site to enroll, and the depots that it tries first. */
public record EnrollmentRow(
    String name, Role role, List<Address> depots, Subscription subscription) {
  public EnrollmentRow {
    SiteIdentity.checkName(name);
    if (depots.isEmpty()) {
      throw new SynclineException("site " + name + " has no depot; pass --depot HOST:PORT");
    }
  }

  /** Describes a site that holds all partitions. */
  public EnrollmentRow(String name, Role role, List<Address> depots) {
    this(name, role, depots, Subscription.ALL);
  }

  /** Parses the roles that a site can be enrolled as. */
  public static Role parseRole(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "device" -> Role.DEVICE;
      case "depot" -> Role.DEPOT;
      default -> throw new SynclineException("invalid role '" + text + "'; use device or depot");
    };
  }
}
