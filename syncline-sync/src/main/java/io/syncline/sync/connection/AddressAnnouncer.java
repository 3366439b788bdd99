package io.syncline.sync.connection;

import io.syncline.sync.control.ControlProto.DepotAddress;
import io.syncline.sync.control.ControlProto.RecordBody;
import io.syncline.sync.control.ControlRecord;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a depot's address record current. A restored depot can receive a later record of its own
 * with another address, and then announces again.
 */
final class AddressAnnouncer {
  /**
   * After this many announcements the delay between them doubles, which bounds the records of two
   * running copies.
   */
  private static final int IMMEDIATE_ANNOUNCEMENT_COUNT = 3;

  private static final int MAX_DELAY_EXPONENT = 12;

  private final ControlService service;
  private final Address address;
  private final int siteId;
  private int announcementCount;
  private long announcementNanos;

  AddressAnnouncer(ControlService service, Address address) {
    this.service = service;
    this.address = address;
    this.siteId = service.getStore().getIdentity().siteId();
  }

  void announceIfChanged() {
    if (!isAnnounced(service.getView()) && isAnnouncementAllowed()) {
      Futures.handleOutcome(
          service.submitTask(() -> service.getStore().callInTransaction(this::storeAddress)),
          storedCount -> {
            announcementCount += storedCount;
            announcementNanos = service.getEnvironment().getClock().getMonotonicNanos();
          },
          failure -> service.logFailure("announce the address " + address, failure));
    }
  }

  private boolean isAnnouncementAllowed() {
    int exponent = Math.min(announcementCount - IMMEDIATE_ANNOUNCEMENT_COUNT, MAX_DELAY_EXPONENT);
    return exponent < 0
        || service.getEnvironment().getClock().getMonotonicNanos() - announcementNanos
            >= TimeUnit.SECONDS.toNanos(1L << exponent);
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
