package io.syncline.storage.conflict;

import static io.syncline.storage.conflict.SiteWrite.DELETE_COLUMN_ID;
import static io.syncline.storage.conflict.SiteWrite.INSERT_COLUMN_ID;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.conflict.Conflict.Kind;
import io.syncline.storage.conflict.DeliveryTimes.Reception;
import io.syncline.storage.conflict.SiteWrite.Loss;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Classifies this site's writes to one row. The earliest later write or DELETE decides, so the
 * order of arrival has no effect, and any write that names the site's as replaced clears it.
 */
final class ConflictRules {
  private final Table table;
  private final @Nullable RowState clock;

  /** The clock, if any, and then the changes. */
  private final List<RowState> states = new ArrayList<>();

  private final RowState merged;
  private final DeliveryTimes deliveries;
  private final RestoredEdits restoredEdits;
  private final FoldedEdits foldedEdits;
  private final SealedRows ownRows;
  private final boolean isSnapshot;

  /**
   * Creates the rules for one merge of a row.
   *
   * @param clock the row's clock before the merge
   * @param changes each batch's change to the row
   * @param merged the join of both
   * @param isSnapshot whether the changes are row clocks, which omit the writes that were replaced
   */
  ConflictRules(
      Table table,
      @Nullable RowState clock,
      List<RowState> changes,
      RowState merged,
      DeliveryTimes deliveries,
      RestoredEdits restoredEdits,
      FoldedEdits foldedEdits,
      SealedRows ownRows,
      boolean isSnapshot) {
    this.ownRows = ownRows;
    this.foldedEdits = foldedEdits;
    this.restoredEdits = restoredEdits;
    this.isSnapshot = isSnapshot;
    this.deliveries = deliveries;
    this.table = table;
    this.clock = clock;
    this.merged = merged;
    if (clock != null) {
      states.add(clock);
    }
    states.addAll(changes);
  }

  private record LaterWrite(
      RowState state, Timestamp time, Timestamp replacedTime, boolean isDelete) {}

  /**
   * Returns the cell that lost by value to one with the timestamp of {@code write}, or null. Only
   * two copies of one site write such cells.
   *
   * @param sealedRows gives the site's own changes, of which the clock may no longer have the cell
   */
  @Nullable Cell findTieLoser(
      SiteWrite write, Function<Cell, Value> valueReader, Supplier<List<RowState>> sealedRows) {
    List<RowState> rows = states;
    if (write.cell().value() != null
        && listLaterWrites(write.cell(), states).stream()
            .anyMatch(later -> later.replacedTime.equals(write.cell().timestamp()))) {
      rows = new ArrayList<>(states);
      rows.addAll(sealedRows.get());
    }
    Cell first = null;
    for (RowState state : rows) {
      Cell cell = state.findCell(write.cell().columnId());
      // The table holds the derived value instead of that of a superseded cell.
      if (cell == null || !write.isSameWrite(cell) || isSuperseded(table, cell, state)) {
        continue;
      } else if (cell.value() == null && table.getColumn(cell.columnId()).isDropped()) {
        continue; // The value of a hidden column is collected with its clock.
      }
      if (first == null) {
        first = cell;
      } else if (!valueReader.apply(first).equals(valueReader.apply(cell))) {
        return valueReader.apply(first).compareTo(valueReader.apply(cell)) < 0 ? first : cell;
      }
    }
    return null;
  }

  static Loss classifyTie(Cell loser) {
    return new Loss(
        ReplacedTime.isMissingRow(loser.replacedTime()) ? Kind.DUPLICATE_KEY : Kind.OVERWRITTEN,
        loser.timestamp());
  }

  /** Returns whether a later cell in {@code row} hides {@code cell}, across a column transform. */
  static boolean isSuperseded(Table table, Cell cell, RowState row) {
    return isTransformed(table, cell.columnId())
        && listColumnCells(table, row, cell.columnId()).stream()
            .anyMatch(other -> isLaterWrite(other, cell));
  }

  /**
   * Returns the cells of {@code row} for {@code columnId} and for the columns that a migration has
   * turned it into or from.
   */
  static List<Cell> listColumnCells(Table table, RowState row, int columnId) {
    if (isTransformed(table, columnId)) {
      return row.cells().stream()
          .filter(cell -> isSameColumn(table, columnId, cell.columnId()))
          .toList();
    }
    Cell cell = row.findCell(columnId);
    return cell == null ? List.of() : List.of(cell);
  }

  /**
   * Any other cell with site id 0 than a recovered one is no write, but a lower bound for a
   * collected clock.
   */
  private static boolean isLaterWrite(Cell other, Cell cell) {
    return (other.timestamp().siteId() != 0 || other.timestamp().isRecoveryTime())
        && other.timestamp().isAfter(cell.timestamp());
  }

  private static boolean isTransformed(Table table, int columnId) {
    return table.getLineage().hasDerivedColumns()
        && columnId > INSERT_COLUMN_ID
        && (table.getColumn(columnId).isDropped()
            || table.getColumn(columnId).derivation() != null);
  }

  /** Returns whether the ids are equal, or a migration has replaced one by the other. */
  private static boolean isSameColumn(Table table, int columnId, int otherColumnId) {
    return columnId == otherColumnId
        || table
            .getLineage()
            .replaces(Math.max(columnId, otherColumnId), Math.min(columnId, otherColumnId));
  }

  /** Returns the conflict to list for {@code write} after the merge, or null if it has none. */
  @Nullable Loss classifyWrite(SiteWrite write, @Nullable RowState unsealedEdits) {
    Cell cell = write.cell();
    Loss listed = write.loss();
    if (cell.columnId() == DELETE_COLUMN_ID) {
      return classifyDelete(write);
    } else if (listed != null && cell.timestamp().equals(listed.winnerTime())) {
      return listed; // A write that names this timestamp replaced the winner of the tie.
    }
    List<LaterWrite> laterWrites = listLaterWrites(cell, states);
    if (listed != null
        && (laterWrites.isEmpty() || write.isCollected())
        && unsealedEdits != null
        && !listLaterWrites(cell, List.of(unsealedEdits)).isEmpty()) {
      return listed; // The table does not show the write. The seal classifies it.
    } else if (laterWrites.stream().anyMatch(later -> isKnownToAuthor(write, later))) {
      return null;
    }
    Loss loss =
        laterWrites.isEmpty()
            ? classifyLatestWrite(cell, listed)
            : classifyReplacedWrite(
                cell, listed, Collections.min(laterWrites, Comparator.comparing(LaterWrite::time)));
    if (loss == null || loss.equals(Loss.COLLECTED)) {
      return loss;
    }
    boolean isUndetermined =
        loss.kind() == Kind.TRACKED
            ? (isSnapshot && !loss.equals(listed)) || hasNewEarlierDelete(cell)
            : laterWrites.stream().anyMatch(this::lacksReplacedTime)
                || (!loss.equals(listed)
                    && (mayBeFoldedByCopy(cell.timestamp(), loss.winnerTime())
                        || laterWrites.stream().anyMatch(later -> hidesSuccessor(cell, later))));
    return isUndetermined ? new Loss(Kind.UNDETERMINED, loss.winnerTime()) : loss;
  }

  /**
   * Revises the {@code loss} of a late {@code write} to a corrected migration that has inserted its
   * key. The correction restores or lists the write, so it is tracked until the next write of an
   * application decides.
   *
   * @param hasEqualValue tests whether a cell has the value of {@code write}
   */
  @Nullable Loss reclassifyLateWrite(SiteWrite write, Loss loss, Predicate<Cell> hasEqualValue) {
    Cell cell = write.cell();
    Timestamp migrationTime = loss.winnerTime();
    boolean isNewLoss =
        write.loss() == null
            && (loss.kind() == Kind.DUPLICATE_KEY || loss.kind() == Kind.OVERWRITTEN)
            && states.stream().anyMatch(state -> Objects.equals(migrationTime, state.insertTime()));
    if (cell.columnId() == DELETE_COLUMN_ID || !(isNewLoss || loss.kind() == Kind.TRACKED)) {
      return loss;
    }
    LaterWrite next =
        listLaterWrites(cell, states).stream()
            .filter(later -> !Migration.isReservedSiteId(later.time.siteId()))
            .min(Comparator.comparing(LaterWrite::time))
            .orElse(null);
    if (next == null) {
      return new Loss(Kind.TRACKED, migrationTime);
    } else if (CorrectionConfirmations.isCorrection(next.replacedTime.siteId())) {
      return null;
    } else if (!next.replacedTime.equals(migrationTime)) {
      return classifyReplacedWrite(cell, null, next);
    }
    // The migration's row needs no correction where it equals the late one.
    boolean isSeen =
        cell.columnId() == INSERT_COLUMN_ID
            || next.time.siteId() == cell.timestamp().siteId()
            || states.stream()
                .map(state -> state.findCell(cell.columnId()))
                .filter(other -> other != null && other.timestamp().equals(migrationTime))
                .anyMatch(hasEqualValue);
    return isSeen ? null : new Loss(next.isDelete ? Kind.DELETED : Kind.OVERWRITTEN, next.time);
  }

  /**
   * Unlike a batch, a snapshot does not have the {@link FoldedEdits} of another copy of this site.
   */
  boolean mayBeFoldedByCopy(Timestamp time, @Nullable Timestamp winnerTime) {
    return winnerTime != null
        && winnerTime.siteId() == time.siteId()
        && winnerTime.isAfter(time)
        && (isSnapshot || foldedEdits.mayLackFolds(winnerTime));
  }

  /** Returns whether the table of the author of {@code later} certainly showed {@code write}. */
  private boolean isKnownToAuthor(SiteWrite write, LaterWrite later) {
    Timestamp time = write.cell().timestamp();
    return later.replacedTime.equals(time)
        || (write.isCollected()
            && later.time.siteId() == time.siteId()
            && later.replacedTime.clock() == 0
            && isSealedLocally(later))
        || (!followsOtherWrite(write, later) && foldedEdits.isFoldedInto(time, later.time))
        || restoredEdits.isExportedBefore(time, later.time);
  }

  /** Returns whether this file, and not another copy of the site, has made {@code later}. */
  private boolean isSealedLocally(LaterWrite later) {
    return (foldedEdits.isSealing() && !later.state.equals(clock))
        || ownRows.mayContainWrite(merged.key(), later.time);
  }

  /**
   * Returns whether a third write had replaced {@code write} before {@code later} was made. That
   * write decides, unless it has been merged and replaced before this file received {@code write}.
   */
  private boolean followsOtherWrite(SiteWrite write, LaterWrite later) {
    Cell cell = write.cell();
    Loss listed = write.loss();
    Timestamp winnerTime = listed == null ? null : listed.winnerTime();

    return later.replacedTime.isAfter(cell.timestamp())
        && (winnerTime != null
            ? !winnerTime.isAfter(later.time)
            : clock != null && SeenRows.hasTimestamp(clock, cell));
  }

  boolean hasLaterWrite(Cell cell) {
    return !listLaterWrites(cell, states).isEmpty();
  }

  /** Returns whether {@code cell} was folded into a later write or DELETE in {@code sealedRows}. */
  boolean hasFoldedSuccessor(Cell cell, List<RowState> sealedRows) {
    return listLaterWrites(cell, sealedRows).stream()
        .anyMatch(later -> foldedEdits.isFoldedInto(cell.timestamp(), later.time));
  }

  /**
   * Returns whether {@code later} replaced a write after {@code cell} that a snapshot omits. That
   * write can have replaced {@code cell} knowingly.
   */
  private boolean hidesSuccessor(Cell cell, LaterWrite later) {
    return isSnapshot
        && later.replacedTime.isAfter(cell.timestamp())
        && !isReceivedInvisibly(cell, later)
        && !later.replacedTime.equals(later.state.deleteTime());
  }

  /** Release 0.1.0 does not say what a write replaced. */
  private boolean lacksReplacedTime(LaterWrite later) {
    return !isSnapshot
        && later.replacedTime.equals(ReplacedTime.UNKNOWN)
        && !later.state.equals(clock);
  }

  /** Such a DELETE can have hidden {@code cell} from an author that had received it. */
  private boolean hasNewEarlierDelete(Cell cell) {
    Timestamp deleteTime = merged.deleteTime();
    return deleteTime != null
        && cell.timestamp().isAfter(deleteTime)
        && (clock == null || deleteTime.isAfter(clock.deleteTime()));
  }

  private Loss classifyReplacedWrite(Cell cell, @Nullable Loss listed, LaterWrite earliest) {
    Timestamp listedTime = listed == null ? null : listed.winnerTime();
    boolean hasLaterWinner = listedTime != null && listedTime.isAfter(cell.timestamp());
    if (listed != null
        && listedTime != null
        && (earliest.state.equals(clock)
            || (hasLaterWinner && !listedTime.isAfter(earliest.time)))) {
      return listed;
    }
    Reception reception =
        judgeCollectedWrite(cell.timestamp(), earliest.time, earliest.replacedTime);
    if (reception == Reception.RECEIVED) {
      if (listed != null && listed.kind() == Kind.DELETED && !hasLaterWinner) {
        return listed;
      }
      boolean mayLackEarlierWrite =
          listed != null
              && listed.kind() != Kind.TRACKED
              && deliveries.mayBeInSnapshot(listedTime != null ? listedTime : cell.timestamp());
      return new Loss(mayLackEarlierWrite ? Kind.UNDETERMINED : Kind.TRACKED, earliest.time);
    }
    Kind kind = reception == Reception.UNKNOWN ? Kind.UNDETERMINED : chooseKind(cell, earliest);
    Loss earlierDelete =
        kind == Kind.DUPLICATE_KEY ? findEarlierDelete(cell, listed, earliest) : null;
    return earlierDelete != null ? earlierDelete : new Loss(kind, earliest.time);
  }

  /** Returns whether an author that does not name {@code writeTime} had collected its clock. */
  private Reception judgeCollectedWrite(
      Timestamp writeTime, Timestamp editTime, Timestamp replacedTime) {
    return ReplacedTime.hasHorizon(replacedTime)
        ? deliveries.judgeReception(writeTime, editTime, replacedTime)
        : Reception.NOT_RECEIVED;
  }

  private static boolean isTimeZero(Timestamp replacedTime) {
    return ReplacedTime.removeHorizon(replacedTime).equals(Timestamp.ZERO);
  }

  private @Nullable Loss classifyLatestWrite(Cell cell, @Nullable Loss listed) {
    if (!merged.isVisible()) {
      Timestamp deleteTime = merged.deleteTime();
      // An entry without a winner can be that of an update which was merged before its row.
      if (listed != null && (deleteTime == null || listed.winnerTime() != null)) {
        return listed;
      }
      return new Loss(deleteTime == null ? Kind.UNDETERMINED : Kind.DELETED, deleteTime);
    }
    // The winner is also absent if its column was dropped or its clock collected.
    boolean isShown =
        cell.columnId() == INSERT_COLUMN_ID
            ? cell.timestamp().equals(merged.insertTime())
            : SeenRows.hasTimestamp(merged, cell) && !precedesInsertOfSuccessor(cell);
    return isShown ? null : listed;
  }

  /** An INSERT on the new schema leaves the cell of a column that a corrected UPDATE has ended. */
  private boolean precedesInsertOfSuccessor(Cell cell) {
    Timestamp insertTime = merged.insertTime();
    return !table.getLineage().isContinued(cell.columnId())
        && insertTime != null
        && insertTime.isAfter(cell.timestamp())
        && !Migration.isReservedSiteId(insertTime.siteId());
  }

  private Kind chooseKind(Cell cell, LaterWrite winner) {
    Timestamp replacedTime = winner.replacedTime;
    boolean isMissingRow = ReplacedTime.isMissingRow(replacedTime);
    // The INSERT of a missing row names the DELETE that its author had received.
    if (replacedTime.equals(ReplacedTime.UNKNOWN)
        || (replacedTime.isAfter(cell.timestamp()) && !isReceivedInvisibly(cell, winner))
        || (isMissingRow
            && !winner.isDelete
            && winner.state.insertReplacedTime().isAfter(cell.timestamp()))) {
      return Kind.UNDETERMINED;
    } else if (winner.isDelete) {
      return Kind.DELETED;
    }
    // The author of an INSERT OR REPLACE has no clock that shows whether an adopted row existed.
    boolean isNewRow =
        (isMissingRow || (isSnapshot && isInsertOfMissingRow(winner)))
            && !isTimeZero(cell.replacedTime())
            && states.stream().noneMatch(state -> Timestamp.ZERO.equals(state.insertTime()));
    return isNewRow || cell.columnId() == INSERT_COLUMN_ID ? Kind.DUPLICATE_KEY : Kind.OVERWRITTEN;
  }

  /** Reads the INSERT's replaced time, because {@link ReplacedTimes} can raise that of a cell. */
  private static boolean isInsertOfMissingRow(LaterWrite winner) {
    return winner.time.equals(winner.state.insertTime())
        && ReplacedTime.isMissingRow(winner.state.insertReplacedTime());
  }

  private static boolean isReceivedInvisibly(Cell cell, LaterWrite winner) {
    return winner.replacedTime.equals(ReplacedTime.ofInvisibleWrite(cell.timestamp()));
  }

  /** An UPDATE of a deleted row lost to that DELETE, even if the key was inserted again later. */
  private @Nullable Loss findEarlierDelete(Cell cell, @Nullable Loss listed, LaterWrite winner) {
    if (listed != null) {
      return listed.kind() == Kind.DELETED ? listed : null;
    }
    Timestamp deleteTime = merged.deleteTime();
    return deleteTime != null
            && !ReplacedTime.isMissingRow(cell.replacedTime())
            && states.stream()
                .map(RowState::insertTime)
                .noneMatch(
                    time ->
                        time != null && time.isAfter(deleteTime) && !time.isAfter(cell.timestamp()))
            && (deleteTime.isAfter(cell.replacedTime()) || isReceivedInvisibly(cell, winner))
        ? new Loss(Kind.DELETED, deleteTime)
        : null;
  }

  private @Nullable Loss classifyDelete(SiteWrite delete) {
    Timestamp time = delete.cell().timestamp();
    Loss listed = delete.loss();
    if (listed != null && listed.kind() == Kind.CONCURRENT_MOVE) {
      return listed;
    }
    Loss concurrentMove = findConcurrentMove(time);
    if (concurrentMove != null) {
      return concurrentMove;
    } else if (listed != null && listed.kind() == Kind.DUPLICATE_ROWS) {
      // A conflict replaces the hint.
      Loss conflict = classifyDelete(new SiteWrite(delete.cell(), null));
      return conflict == null
              || conflict.kind() == Kind.TRACKED
              || conflict.kind() == Kind.DUPLICATE_ROWS
          ? listed
          : conflict;
    }
    List<LaterWrite> successors = listLaterWrites(new Cell(INSERT_COLUMN_ID, time, null), states);
    successors.removeIf(later -> later.time.equals(time));
    List<LaterWrite> inserts = successors.stream().filter(later -> !later.isDelete).toList();
    Timestamp listedTime = listed == null ? null : listed.winnerTime();
    if (inserts.stream().anyMatch(later -> later.replacedTime.equals(time))
        || (listedTime == null
            && inserts.stream().anyMatch(later -> followsOwnDelete(delete, later)))) {
      return null;
    }
    Loss loss = listed;
    if (!inserts.isEmpty() && (listedTime != null || merged.isVisible())) {
      LaterWrite earliest = Collections.min(inserts, Comparator.comparing(LaterWrite::time));
      if (listedTime == null || listedTime.isAfter(earliest.time)) {
        loss = new Loss(chooseDeleteKind(time, earliest), earliest.time);
      }
    }
    if (loss == null) {
      return merged.isVisible() ? null : findDuplicateRows(time);
    }
    // An INSERT that names another DELETE replaced a row that its author knew to be deleted.
    Timestamp winnerTime = loss.winnerTime();
    boolean followsOtherDelete =
        inserts.stream()
            .filter(insert -> insert.time.equals(winnerTime))
            .anyMatch(
                insert ->
                    successors.stream()
                        .anyMatch(
                            later -> later.isDelete && later.time.equals(insert.replacedTime)));
    // A snapshot omits an INSERT between the two DELETEs, which can have lacked this site's.
    return followsOtherDelete && !isSnapshot ? null : loss;
  }

  private Kind chooseDeleteKind(Timestamp time, LaterWrite insert) {
    if (insert.replacedTime.equals(ReplacedTime.UNKNOWN)
        || insert.replacedTime.isAfter(time)
        || mayBeFoldedByCopy(time, insert.time)) {
      return Kind.UNDETERMINED;
    }
    return switch (judgeCollectedWrite(time, insert.time, insert.replacedTime)) {
      case RECEIVED -> isSnapshot ? Kind.UNDETERMINED : Kind.TRACKED;
      case NOT_RECEIVED -> Kind.OVERWRITTEN;
      case UNKNOWN -> Kind.UNDETERMINED;
    };
  }

  /**
   * Matches this site's DELETE at {@code time} with a move that keeps the row in another partition.
   */
  private @Nullable Loss findConcurrentMove(Timestamp time) {
    DeletedRow own = findDeletedRow(time);
    for (RowState state : states) {
      Timestamp otherTime = state.deleteTime();
      DeletedRow other = state.deletedRow();
      if (otherTime != null
          && !own.rowTime().equals(ReplacedTime.UNKNOWN)
          && other.targetPartitionId() != 0
          && other.targetPartitionId() != own.targetPartitionId()
          && !ReplacedTime.isMissingRow(own.rowTime())
          && isSameRow(own.rowTime(), time, other.rowTime(), otherTime)) {
        return new Loss(Kind.CONCURRENT_MOVE, otherTime);
      }
    }
    return null;
  }

  private DeletedRow findDeletedRow(Timestamp time) {
    return states.stream()
        .filter(state -> time.equals(state.deleteTime()))
        .findFirst()
        .map(RowState::deletedRow)
        .orElse(DeletedRow.UNKNOWN); // A later DELETE has replaced it in the clock.
  }

  private @Nullable Loss findDuplicateRows(Timestamp time) {
    ConcurrentDelete other = findConcurrentDelete(time);
    return other != null
            && other.flags
                == (ConcurrentDeletes.HAS_OWN_INSERT | ConcurrentDeletes.HAS_OTHER_INSERT)
        ? new Loss(Kind.DUPLICATE_ROWS, other.time)
        : null;
  }

  /** Another site's DELETE of a row, with the flags of {@link ConcurrentDeletes}. */
  record ConcurrentDelete(Timestamp time, int flags) {}

  /** Matches this site's DELETE at {@code time}, and prefers a replacement. */
  @Nullable ConcurrentDelete findConcurrentDelete(Timestamp time) {
    DeletedRow deleted = findDeletedRow(time);
    if (deleted.rowTime().equals(ReplacedTime.UNKNOWN)
        || ReplacedTime.isMissingRow(deleted.rowTime())) {
      return null;
    }
    ConcurrentDelete found = null;
    for (RowState state : states) {
      Timestamp otherTime = state.deleteTime();
      int flags =
          (deleted.isReplacement() ? ConcurrentDeletes.HAS_OWN_INSERT : 0)
              | (state.deletedRow().isReplacement() ? ConcurrentDeletes.HAS_OTHER_INSERT : 0);
      if (otherTime != null
          && otherTime.siteId() != time.siteId()
          && (found == null || flags > found.flags)
          && isSameRow(deleted.rowTime(), time, state.deletedRow().rowTime(), otherTime)) {
        found = new ConcurrentDelete(otherTime, flags);
      }
    }
    return found;
  }

  /** Returns whether two DELETEs, at {@code time} and {@code otherTime}, saw one INSERT. */
  private static boolean isSameRow(
      Timestamp rowTime, Timestamp time, Timestamp otherRowTime, Timestamp otherTime) {
    return rowTime.equals(otherRowTime)
        || (isTimeZero(rowTime) && mayLackClock(otherRowTime, time, rowTime))
        || (isTimeZero(otherRowTime) && mayLackClock(rowTime, otherTime, otherRowTime));
  }

  /**
   * Returns whether the author of an edit can have had a row from {@code rowTime} without a clock.
   */
  private static boolean mayLackClock(
      Timestamp rowTime, Timestamp editTime, Timestamp replacedTime) {
    return isTimeZero(rowTime)
        || (ReplacedTime.hasHorizon(replacedTime)
            && rowTime.clock() != 0
            && rowTime.getEpochMillis() < ReplacedTime.getMaxHorizonMillis(replacedTime, editTime));
  }

  /**
   * Returns whether the file that made {@code insert} had made {@code delete}. An equal site id
   * proves that only for a migration, because a site's file can have copies.
   */
  private boolean followsOwnDelete(SiteWrite delete, LaterWrite insert) {
    Timestamp time = delete.cell().timestamp();
    return insert.time.siteId() == time.siteId()
        && (Migration.isReservedSiteId(time.siteId())
            || isKnownToAuthor(delete, insert)
            || isSealedOrClassifiedWith(time, insert));
  }

  /** Returns whether one seal had both edits, or an earlier merge has classified the DELETE. */
  private boolean isSealedOrClassifiedWith(Timestamp deleteTime, LaterWrite insert) {
    boolean isInSameState = deleteTime.equals(insert.state.deleteTime());
    if (insert.state.equals(clock)) {
      return isInSameState && !foldedEdits.isSealing() && !foldedEdits.mayLackFolds(insert.time);
    }
    return isInSameState
        ? !isSnapshot
        : foldedEdits.isSealing() && (clock == null || !deleteTime.equals(clock.deleteTime()));
  }

  /**
   * In a snapshot, a later INSERT that a superseded edit had seen can have replaced {@code cell}.
   */
  private Timestamp findReplacedTime(DeletedRow deleted, Cell cell) {
    Timestamp columnTime = findColumnTime(deleted, cell);
    Timestamp insertTime = deleted.getReplacedTime(INSERT_COLUMN_ID);
    return isSnapshot
            && cell.timestamp().isAfter(columnTime)
            && !cell.timestamp().isAfter(insertTime)
        ? insertTime
        : columnTime;
  }

  /** The author of the DELETE can have had the column only under another id. */
  private Timestamp findColumnTime(DeletedRow deleted, Cell cell) {
    int columnId = cell.columnId();
    if (!isTransformed(table, columnId)) {
      return deleted.getReplacedTime(columnId);
    }
    return deleted.columnTimes().stream()
        .filter(
            column ->
                table.findColumn(column.columnId()) != null
                    && isSameColumn(table, columnId, column.columnId()))
        .map(DeletedRow.ColumnTime::time)
        .max(Comparator.naturalOrder())
        .orElse(deleted.rowTime());
  }

  private List<LaterWrite> listLaterWrites(Cell cell, List<RowState> rows) {
    List<LaterWrite> writes = new ArrayList<>();
    for (RowState state : rows) {
      Timestamp deleteTime = state.deleteTime();
      if (deleteTime != null && !cell.timestamp().isAfter(deleteTime)) {
        writes.add(
            new LaterWrite(state, deleteTime, findReplacedTime(state.deletedRow(), cell), true));
      }
      Timestamp insertTime = state.insertTime();
      if (cell.columnId() != INSERT_COLUMN_ID) {
        for (Cell other : listColumnCells(table, state, cell.columnId())) {
          if (isLaterWrite(other, cell)) {
            writes.add(new LaterWrite(state, other.timestamp(), other.replacedTime(), false));
          }
        }
      } else if (insertTime != null && insertTime.isAfter(cell.timestamp())) {
        writes.add(new LaterWrite(state, insertTime, state.insertReplacedTime(), false));
      }
    }
    return writes;
  }
}
