package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.wal.WalBound;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides which batches the page writer may take. */
final class WriterSelector {
  /** Below this count, the page writer's fixed cost exceeds its gain. */
  static final long MIN_PAGE_EDIT_COUNT = 4_000;

  /** The edits of one call, after which the site can seal and push again. */
  private static final long MAX_SQL_EDIT_COUNT = 100_000;

  /**
   * The SQL writer holds the write lock for about a second at this {@link TransactionSizer} cost.
   */
  private static final long MIN_COPIED_COST = 200_000;

  /** For the copy, the WAL and the growth of the database. */
  private static final int COPY_SPACE_FACTOR = 3;

  private final MergeStores stores;
  private final WriterMode mode;

  WriterSelector(MergeStores stores, WriterMode mode) {
    this.stores = stores;
    this.mode = mode;
  }

  /** Returns how many edits one call should merge. */
  long getMaxEditCount() {
    return mode == WriterMode.SQL ? MAX_SQL_EDIT_COUNT : PlanMemory.MAX_EDIT_COUNT;
  }

  /** Returns whether one pass can take a backlog of any size. The SQL writer would take minutes. */
  boolean isUnlimited() {
    return stores.passOptions.isEnabled()
        && mode != WriterMode.SQL
        && stores.getTriggeredTableIds().isEmpty();
  }

  /** Returns how many of the leading {@code batches} fit one commit; at least one of them. */
  int countFittingBatches(List<Batch> batches) {
    if (!stores.passOptions.isEnabled()) {
      return PlanMemory.countFittingBatches(batches);
    }
    return Batch.countEdits(batches) < MIN_PAGE_EDIT_COUNT
        ? batches.size()
        : PassSpace.readSpace(stores.database).countFittingBatches(batches);
  }

  String getPageWriterReason() {
    return mode == WriterMode.PAGE
        ? WriterMode.PROPERTY + "=page"
        : "the merge has " + MIN_PAGE_EDIT_COUNT + " edits or more";
  }

  /** Returns why {@code batches} need the SQL writer, or empty if they do not. */
  Optional<String> findSqlWriterReason(List<Batch> batches) {
    if (mode == WriterMode.SQL) {
      return Optional.of(WriterMode.PROPERTY + "=sql");
    } else if (Batch.countEdits(batches) < (mode == WriterMode.PAGE ? 1 : MIN_PAGE_EDIT_COUNT)) {
      return Optional.of("the merge has fewer than " + MIN_PAGE_EDIT_COUNT + " edits");
    } else if (stores.scheduler.getWalManager().getWritePause().isActive()) {
      return Optional.of("writes are paused for a migration");
    } else if (!stores.passOptions.isEnabled() && !PlanMemory.canPlan(batches.get(0))) {
      return Optional.of("one transaction is too large to plan in memory");
    }
    return findTableWithLocalTrigger(batches).map(name -> "table " + name + " has a local trigger");
  }

  /**
   * Returns whether a unit that the page writer cannot plan should be merged in a copy of the
   * replica. Its commit rewrites whole tables, for which a bounded WAL has no room. A save to a
   * table with a local trigger would abort it.
   */
  boolean isCopyPreferred(List<Batch> unit) {
    if (unit.stream().mapToLong(TransactionSizer::estimateCost).sum() < MIN_COPIED_COST
        || mode == WriterMode.SQL
        || stores.database.isInTransaction()
        || !stores.scheduler.getWalManager().getBound().equals(WalBound.NONE)
        || findTableWithLocalTrigger(unit).isPresent()) {
      return false;
    }
    long byteCount =
        stores.database.queryLong("PRAGMA page_count")
                * stores.database.queryLong("PRAGMA page_size")
            + unit.stream().mapToLong(batch -> batch.header().decodedByteCount()).sum();
    return stores.database.getFile().toFile().getUsableSpace() > COPY_SPACE_FACTOR * byteCount;
  }

  private Optional<String> findTableWithLocalTrigger(List<Batch> batches) {
    Catalog catalog = stores.schema.getCatalog();
    Set<Integer> tableIds = stores.getTriggeredTableIds();
    if (tableIds.isEmpty()) {
      return Optional.empty();
    }
    return batches.stream()
        .flatMap(batch -> batch.readSectionSizes().stream())
        .filter(section -> tableIds.contains(section.tableId()))
        .findFirst()
        .map(section -> catalog.getTable(section.tableId()).getName());
  }
}
