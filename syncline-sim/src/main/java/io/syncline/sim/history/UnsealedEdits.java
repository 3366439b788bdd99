package io.syncline.sim.history;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.RowId;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.UnsealedEdit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The audited edits in one replica's outbox, and the bounds that their timestamps must keep. */
final class UnsealedEdits {
  private final PublishedSchema schema;
  private final List<StatementEffect> unauditedEffects = new ArrayList<>();
  private final NavigableMap<Long, AuditedEdit> editsBySequence = new TreeMap<>();

  /**
   * The greatest clock that a site has certainly merged or sealed, and the greatest it has seen.
   */
  record SeenClocks(long appliedClock, long receivedClock) {}

  /**
   * An edit with its timestamp at the audit, and its site's state when it was made.
   *
   * @param changeMillis for a repair, the wall time of the last statement that changed its row, or
   *     0
   * @param maxRepairClock for a repair, the bound that the last write attempt on its row sets
   */
  private record AuditedEdit(
      Edit edit,
      SeenClocks seenClocks,
      long wallMillis,
      OptionalLong changeMillis,
      long maxRepairClock) {}

  UnsealedEdits(PublishedSchema schema) {
    this.schema = schema;
  }

  UnsealedEdits copyEdits() {
    UnsealedEdits copy = new UnsealedEdits(schema);
    copy.unauditedEffects.addAll(unauditedEffects);
    copy.editsBySequence.putAll(editsBySequence);
    return copy;
  }

  void addEffects(List<StatementEffect> effects) {
    unauditedEffects.addAll(effects);
  }

  boolean isEmpty() {
    return editsBySequence.isEmpty();
  }

  void clear() {
    editsBySequence.clear();
  }

  /** Audits the statements since the previous audit, and returns whether there were any. */
  boolean auditStatements(Replica replica, SeenClocks seenClocks) {
    if (unauditedEffects.isEmpty()) {
      return false;
    }
    NavigableMap<Long, Edit> edits = readReconciledOutbox(replica);
    edits.keySet().removeAll(editsBySequence.keySet());
    CaptureAuditor.checkCapturedEdits(unauditedEffects, edits);
    edits.forEach(
        (sequence, edit) ->
            editsBySequence.put(
                sequence,
                new AuditedEdit(
                    edit,
                    seenClocks,
                    findWallMillis(sequence),
                    findChangeMillis(sequence, edit),
                    computeMaxRepairClock(replica, sequence, edit))));
    unauditedEffects.clear();
    return true;
  }

  /**
   * Returns the audited edits with their present timestamps, which restamping can change.
   *
   * @param hadClockError whether the site's clock has stepped since the oldest of the edits
   */
  List<Edit> readEdits(Replica replica, boolean hadClockError) {
    NavigableMap<Long, Edit> edits = readReconciledOutbox(replica);
    if (!edits.keySet().equals(editsBySequence.keySet())) {
      throw new PropertyViolationException(
          Text.format(
              "the outbox changed after the audit: %s, expected %s", edits, editsBySequence));
    }
    long previousClock = 0;
    Map<RowId, List<Edit>> editsByRow = new HashMap<>();
    for (Map.Entry<Long, Edit> entry : edits.entrySet()) {
      AuditedEdit audited = Objects.requireNonNull(editsBySequence.get(entry.getKey()));
      Edit edit = entry.getValue();
      List<Edit> rowEdits = editsByRow.computeIfAbsent(edit.rowId(), id -> new ArrayList<>());
      long rowClock =
          rowEdits.stream()
              .filter(earlier -> mustFollow(edit, earlier))
              .mapToLong(earlier -> earlier.time().clock())
              .max()
              .orElse(0);
      checkEdit(edit, audited, previousClock, rowClock, hadClockError);
      rowEdits.add(edit);
      previousClock = Math.max(previousClock, edit.time().clock());
    }
    if (edits.values().stream().map(Edit::time).distinct().count() != edits.size()) {
      throw new PropertyViolationException("two edits have one timestamp: " + edits);
    }
    return List.copyOf(edits.values());
  }

  /** Returns how many of {@code edits}, from {@link #readEdits}, precede their wall time. */
  long countRestampedEdits(List<Edit> edits) {
    List<AuditedEdit> audited = List.copyOf(editsBySequence.values());
    long restampedCount = 0;
    for (int index = 0; index < edits.size(); index++) {
      long wallClock = getMinWallClock(audited.get(index));
      restampedCount += edits.get(index).time().clock() < wallClock ? 1 : 0;
    }
    return restampedCount;
  }

  private static void checkEdit(
      Edit edit, AuditedEdit audited, long previousClock, long rowClock, boolean hadClockError) {
    Edit original = audited.edit();
    if (!original.equals(new Edit(edit.kind(), edit.rowId(), original.time(), edit.values()))) {
      throw new PropertyViolationException(
          Text.format("an edit changed after the audit: %s, expected %s", edit, original));
    }
    SeenClocks seen = audited.seenClocks();
    long wallClock = Timestamp.toClock(audited.wallMillis());
    long minimumClock =
        Math.max(
            Math.max(
                    audited.changeMillis().isPresent() ? rowClock : previousClock,
                    seen.appliedClock())
                + 1,
            hadClockError ? 0 : getMinWallClock(audited));
    long maximumClock = Math.max(Math.max(previousClock, seen.receivedClock()) + 1, wallClock);
    if (!hadClockError) {
      maximumClock =
          Math.min(
              maximumClock,
              Math.max(
                  audited.maxRepairClock(),
                  roundUpClock(Math.max(rowClock, seen.receivedClock()))));
    }
    if (edit.time().clock() < minimumClock || edit.time().clock() > maximumClock) {
      throw new PropertyViolationException(
          Text.format(
              "timestamp out of bounds: %s, minimumClock=%d, maximumClock=%d",
              edit, minimumClock, maximumClock));
    }
  }

  /** A repair may precede an UPDATE that its site made later, unless it corrects that UPDATE. */
  private static boolean mustFollow(Edit edit, Edit earlier) {
    return earlier.kind() != Edit.Kind.UPDATE
        || edit.kind() == Edit.Kind.DELETE
        || (edit.kind() == Edit.Kind.UPDATE
            && !Collections.disjoint(edit.values().keySet(), earlier.values().keySet()));
  }

  /** Returns whether {@code effect} changed the existence of the row, or a cell of an UPDATE. */
  private static boolean changesTargetOf(Edit edit, StatementEffect effect) {
    var before = effect.before().rows().get(edit.rowId());
    var after = effect.after().rows().get(edit.rowId());
    if (before == null || after == null) {
      return (before == null) != (after == null);
    }
    return edit.kind() == Edit.Kind.UPDATE
        && edit.values().keySet().stream()
            .anyMatch(columnId -> !Objects.equals(before.get(columnId), after.get(columnId)));
  }

  private static long getMinWallClock(AuditedEdit audited) {
    return Timestamp.toClock(audited.changeMillis().orElse(audited.wallMillis()));
  }

  private OptionalLong findChangeMillis(long sequence, Edit edit) {
    if (sequence <= unauditedEffects.get(unauditedEffects.size() - 1).lastSequence()) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        unauditedEffects.stream()
            .filter(effect -> changesTargetOf(edit, effect))
            .mapToLong(StatementEffect::wallMillis)
            .reduce(0, (earlier, later) -> later));
  }

  /** Later statements that do not touch the row of a repair must not advance its timestamp. */
  private long computeMaxRepairClock(Replica replica, long sequence, Edit edit) {
    long lastSequence = unauditedEffects.get(unauditedEffects.size() - 1).lastSequence();
    long startSequence =
        sequence <= lastSequence ? 0 : findLastStartSequence(replica, edit.rowId(), lastSequence);
    if (startSequence == 0) {
      return Long.MAX_VALUE;
    }
    StatementEffect statement =
        unauditedEffects.stream()
            .filter(effect -> effect.lastSequence() >= startSequence)
            .findFirst()
            .orElseThrow();
    return roundUpClock(
        editsBySequence.headMap(statement.lastSequence(), true).values().stream()
            .mapToLong(earlier -> earlier.edit().time().clock())
            .reduce(Timestamp.toClock(statement.wallMillis()), Math::max));
  }

  /**
   * Returns the sequence of the last start record of {@code rowId} up to {@code maxSequence}, or 0
   * if each start of that row has its end record.
   */
  private long findLastStartSequence(Replica replica, RowId rowId, long maxSequence) {
    Catalog catalog = replica.getSchema().getCatalog();
    String sql =
        Text.format(
            "SELECT sequence, operation, %s FROM %s WHERE %s >= %d AND sequence <= ? ORDER BY sequence DESC",
            OutboxSql.listSlots(OutboxRecordKind.SLOT_COUNT),
            OutboxSql.TABLE,
            OutboxRecordKind.KIND_SQL,
            OutboxRecordKind.INSERT_START.code);
    long startSequence = 0;
    int unfinishedCount = 0;
    try (Statement records = replica.getDatabase().prepare(sql)) {
      records.bindAll(maxSequence);
      while (records.step()) {
        Table table = catalog.getTable(OutboxRecordKind.getId(records.getLong(1)));
        boolean isStart = OutboxRecordKind.fromOperation(records.getLong(1)).isStart();
        int keyIndex = isStart ? 3 : 2;
        List<Value> key =
            IntStream.range(keyIndex, keyIndex + table.getKeyColumns().size())
                .mapToObj(records::getValue)
                .toList();
        if (!table.isDropped()
            && !key.contains(Value.NULL)
            && EditConverter.convertEdit(
                    RowState.ofDelete(RowKey.of(table, key), Timestamp.ZERO),
                    table,
                    schema.getVersion(catalog.getVersion()))
                .rowId()
                .equals(rowId)) {
          startSequence = Math.max(startSequence, isStart ? records.getLong(0) : 0);
          unfinishedCount += isStart ? 1 : -1;
        }
      }
    }
    return unfinishedCount > 0 ? startSequence : 0;
  }

  /** Returns the greatest clock in the millisecond of the successor of {@code clock}. */
  private static long roundUpClock(long clock) {
    return Timestamp.toClock(Timestamp.toEpochMillis(clock + 1) + 1) - 1;
  }

  /** A repair follows all statements, and is no later than the last one that reached the outbox. */
  private long findWallMillis(long sequence) {
    long lastSequence = unauditedEffects.get(unauditedEffects.size() - 1).lastSequence();
    return unauditedEffects.stream()
        .filter(effect -> effect.lastSequence() >= Math.min(sequence, lastSequence))
        .findFirst()
        .orElseThrow()
        .wallMillis();
  }

  /** Rolls the reconciliation back, so that a merge or seal that omits it is still detected. */
  private NavigableMap<Long, Edit> readReconciledOutbox(Replica replica) {
    Database database = replica.getDatabase();
    return database.callInTransaction(
        () -> {
          database.execute("SAVEPOINT audit");
          replica.getOutbox().reconcileRows(replica.getSchema().getCatalog());
          NavigableMap<Long, Edit> edits = readOutbox(replica);
          database.execute("ROLLBACK TO audit");
          return edits;
        });
  }

  private NavigableMap<Long, Edit> readOutbox(Replica replica) {
    NavigableMap<Long, Edit> edits = new TreeMap<>();
    try (EditCursor cursor = replica.getOutbox().readEdits(replica.getSchema().getCatalog())) {
      while (cursor.hasNext()) {
        UnsealedEdit edit = cursor.next();
        Catalog catalog = schema.getMigration(edit.schemaVersion()).getCatalog();
        edits.put(
            edit.sequence(),
            EditConverter.convertEdit(
                edit.change(),
                catalog.getTable(edit.tableId()),
                schema.getVersion(edit.schemaVersion())));
      }
    }
    return edits;
  }
}
