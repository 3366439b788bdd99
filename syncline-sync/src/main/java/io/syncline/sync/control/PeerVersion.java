package io.syncline.sync.control;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Release;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.Summary;
import io.syncline.sync.runtime.PeerText;

/**
 * The software of a connection's peer. Both ends speak the highest protocol version that they
 * share, for control frames and data messages alike.
 *
 * @param maxProtocolVersion the highest version that the peer speaks
 */
public record PeerVersion(String release, int maxProtocolVersion) {
  public static final int CURRENT_PROTOCOL_VERSION = 3;
  private static final int MIN_PROTOCOL_VERSION = 1;

  /** Release 0.1.0 reports neither field. Every peer counts as one until its summary arrives. */
  public static final PeerVersion FIRST = new PeerVersion("0.1.0", 1);

  static Summary.Builder addOwnVersion(Summary.Builder summary) {
    return summary
        .setMinProtocolVersion(MIN_PROTOCOL_VERSION)
        .setMaxProtocolVersion(CURRENT_PROTOCOL_VERSION)
        .setRelease(Release.NUMBER);
  }

  /** Fails if the two sites share no version. */
  static PeerVersion fromSummary(Summary peer) {
    if (peer.getMinProtocolVersion() > CURRENT_PROTOCOL_VERSION) {
      throw new SynclineException(
          Text.format(
              "the sites speak control protocol versions %d and %d; upgrade the older Syncline",
              CURRENT_PROTOCOL_VERSION, peer.getMinProtocolVersion()));
    }
    return peer.getMaxProtocolVersion() == 0
        ? FIRST
        : new PeerVersion(PeerText.sanitizeText(peer.getRelease()), peer.getMaxProtocolVersion());
  }

  /** Returns the version that the connection uses. */
  public int getProtocolVersion() {
    return Math.min(maxProtocolVersion, CURRENT_PROTOCOL_VERSION);
  }

  /** Returns whether the peer cannot read this release's batches, migrations and snapshots. */
  public boolean isOlder() {
    return maxProtocolVersion < CURRENT_PROTOCOL_VERSION;
  }

  /** Returns whether the peer may know kinds of record and message that this site ignores. */
  public boolean isNewer() {
    return maxProtocolVersion > CURRENT_PROTOCOL_VERSION;
  }
}
