package io.syncline.sim.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReferenceModelTest {
  private static final RowId ROW_ID = RowId.of(1, SqlValue.of(1));
  private static final Map<Integer, SqlValue> DEFAULTS = createRow(null, "default");

  @Test
  void showsLatestWriteOfEachColumn() {
    assertThat(
            evaluateEdits(
                Edit.createUpdate(ROW_ID, createTime(3), Map.of(1, SqlValue.of("later"))),
                Edit.createInsert(ROW_ID, createTime(1), createRow("first", "first")),
                Edit.createUpdate(ROW_ID, createTime(2), createRow("earlier", "earlier"))))
        .contains(createRow("later", "earlier"));
  }

  @Test
  void keepsRowDeletedAfterLaterUpdate() {
    assertThat(
            evaluateEdits(
                Edit.createInsert(ROW_ID, createTime(1), createRow("a", "b")),
                Edit.createDelete(ROW_ID, createTime(2)),
                Edit.createUpdate(ROW_ID, createTime(3), createRow("c", "d"))))
        .isEmpty();
  }

  @Test
  void showsDefaultForColumnLastWrittenBeforeDelete() {
    assertThat(
            evaluateEdits(
                Edit.createInsert(ROW_ID, createTime(1), createRow("old", "old")),
                Edit.createDelete(ROW_ID, createTime(2)),
                Edit.createInsert(ROW_ID, createTime(3), Map.of(1, SqlValue.of("new")))))
        .contains(createRow("new", "default"));
  }

  @Test
  void resolvesEqualTimestampsByValueAndPrefersDelete() {
    Edit insert = Edit.createInsert(ROW_ID, createTime(1), createRow(9, "b"));

    assertThat(evaluateEdits(insert, Edit.createInsert(ROW_ID, createTime(1), createRow(1.0, "a"))))
        .contains(createRow(1.0, "b"));
    assertThat(evaluateEdits(insert, Edit.createDelete(ROW_ID, createTime(1)))).isEmpty();
  }

  @Test
  void treatsAdoptedRowAsInsertAtTimeZero() {
    ReferenceModel model = new ReferenceModel();
    model.addEdit(Edit.createUpdate(ROW_ID, createTime(1), Map.of(1, SqlValue.of("updated"))));

    assertThat(model.evaluateRow(ROW_ID, createRow("adopted", "adopted"), DEFAULTS))
        .contains(createRow("updated", "adopted"));
    assertThat(model.evaluateRow(ROW_ID, null, DEFAULTS)).isEmpty();
  }

  private static Optional<Map<Integer, SqlValue>> evaluateEdits(Edit... edits) {
    ReferenceModel model = new ReferenceModel();
    List.of(edits).forEach(model::addEdit);
    return Optional.ofNullable(model.evaluateTable(ROW_ID.tableId(), DEFAULTS).get(ROW_ID));
  }

  private static EditTime createTime(long clock) {
    return new EditTime(clock, 1);
  }

  private static Map<Integer, SqlValue> createRow(Object firstValue, Object secondValue) {
    return Map.of(1, SqlValue.of(firstValue), 2, SqlValue.of(secondValue));
  }
}
