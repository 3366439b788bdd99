package io.syncline.sync.connection;

import io.syncline.core.SynclineException;
import io.syncline.core.util.FeatureLevel;
import io.syncline.core.util.Release;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.Summary;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.runtime.TransportException;

/**
 * The software of a connection's peer. A protocol version has the number of the highest {@link
 * FeatureLevel} that its release supports.
 *
 * @param maxProtocolVersion the highest version that the peer speaks
 */
public record PeerVersion(String release, int maxProtocolVersion) {
  /** Every peer counts as this one until its summary arrives. */
  static final PeerVersion OLDEST =
      new PeerVersion(FeatureLevel.LOWEST.getMinRelease(), FeatureLevel.LOWEST.getNumber());

  /** Announces version 1 as the minimum, so that a peer that is too old reads the refusal. */
  static Summary.Builder addOwnVersion(Summary.Builder summary) {
    return summary
        .setMinProtocolVersion(1)
        .setMaxProtocolVersion(FeatureLevel.HIGHEST.getNumber())
        .setRelease(Release.NUMBER);
  }

  /** Fails if this site and {@code peerName} share no version. */
  static PeerVersion fromSummary(Summary peer, String peerName) {
    if (peer.getMinProtocolVersion() > FeatureLevel.HIGHEST.getNumber()) {
      throw new SynclineException(
          Text.format(
              "the sites speak control protocol versions %d and %d; upgrade the older Syncline",
              FeatureLevel.HIGHEST.getNumber(), peer.getMinProtocolVersion()));
    }
    PeerVersion version =
        new PeerVersion(parseRelease(peer.getRelease()), peer.getMaxProtocolVersion());
    if (!version.supportsLevel(FeatureLevel.LOWEST)) {
      throw new TransportException(
          TransportException.Reason.UNAUTHORIZED,
          Text.format(
              "%1$s runs release %2$s, and release %3$s syncs only with %4$s or later; upgrade Syncline on %1$s to %3$s, which keeps its unsent edits",
              peerName, version.release, Release.NUMBER, OLDEST.release));
    }
    return version;
  }

  /** Returns a reported release in a printable form. Release 0.1.0 reports none. */
  public static String parseRelease(String reportedRelease) {
    return reportedRelease.isEmpty() ? "0.1.0" : PeerText.sanitizeText(reportedRelease);
  }

  /** Returns whether the peer reads every format and message of {@code level}. */
  public boolean supportsLevel(FeatureLevel level) {
    return maxProtocolVersion >= level.getNumber();
  }

  /** Returns whether the peer may know kinds of record and message that this site ignores. */
  public boolean isNewer() {
    return maxProtocolVersion > FeatureLevel.HIGHEST.getNumber();
  }
}
