package io.syncline.sim.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides from true causality which writes {@code syncline_conflicts} must list. It uses what each
 * author had received and could read, and none of Syncline's metadata.
 *
 * @param <E> identifies an edit, or a transaction that edits each row once
 */
public final class ConflictModel<E> {
  private final Map<Object, List<RowEdit<E>>> editsByRow = new HashMap<>();

  /**
   * An edit of one row.
   *
   * @param columnIds the written columns; null for a DELETE
   * @param shownEdits by column id, the edit whose value the author's table had before
   * @param isReceived whether the author's site had applied another edit
   */
  public record RowEdit<E>(
      E id,
      Object author,
      Object rowId,
      @Nullable Set<Integer> columnIds,
      Map<Integer, E> shownEdits,
      Predicate<E> isReceived) {
    boolean writesColumn(int columnId) {
      return columnIds == null || columnIds.contains(columnId);
    }
  }

  /** What the list must say of a write once every edit has arrived. */
  public enum Expectation {
    /** It lost, and nobody who saw it replaced it. */
    LISTED,
    /** It shows, or only sites that had received it wrote after it. */
    UNLISTED,
    /**
     * One site replaced it knowingly, and another wrote concurrently; or it was perhaps never sent.
     */
    EITHER;

    /**
     * Returns whether the list is right.
     *
     * @param kind the listed kind, or null
     * @param hasLoadedSnapshot whether the write's site may have missed the write that replaced it
     */
    public boolean allowsKind(@Nullable String kind, boolean hasLoadedSnapshot) {
      return switch (this) {
        case LISTED -> kind != null;
        case UNLISTED -> kind == null || (hasLoadedSnapshot && kind.equals("undetermined"));
        case EITHER -> true;
      };
    }
  }

  public void addEdit(RowEdit<E> edit) {
    editsByRow.computeIfAbsent(edit.rowId, rowId -> new ArrayList<>()).add(edit);
  }

  /**
   * Judges the write of {@code edit} to {@code columnId}.
   *
   * @param isShown whether the final table has its value
   * @param mayBeLater whether another edit can have a later timestamp than {@code edit}
   */
  public Expectation judgeWrite(
      RowEdit<E> edit, int columnId, boolean isShown, Predicate<E> mayBeLater) {
    if (isShown) {
      return Expectation.UNLISTED;
    }
    List<RowEdit<E>> others =
        editsByRow.getOrDefault(edit.rowId, List.of()).stream()
            .filter(other -> !other.id.equals(edit.id) && other.writesColumn(columnId))
            .toList();
    if (others.stream().noneMatch(other -> edit.id.equals(other.shownEdits.get(columnId)))) {
      return mayBeFolded(edit, others) ? Expectation.EITHER : Expectation.LISTED;
    }
    return others.stream()
            .anyMatch(other -> mayBeLater.test(other.id) && !other.isReceived.test(edit.id))
        ? Expectation.EITHER
        : Expectation.UNLISTED;
  }

  /** Returns whether the author wrote the column again before any other site had {@code edit}. */
  private boolean mayBeFolded(RowEdit<E> edit, List<RowEdit<E>> others) {
    return others.stream()
        .filter(next -> next.author.equals(edit.author) && next.isReceived.test(edit.id))
        .limit(1)
        .anyMatch(
            next ->
                editsByRow.values().stream()
                    .flatMap(List::stream)
                    .noneMatch(
                        other ->
                            !other.author.equals(edit.author)
                                && other.isReceived.test(edit.id)
                                && !other.isReceived.test(next.id)));
  }
}
