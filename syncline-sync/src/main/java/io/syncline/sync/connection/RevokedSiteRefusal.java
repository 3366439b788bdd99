package io.syncline.sync.connection;

import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.security.SiteIdentity;
import java.util.Optional;
import java.util.stream.Stream;

/** Ends a connection of which one end is revoked, and proves that to the other end. */
record RevokedSiteRefusal(SiteIdentity site, Signed revocation) {

  /** Finds a revocation of {@code peer}, or else of the site that has {@code view}. */
  static Optional<RevokedSiteRefusal> findRefusal(FleetView view, SiteIdentity peer) {
    return Stream.of(peer, view.getCredentials().getIdentity())
        .flatMap(
            site ->
                view.findRevocation(site.siteId()).stream()
                    .map(revocation -> new RevokedSiteRefusal(site, revocation)))
        .findFirst();
  }

  String describeCause() {
    return site + " has been revoked";
  }
}
