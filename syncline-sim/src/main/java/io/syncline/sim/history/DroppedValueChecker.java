package io.syncline.sim.history;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Quarantine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that the quarantine lists the late values that reached a site after their column's drop.
 */
final class DroppedValueChecker {
  private final PublishedSchema schema;

  /** The site's schema version when each batch that is not checked yet first arrived. */
  private final Map<Hash, Integer> arrivalVersions = new HashMap<>();

  private record Write(EditTime time, SqlValue value) {}

  DroppedValueChecker(PublishedSchema schema) {
    this.schema = schema;
  }

  void recordArrival(SealedBatch batch, int schemaVersion) {
    arrivalVersions.putIfAbsent(batch.batch().hash(), schemaVersion);
  }

  /** Expects nothing of {@code batches}, which a snapshot or a seal has applied without a merge. */
  void excludeBatches(List<SealedBatch> batches) {
    batches.forEach(batch -> arrivalVersions.remove(batch.batch().hash()));
  }

  /** Checks the batches applied since the last call, and returns the number of expected values. */
  int checkDroppedValues(Replica replica, List<SealedBatch> appliedBatches) {
    Map<RowId, List<Edit>> editsByRow =
        appliedBatches.stream()
            .flatMap(batch -> batch.edits().stream())
            .collect(groupingBy(Edit::rowId));
    List<Write> expectedWrites = new ArrayList<>();
    for (SealedBatch batch : appliedBatches) {
      Integer arrivalVersion = arrivalVersions.remove(batch.batch().hash());
      if (arrivalVersion != null) {
        for (int columnId : findDroppedColumnIds(batch, arrivalVersion)) {
          batch.edits().stream()
              .filter(edit -> isLatestWrite(edit, columnId, editsByRow))
              .filter(
                  edit ->
                      edit.kind() != Edit.Kind.INSERT
                          || !SqlValue.NULL.equals(edit.values().get(columnId)))
              .filter(edit -> isLate(replica, batch, edit, columnId))
              .forEach(
                  edit ->
                      expectedWrites.add(
                          new Write(edit.time(), requireNonNull(edit.values().get(columnId)))));
        }
      }
    }
    if (!expectedWrites.isEmpty() && !listDroppedWrites(replica).containsAll(expectedWrites)) {
      throw new PropertyViolationException(
          Text.format(
              "dropped values are not listed: %s, expected %s",
              listDroppedWrites(replica), expectedWrites));
    }
    return expectedWrites.size();
  }

  /** Returns whether headquarters lacked {@code edit} when it dropped {@code columnId}. */
  private boolean isLate(Replica replica, SealedBatch batch, Edit edit, int columnId) {
    int version = batch.batch().header().schemaVersion() + 1;
    while (!findDroppedColumnIds(batch, version).contains(columnId)) {
      version++;
    }
    return replica
        .getSchema()
        .findMigration(version)
        .orElseThrow()
        .getResidualEffects()
        .isLate(edit.time().siteId(), batch.batch().header().minClock());
  }

  private List<Integer> findDroppedColumnIds(SealedBatch batch, int arrivalVersion) {
    int authorVersion = batch.batch().header().schemaVersion();
    int version = Math.max(authorVersion, arrivalVersion);
    List<Integer> liveIds =
        listValueColumnIds(version).stream()
            .flatMap(schema.getVersion(version)::streamContinuedIds)
            .toList();
    return listValueColumnIds(authorVersion).stream().filter(id -> !liveIds.contains(id)).toList();
  }

  private List<Integer> listValueColumnIds(int version) {
    return schema.getVersion(version).tables().stream()
        .flatMap(table -> table.valueColumns().stream())
        .map(ColumnDefinition::id)
        .toList();
  }

  /** Folding may discard a value that another edit supersedes. */
  private static boolean isLatestWrite(Edit edit, int columnId, Map<RowId, List<Edit>> editsByRow) {
    return edit.values().containsKey(columnId)
        && editsByRow.getOrDefault(edit.rowId(), List.of()).stream()
            .filter(
                other -> other.kind() == Edit.Kind.DELETE || other.values().containsKey(columnId))
            .allMatch(other -> other.equals(edit) || edit.time().isAfter(other.time()));
  }

  private static Set<Write> listDroppedWrites(Replica replica) {
    Set<Write> writes = new HashSet<>();
    for (Quarantine.Entry entry : replica.getQuarantine().listDroppedValues(0, Integer.MAX_VALUE)) {
      EditTime time = EditConverter.convertTime(entry.edit().timestamp());
      entry.edit().values().values().stream()
          .map(value -> new Write(time, TableContents.convertValue(value)))
          .forEach(writes::add);
    }
    return writes;
  }
}
