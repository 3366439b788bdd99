package io.syncline.sync.depot;

import io.syncline.storage.log.SiteRecordStore;
import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.SiteRecords;
import io.syncline.sync.wire.Link;
import java.util.List;

/** Sends a neighbor every site record once, and then each change. */
final class SiteRecordSender {
  private static final int PAGE_BYTES = 64 << 10;

  private final Link link;
  private final LogService log;
  private long sentChangeId;
  private boolean hasChanges;
  private boolean isReading;
  private boolean isInitialTransferSent;

  /** Later changes that came from the peer are not returned; earlier ones it may have lost. */
  private long initialChangeId = -1;

  SiteRecordSender(Link link, LogService log) {
    this.link = link;
    this.log = log;
  }

  void sendChanges() {
    hasChanges = true;
    resumeSending();
  }

  void resumeSending() {
    if (hasChanges && !isReading && link.isWritable()) {
      hasChanges = false;
      isReading = true;
      long changeId = sentChangeId;
      link.continueWith(
          log.submitRead(streamLog -> readPage(streamLog.getSiteRecords(), changeId)),
          this::sendPage);
    }
  }

  private static Page readPage(SiteRecordStore store, long changeId) {
    return new Page(store.listChanges(changeId, PAGE_BYTES), store.getLastChangeId());
  }

  private void sendPage(Page page) {
    isReading = false;
    initialChangeId = initialChangeId < 0 ? page.lastChangeId() : initialChangeId;
    SiteRecords.Builder records = SiteRecords.newBuilder();
    for (SiteRecordStore.StoredRecord stored : page.records()) {
      sentChangeId = stored.changeId();
      if (stored.changeId() <= initialChangeId || stored.sourceId() != link.getPeer().siteId()) {
        FleetStatus.parseRecord(stored).ifPresent(records::addRecords);
      }
    }
    records.setIsInitialTransferEnd(!isInitialTransferSent && sentChangeId >= initialChangeId);
    isInitialTransferSent |= records.getIsInitialTransferEnd();
    if (records.getRecordsCount() > 0 || records.getIsInitialTransferEnd()) {
      link.send(Message.newBuilder().setSiteRecords(records));
    }
    hasChanges |= sentChangeId < page.lastChangeId();
    resumeSending();
  }

  private record Page(List<SiteRecordStore.StoredRecord> records, long lastChangeId) {}
}
