package io.syncline.sync.connection;

import io.syncline.sync.control.ControlProto.RecordState;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.RecordStates;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;

/** Reports and receives the states of {@link RecordStates}. Every method blocks on the store. */
final class RecordStateExchange {
  private RecordStateExchange() {}

  /** Returns what this site reports to another depot. */
  static RecordState readOwnState(ControlService service) {
    ControlStore store = service.getStore();
    if (store.getIdentity().role() == Role.HEADQUARTERS) {
      return service.createGuard().isConfirmed() ? RecordState.CURRENT : RecordState.RESTORED;
    }
    return RecordStates.readStoredState(store);
  }

  /** Call once this site has every record that {@code peer} had. */
  static void recordExchange(ControlService service, SiteIdentity peer, RecordState peerState) {
    ControlStore store = service.getStore();
    if (store.getIdentity().role() == Role.HEADQUARTERS) {
      if (peer.role() != Role.HEADQUARTERS) {
        service.createGuard().recordAnswer(peer.siteId(), peerState);
      }
      if (peer.role() == Role.DEPOT && RecordStates.mayLackRevocations(store)) {
        RecordStates.addRevocationSource(store, peer.siteId());
        if (peerState == RecordState.CURRENT) {
          RecordStates.writeRevocationState(store, false);
        }
      }
    } else if (peerState == RecordState.CURRENT && readOwnState(service) != RecordState.CURRENT) {
      RecordStates.writeOwnState(store, RecordState.CURRENT);
    } else if (peer.role() == Role.HEADQUARTERS) {
      RecordStates.writeRevocationState(store, false);
    }
  }
}
