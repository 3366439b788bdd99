package io.syncline.sync.control;

import io.syncline.sync.control.ControlProto.RecordState;
import io.syncline.sync.security.Role;
import java.util.BitSet;

/**
 * Tracks whether a depot may have lost records, so that it does not confirm the chain of a
 * headquarters that has lost the same ones, and serves no site whose revocation it has lost. Every
 * method blocks on the store.
 */
public final class RecordStates {
  private static final String STATE_NAME = "record_state";
  private static final String REVOCATION_STATE_NAME = "may_lack_revocations";

  private static final String ANSWERS_STATE_NAME = "revocation_source_ids";

  private RecordStates() {}

  public static void writeOwnState(ControlStore store, RecordState state) {
    if (store.getIdentity().role() == Role.DEPOT) {
      store.writeLocalState(STATE_NAME, new byte[] {(byte) state.getNumber()});
    } else if (store.getIdentity().role() == Role.HEADQUARTERS) {
      store.writeLocalState(ANSWERS_STATE_NAME, new byte[0]);
    }
    writeRevocationState(
        store, store.getIdentity().role().isDepot() && state != RecordState.CURRENT);
  }

  public static boolean mayLackRevocations(ControlStore store) {
    byte[] stored = store.readLocalState(REVOCATION_STATE_NAME);
    return stored.length > 0 && stored[0] != 0;
  }

  /**
   * Returns {@link #mayLackRevocations}. Headquarters first clears that state if it has the records
   * of every unrevoked depot that has announced an address.
   */
  public static boolean refreshRevocationState(ControlStore store) {
    if (store.getIdentity().role() == Role.HEADQUARTERS && mayLackRevocations(store)) {
      BitSet answeringIds = new SiteIdSet(store, ANSWERS_STATE_NAME).readIds();
      if (store.getView().listServedDepotIds().stream().allMatch(answeringIds::get)) {
        writeRevocationState(store, false);
      }
    }
    return mayLackRevocations(store);
  }

  public static void writeRevocationState(ControlStore store, boolean mayLackRevocations) {
    if (mayLackRevocations != mayLackRevocations(store)) {
      store.writeLocalState(
          REVOCATION_STATE_NAME, new byte[] {(byte) (mayLackRevocations ? 1 : 0)});
    }
  }

  public static RecordState readStoredState(ControlStore store) {
    byte[] stored = store.readLocalState(STATE_NAME);
    return stored.length == 0 ? RecordState.CURRENT : RecordState.forNumber(stored[0]);
  }

  public static void addRevocationSource(ControlStore store, int siteId) {
    new SiteIdSet(store, ANSWERS_STATE_NAME).addId(siteId);
  }
}
