package io.syncline.sync.depot;

import io.syncline.storage.log.SiteRecordStore;
import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.protocol.wire.SiteRecords;
import io.syncline.sync.wire.Link;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends a neighbor every site record once, and then each change. A starting depot serves devices
 * only after the initial transfer, so the round histories follow it, whenever no change waits.
 */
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

  /** The change id of the last round history that the initial transfer has omitted. */
  private long deferredChangeId;

  private long sentDeferredChangeId;

  SiteRecordSender(Link link, LogService log) {
    this.link = link;
    this.log = log;
  }

  void sendChanges() {
    hasChanges = true;
    resumeSending();
  }

  void resumeSending() {
    if (isReading || !link.isWritable()) {
      return;
    }
    if (hasChanges) {
      hasChanges = false;
      requestPage(sentChangeId, this::sendPage);
    } else if (sentDeferredChangeId < deferredChangeId) {
      requestPage(sentDeferredChangeId, this::sendDeferredPage);
    }
  }

  private void requestPage(long changeId, Consumer<Page> sender) {
    isReading = true;
    link.continueWith(
        log.submitRead(streamLog -> readPage(streamLog.getSiteRecords(), changeId)),
        page -> {
          sender.accept(page);
          isReading = false;
          resumeSending();
        });
  }

  private static Page readPage(SiteRecordStore store, long changeId) {
    return new Page(store.listChanges(changeId, PAGE_BYTES), store.getLastChangeId());
  }

  private void sendPage(Page page) {
    initialChangeId = initialChangeId < 0 ? page.lastChangeId() : initialChangeId;
    SiteRecords.Builder records = SiteRecords.newBuilder();
    for (SiteRecordStore.StoredRecord stored : page.records()) {
      sentChangeId = stored.changeId();
      if (stored.changeId() <= initialChangeId || stored.sourceId() != link.getPeer().siteId()) {
        FleetStatus.parseRecord(stored)
            .ifPresent(item -> addRecord(records, item, stored.changeId()));
      }
    }
    records.setIsInitialTransferEnd(!isInitialTransferSent && sentChangeId >= initialChangeId);
    isInitialTransferSent |= records.getIsInitialTransferEnd();
    if (records.getRecordsCount() > 0 || records.getIsInitialTransferEnd()) {
      link.send(Message.newBuilder().setSiteRecords(records));
    }
    hasChanges |= sentChangeId < page.lastChangeId();
  }

  private void addRecord(SiteRecords.Builder records, SiteRecord item, long changeId) {
    if (item.hasRounds() && changeId <= initialChangeId) {
      deferredChangeId = changeId;
    } else {
      records.addRecords(item);
    }
  }

  /** A history that has changed meanwhile has a later change id, so {@link #sendPage} sends it. */
  private void sendDeferredPage(Page page) {
    List<SiteRecordStore.StoredRecord> deferred =
        page.records().stream().filter(stored -> stored.changeId() <= deferredChangeId).toList();
    sentDeferredChangeId =
        deferred.isEmpty() ? deferredChangeId : deferred.get(deferred.size() - 1).changeId();
    List<SiteRecord> histories =
        deferred.stream()
            .flatMap(stored -> FleetStatus.parseRecord(stored).stream())
            .filter(SiteRecord::hasRounds)
            .toList();
    if (!histories.isEmpty()) {
      link.send(
          Message.newBuilder().setSiteRecords(SiteRecords.newBuilder().addAllRecords(histories)));
    }
  }

  private record Page(List<SiteRecordStore.StoredRecord> records, long lastChangeId) {}
}
