package io.syncline.sim.history;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.util.Text;
import io.syncline.sim.model.Edit;
import java.util.ArrayList;
import java.util.List;

/** A batch and the audited edits from which its author sealed it. */
record SealedBatch(Batch batch, List<Edit> edits) {
  /** Divides {@code edits} among the batches of one seal, which a depot must accept. */
  static List<SealedBatch> assignEdits(
      List<Batch> batches, List<Edit> edits, PublishedSchema schema) {
    long editCount = batches.stream().mapToLong(batch -> batch.header().editCount()).sum();
    if (editCount != edits.size()) {
      throw new PropertyViolationException(
          Text.format("wrong sealed edit count: %d, expected %s", editCount, edits));
    }
    List<SealedBatch> sealedBatches = new ArrayList<>();
    int start = 0;
    for (Batch batch : batches) {
      BatchHeader header = batch.header();
      BatchValidator.validateBatch(batch, schema.getMigration(header.schemaVersion()).getCatalog());
      int end = start + Math.toIntExact(header.editCount());
      SealedBatch sealedBatch = new SealedBatch(batch, edits.subList(start, end));
      sealedBatch.checkRequiredVersion(schema);
      sealedBatches.add(sealedBatch);
      start = end;
    }
    return sealedBatches;
  }

  static long findMaxClock(List<SealedBatch> batches) {
    return batches.stream()
        .flatMap(sealedBatch -> sealedBatch.edits.stream())
        .mapToLong(edit -> edit.time().clock())
        .max()
        .orElse(0);
  }

  @Override
  public String toString() {
    return Text.format(
        "batch(siteId=%d, sequence=%d)", batch.header().siteId(), batch.header().sequence());
  }

  /**
   * Checks that the batch is not held longer than its edits need. Folding can lower the version by
   * removing edits; a version that is too low shows as wrong rows.
   */
  private void checkRequiredVersion(PublishedSchema schema) {
    int neededVersion = batch.header().schemaVersion();
    while (neededVersion > 1 && fitsVersion(schema.getVersion(neededVersion - 1))) {
      neededVersion--;
    }
    if (batch.header().requiredVersion() > neededVersion) {
      throw new PropertyViolationException(
          Text.format(
              "the required version is too high: %d, but version %d fits %s",
              batch.header().requiredVersion(), neededVersion, edits));
    }
  }

  private boolean fitsVersion(SchemaVersion schemaVersion) {
    return edits.stream()
        .allMatch(edit -> schemaVersion.tables().stream().anyMatch(table -> table.fitsEdit(edit)));
  }
}
