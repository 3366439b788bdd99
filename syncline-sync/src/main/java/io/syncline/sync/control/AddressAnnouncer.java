package io.syncline.sync.control;

import io.syncline.sync.control.ControlProto.DepotAddress;
import io.syncline.sync.control.ControlProto.RecordBody;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;

/**
 * Keeps a depot's address record current. A restored depot can receive a later record of its own
 * with another address, and then announces again.
 */
final class AddressAnnouncer {
  /** Two live copies of one depot would otherwise overrule each other without end. */
  private static final int MAX_ANNOUNCEMENT_COUNT = 8;

  private final ControlService service;
  private final Address address;
  private final int siteId;
  private int announcementCount;

  AddressAnnouncer(ControlService service, Address address) {
    this.service = service;
    this.address = address;
    this.siteId = service.getStore().getIdentity().siteId();
  }

  void announceIfChanged() {
    if (!isAnnounced(service.getView()) && announcementCount < MAX_ANNOUNCEMENT_COUNT) {
      Futures.handleOutcome(
          service.submitTask(() -> service.getStore().callInTransaction(this::storeAddress)),
          storedCount -> announcementCount += storedCount,
          failure -> service.logFailure("announce the address " + address, failure));
    }
  }

  private boolean isAnnounced(FleetView view) {
    return address.equals(view.findAddress(siteId));
  }

  private int storeAddress(FleetView view) {
    if (isAnnounced(view)) {
      return 0;
    }
    DepotAddress.Builder announcement =
        DepotAddress.newBuilder()
            .setSiteId(siteId)
            .setVersion(view.getAddressVersion(siteId) + 1)
            .setAddress(address.toString());
    ControlRecord record =
        ControlRecord.signRecord(
            RecordBody.newBuilder().setDepotAddress(announcement),
            service.getEnvironment().getClock().getEpochMillis(),
            view.getCredentials().signer());
    service.getStore().appendOwnRecord(record);
    return 1;
  }
}
