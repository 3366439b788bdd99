package io.syncline.sim.simulation.check;

import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.sim.model.ConflictModel;
import io.syncline.sim.model.ConflictModel.Expectation;
import io.syncline.sim.model.ConflictModel.RowEdit;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import io.syncline.sim.simulation.workload.ItemColumn;
import io.syncline.sim.simulation.workload.ItemEdit;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import io.syncline.storage.conflict.Conflicts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P9: each site lists its writes that lost to one whose author had not seen them, and no others.
 */
final class ConflictListChecker implements PromiseChecker {
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  @Override
  public String getPromiseName() {
    return "P9";
  }

  @Override
  public void checkHistory(History history) {
    ConflictModel<Integer> model = new ConflictModel<>();
    List<RowEdit<Integer>> rowEdits = new ArrayList<>();
    Set<Object> exemptRowIds = new HashSet<>();
    for (Transaction transaction : history.transactions()) {
      Map<RowId, Map<Integer, SqlValue>> rows = new HashMap<>(transaction.before().rows());
      Map<Integer, Integer> firstIds = mapFirstIds(transaction.before());
      for (ItemEdit edit : transaction.edits()) {
        Map<Integer, SqlValue> row = new HashMap<>(rows.getOrDefault(edit.rowId(), Map.of()));
        boolean isDelete = edit.kind() == Edit.Kind.DELETE;
        rowEdits.add(
            new RowEdit<>(
                edit.id(),
                transaction.getAuthor(),
                edit.rowId(),
                isDelete
                    ? null
                    : edit.values().keySet().stream()
                        .map(firstIds::get)
                        .collect(Collectors.toSet()),
                parseEditIds(row, firstIds),
                otherId -> otherId < edit.id() && transaction.after().editIds().get(otherId)));
        row.putAll(edit.values());
        rows.put(edit.rowId(), isDelete ? Map.of() : row);
        // The edit was lost with a disk, or two copies can have restamped it differently.
        if (!history.editTimes().containsKey(edit.id())
            || (!history.hasUniqueTime(edit.id()) && !history.clockFaultHosts().isEmpty())) {
          exemptRowIds.add(edit.rowId());
        }
      }
    }
    rowEdits.removeIf(edit -> exemptRowIds.contains(edit.rowId()));
    rowEdits.forEach(model::addEdit);
    for (ConflictList list : history.conflictLists()) {
      for (RowEdit<Integer> edit : rowEdits) {
        if (list.observation().ownEditIds().get(edit.id())
            && list.observation().isSubscribed(edit.id())) {
          checkEdit(history, model, list, edit);
        }
      }
    }
  }

  private static void checkEdit(
      History history, ConflictModel<Integer> model, ConflictList list, RowEdit<Integer> edit) {
    Observation observation = list.observation();
    EditTime time = Objects.requireNonNull(history.editTimes().get(edit.id()));
    Map<Integer, Integer> firstIds = mapFirstIds(observation);
    Map<Integer, Integer> shownIds =
        parseEditIds(observation.rows().getOrDefault(edit.rowId(), Map.of()), firstIds);
    Set<Integer> columnIds = Objects.requireNonNullElse(edit.columnIds(), Set.of());
    for (int columnId : firstIds.values()) {
      if (columnIds.contains(columnId)) {
        boolean isShown = edit.id().equals(shownIds.get(columnId));
        Expectation expectation =
            model.judgeWrite(
                edit,
                columnId,
                isShown,
                otherId -> !time.isAfter(history.editTimes().getOrDefault(otherId, EditTime.ZERO)));
        String kind = findKind(list, columnId, edit.id());
        boolean mayBePurged =
            observation.epochMillis() - Timestamp.toEpochMillis(time.clock())
                > Conflicts.RETENTION_MILLIS;
        boolean mayBeMissing = mayBePurged || hasLeftPartition(history, edit.id());
        if (!expectation.allowsKind(kind, !isShown) && !(kind == null && mayBeMissing)) {
          throw new ViolationException(
              Text.format(
                  "%s lists column %s of edit %d with kind=%s, expected %s",
                  observation, columnId, edit.id(), kind, expectation));
        }
      }
    }
  }

  /** A site learns of no loss in a partition while it does not hold it. */
  private static boolean hasLeftPartition(History history, int editId) {
    return history.observations().stream()
        .anyMatch(
            observation ->
                observation.ownEditIds().get(editId) && !observation.isSubscribed(editId));
  }

  private static @Nullable String findKind(ConflictList list, int firstId, int editId) {
    return list.observation().columns().stream()
        .map(ConflictListChecker::listIds)
        .filter(ids -> ids.contains(firstId))
        .flatMap(List::stream)
        .flatMap(id -> Stream.ofNullable(list.kindsByValue().get(id + ":e" + editId)))
        .findFirst()
        .orElse(null);
  }

  /** Maps each column's id to the id that it had before its transforms. */
  private static Map<Integer, Integer> mapFirstIds(Observation observation) {
    return observation.columns().stream()
        .collect(Collectors.toMap(ItemColumn::id, column -> Collections.min(listIds(column))));
  }

  private static List<Integer> listIds(ItemColumn column) {
    return NUMBER
        .matcher(column.defaultText())
        .results()
        .map(match -> Integer.valueOf(match.group()))
        .toList();
  }

  /** Returns the edit that each value names, by its column's first id. A default names none. */
  private static Map<Integer, Integer> parseEditIds(
      Map<Integer, SqlValue> row, Map<Integer, Integer> firstIds) {
    Map<Integer, Integer> editIds = new HashMap<>();
    row.forEach(
        (columnId, value) -> {
          int index = value.bytes().indexOf(":e");
          if (index >= 0) {
            editIds.put(
                Objects.requireNonNull(firstIds.get(columnId)),
                Integer.parseInt(value.bytes().substring(index + 2)));
          }
        });
    return editIds;
  }
}
