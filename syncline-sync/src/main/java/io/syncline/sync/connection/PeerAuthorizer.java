package io.syncline.sync.connection;

import io.syncline.core.util.Text;
import io.syncline.sync.consensus.Voter;
import io.syncline.sync.control.ControlProto.Summary;
import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.OmittedBlocks;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.security.SiteIdentity;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether a peer with a certificate of this fleet may use a connection. */
final class PeerAuthorizer {
  private PeerAuthorizer() {}

  /**
   * Throws if the peer is refused, else returns the fields of the summary that depend on the roles.
   * Blocks on the store.
   */
  static Summary authorizePeer(
      SiteCertificate certificate, boolean isOutgoing, ControlService service) {
    ControlStore store = service.getStore();
    SiteIdentity peer = certificate.identity();
    long nowMillis = service.getEnvironment().getClock().getEpochMillis();
    String refusal =
        isOutgoing && !peer.role().isDepot()
            ? peer + " is not a depot"
            : findRefusal(certificate, store, nowMillis);
    if (refusal != null) {
      throw new TransportException(Reason.UNAUTHORIZED, refusal);
    }
    store.recordDepotContact(peer.siteId()); // Durable before the depot's first frame.
    if (!peer.role().isDepot()) {
      return Summary.getDefaultInstance();
    }
    if (!store.getIdentity().role().isDepot()) {
      return Summary.newBuilder()
          .putAllNameDigests(store.getDeviceNames().readDigests())
          .setJoinVersion(OmittedBlocks.readJoinVersion(store))
          .setDeviceSetDigest(OmittedBlocks.readDigest(store))
          .build();
    }
    Summary.Builder summary =
        Summary.newBuilder().setRecordState(RecordStateExchange.readOwnState(service));
    Vote vote = new Voter(store).readVote(store.getView());
    return (vote.hasPromised() ? summary.setVote(vote) : summary).build();
  }

  static String describeNameRevocation(SiteIdentity peer) {
    return peer + " has been revoked by name";
  }

  /**
   * Returns why {@code certificate} is refused, or null. Blocks on the store.
   *
   * <p>A certificate has expired only if the local clock and the authority's newest record both say
   * so. Neither a wrong clock nor an absent headquarters can then lock sites out. A site that was
   * offline during its renewal is accepted on the renewal record.
   */
  static @Nullable String findRefusal(
      SiteCertificate certificate, ControlStore store, long nowMillis) {
    FleetView view = store.refreshView();
    SiteIdentity peer = certificate.identity();
    Optional<RevokedSiteRefusal> revocation = RevokedSiteRefusal.findRefusal(view, peer);
    if (revocation.isPresent()) {
      return revocation.get().describeCause();
    }
    if (view.isNameRevoked(certificate)) {
      return describeNameRevocation(peer);
    }
    Optional<SiteCertificate> known =
        store.callWithTable(table -> table.findCertificate(peer.siteId()));
    if (known.isPresent() && !known.get().verifyingKey().equals(certificate.verifyingKey())) {
      return Text.format(
          "%s has the site id of %s; enroll it again and join with the new credentials",
          peer, known.get().identity());
    }
    long expiryMillis =
        Math.max(certificate.expiryMillis(), known.orElse(certificate).expiryMillis());
    if (expiryMillis < Math.min(nowMillis, view.getPosition().authorityMillis())) {
      return Text.format(
          "the certificate of %s expired at %s and headquarters has not renewed it; enroll it again",
          peer, Instant.ofEpochMilli(expiryMillis));
    }
    return null;
  }
}
