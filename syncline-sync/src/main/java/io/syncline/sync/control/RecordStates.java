package io.syncline.sync.control;

import io.syncline.sync.control.ControlProto.RecordState;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.util.BitSet;

/**
 * Tracks whether a depot may have lost records, so that it does not confirm the chain of a
 * headquarters that has lost the same ones, and serves no site whose revocation it has lost. Every
 * method blocks on the store.
 */
final class RecordStates {
  private static final String STATE_NAME = "record_state";
  private static final String REVOCATION_STATE_NAME = "may_lack_revocations";

  private static final String ANSWERS_STATE_NAME = "revocation_source_ids";

  private RecordStates() {}

  /** Returns what this site reports to another depot. */
  static RecordState readOwnState(ControlService service) {
    ControlStore store = service.getStore();
    if (store.getIdentity().role() == Role.HEADQUARTERS) {
      return service.createGuard().isConfirmed() ? RecordState.CURRENT : RecordState.RESTORED;
    }
    byte[] stored = store.readLocalState(STATE_NAME);
    return stored.length == 0 ? RecordState.CURRENT : RecordState.forNumber(stored[0]);
  }

  static void writeOwnState(ControlStore store, RecordState state) {
    if (store.getIdentity().role() == Role.DEPOT) {
      store.writeLocalState(STATE_NAME, new byte[] {(byte) state.getNumber()});
    } else if (store.getIdentity().role() == Role.HEADQUARTERS) {
      store.writeLocalState(ANSWERS_STATE_NAME, new byte[0]);
    }
    writeRevocationState(
        store, store.getIdentity().role().isDepot() && state != RecordState.CURRENT);
  }

  static boolean mayLackRevocations(ControlStore store) {
    byte[] stored = store.readLocalState(REVOCATION_STATE_NAME);
    return stored.length > 0 && stored[0] != 0;
  }

  /**
   * Returns {@link #mayLackRevocations}. Headquarters first clears that state if it has the records
   * of every unrevoked depot that has announced an address.
   */
  static boolean refreshRevocationState(ControlStore store) {
    if (store.getIdentity().role() == Role.HEADQUARTERS && mayLackRevocations(store)) {
      BitSet answeringIds = new SiteIdSet(store, ANSWERS_STATE_NAME).readIds();
      if (store.getView().getDepots().stream()
          .filter(depot -> depot.identity().role() == Role.DEPOT && depot.address() != null)
          .allMatch(depot -> answeringIds.get(depot.identity().siteId()))) {
        writeRevocationState(store, false);
      }
    }
    return mayLackRevocations(store);
  }

  static void writeRevocationState(ControlStore store, boolean mayLackRevocations) {
    if (mayLackRevocations != mayLackRevocations(store)) {
      store.writeLocalState(
          REVOCATION_STATE_NAME, new byte[] {(byte) (mayLackRevocations ? 1 : 0)});
    }
  }

  /** Call once this site has every record that {@code peer} had. */
  static void recordExchange(ControlService service, SiteIdentity peer, RecordState peerState) {
    ControlStore store = service.getStore();
    if (store.getIdentity().role() == Role.HEADQUARTERS) {
      if (peer.role() != Role.HEADQUARTERS) {
        service.createGuard().recordAnswer(peer.siteId(), peerState);
      }
      if (peer.role() == Role.DEPOT && mayLackRevocations(store)) {
        new SiteIdSet(store, ANSWERS_STATE_NAME).addId(peer.siteId());
        if (peerState == RecordState.CURRENT) {
          writeRevocationState(store, false);
        }
      }
    } else if (peerState == RecordState.CURRENT && readOwnState(service) != RecordState.CURRENT) {
      writeOwnState(store, RecordState.CURRENT);
    } else if (peer.role() == Role.HEADQUARTERS) {
      writeRevocationState(store, false);
    }
  }
}
