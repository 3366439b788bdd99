package io.syncline.sim.history;

import io.syncline.core.util.Text;
import io.syncline.sim.history.StatementGenerator.GeneratedStatement;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks captured edits against what the statements did to the tables. Only edits that pass reach
 * the reference model, so the model cannot inherit a gap in capture.
 */
final class CaptureAuditor {
  private CaptureAuditor() {}

  /**
   * Audits the consecutive statements between two merges, seals or migrations.
   *
   * @param editsBySequence their edits, followed by the repairs that capture appended
   */
  static void checkCapturedEdits(
      List<StatementEffect> effects, NavigableMap<Long, Edit> editsBySequence) {
    long previousSequence = 0;
    for (StatementEffect effect : effects) {
      checkStatement(
          effect,
          List.copyOf(
              editsBySequence
                  .subMap(previousSequence, false, effect.lastSequence(), true)
                  .values()));
      previousSequence = effect.lastSequence();
    }
    checkReplay(
        effects.get(0).before(),
        List.copyOf(editsBySequence.values()),
        effects.get(effects.size() - 1).after());
  }

  /**
   * A trigger can change a value and change it back, or keep a write from being recorded until the
   * repair, so only a statement without indirect writes is checked by itself.
   */
  private static void checkStatement(StatementEffect effect, List<Edit> edits) {
    if (effect.hasIndirectWrites()) {
      return;
    }
    GeneratedStatement statement = effect.statement();
    checkOnlyChangesAreWritten(effect, edits);
    if (!mayNeedRepair(effect)) {
      checkReplay(effect.before(), edits, effect.after());
    }
    long insertCount = edits.stream().filter(edit -> edit.kind() == Edit.Kind.INSERT).count();
    if (statement.insertsEveryChangedRow()
        && insertCount != effect.changeCount()
        && effect.changeCount() > 0) {
      throw new PropertyViolationException(
          Text.format(
              "wrong insert count: %s inserted %d rows, but captured %s",
              statement.sql(), effect.changeCount(), edits));
    }
  }

  /**
   * Triggers cannot see what REPLACE does after they ran (a default for NULL, a row with the same
   * hidden rowid), nor a key that changes between 0.0 and -0.0.
   */
  private static boolean mayNeedRepair(StatementEffect effect) {
    String sql = effect.statement().sql();
    return sql.startsWith("UPDATE OR REPLACE")
        || (sql.startsWith("UPDATE")
            && effect.before().rows().keySet().stream()
                .anyMatch(rowId -> rowId.key().contains(SqlValue.of(0))));
  }

  /** One statement can write a row twice, so each edit is compared with the row just before it. */
  private static void checkOnlyChangesAreWritten(StatementEffect effect, List<Edit> edits) {
    String sql = effect.statement().sql();
    boolean isNoOp = !sql.startsWith("INSERT") && effect.before().equals(effect.after());
    Map<RowId, Map<Integer, SqlValue>> rows = new LinkedHashMap<>(effect.before().rows());
    for (Edit edit : edits) {
      Map<Integer, SqlValue> row = rows.get(edit.rowId());
      boolean writesUnchangedValue =
          edit.kind() == Edit.Kind.UPDATE
              && (row == null
                  || edit.values().entrySet().stream().anyMatch(row.entrySet()::contains));
      if (isNoOp || writesUnchangedValue) {
        throw new PropertyViolationException(
            Text.format("captured a write that changed nothing: %s on %s by %s", edit, row, sql));
      }
      applyEdit(edit, rows);
    }
  }

  private static void checkReplay(TableContents before, List<Edit> edits, TableContents after) {
    Map<RowId, Map<Integer, SqlValue>> rows = new LinkedHashMap<>(before.rows());
    edits.forEach(edit -> applyEdit(edit, rows));
    TableContents replayed = new TableContents(rows);
    if (!replayed.equals(after)) {
      replayed.checkEquals(
          after, Set.of(), "the captured edits give other rows than the SQL " + edits);
    }
  }

  private static void applyEdit(Edit edit, Map<RowId, Map<Integer, SqlValue>> rows) {
    Map<Integer, SqlValue> row = rows.get(edit.rowId());
    if (edit.kind() == Edit.Kind.DELETE) {
      rows.remove(edit.rowId());
    } else if (edit.kind() == Edit.Kind.INSERT) {
      rows.put(edit.rowId(), edit.values());
    } else if (row != null) {
      Map<Integer, SqlValue> updatedRow = new TreeMap<>(row);
      updatedRow.putAll(edit.values());
      rows.put(edit.rowId(), updatedRow);
    }
  }
}
