package io.syncline.storage.drift;

import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.OutboxEditor;
import java.util.List;

/**
 * Makes the edits that {@link SealBlockerDetector} withholds fit for another file of the site,
 * without a repair.
 */
public final class WithheldEditFilter {
  private WithheldEditFilter() {}

  /**
   * Removes the cascades of dropped tables from the reconciled outbox, and gives the values their
   * published types. The tables then differ from the outbox, so {@code schema} must belong to a
   * disposable copy. Needs a transaction.
   *
   * @param target the file that receives the edits. Unless it has drift, its rows are no uncaptured
   *     INSERTs
   * @return a description of each removed cascade
   */
  public static List<String> releaseEdits(ReplicaSchema schema, ReplicaSchema target) {
    OutboxEditor editor = new OutboxEditor(schema.getDatabase(), schema.getCatalog());
    try (ReferenceReplica reference = ReferenceReplica.createEmpty()) {
      List<DropCascades.Cascade> cascades =
          new DropCascades(schema, reference)
              .findCascades(target.findDrift().isEmpty() ? target.getDatabase() : null);
      cascades.forEach(
          cascade -> editor.removeWrites(cascade.afterSequence(), cascade.lastSequence()));
      schema.getCatalog().getLiveTables().forEach(editor::convertValues);
      return cascades.stream().map(Object::toString).toList();
    }
  }
}
