package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.StorageClass;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the key of each final table of a draft, and which of them continues each table of the
 * previous version. A successor has its origin's rows under keys that the old ones determine.
 */
final class TableSuccession {
  private final DraftObjects draft;
  private final ExpressionEvaluator evaluator;
  private final Diagnostics diagnostics;
  private final boolean isCorrected;

  /**
   * A replicated table of the next version.
   *
   * @param info its description, whose key is the primary key or else a NOT NULL UNIQUE constraint
   * @param previous the table whose id it keeps, or null
   */
  record Successor(TableLineage lineage, TableInfo info, @Nullable Table previous) {}

  TableSuccession(
      DraftObjects draft,
      ExpressionEvaluator evaluator,
      boolean isCorrected,
      Diagnostics diagnostics) {
    this.isCorrected = isCorrected;
    this.evaluator = evaluator;
    this.draft = draft;
    this.diagnostics = diagnostics;
  }

  /**
   * Returns the tables that have a key, in creation order, and records an obstacle for the rest.
   */
  List<Successor> findSuccessors() {
    List<Successor> candidates = new ArrayList<>();
    for (SchemaObject object : draft.getObjects()) {
      TableLineage lineage = object.isTable() ? draft.findLineage(object.name()) : null;
      if (lineage != null) {
        diagnostics.setLocation(
            lineage.getLocation().isEmpty() ? object.getKey() : lineage.getLocation());
        chooseKey(lineage).ifPresentOrElse(candidates::add, () -> refuseKeylessTable(lineage));
      }
    }
    Map<Table, Successor> successorsByOrigin = new HashMap<>();
    candidates.stream()
        .filter(candidate -> candidate.previous() != null)
        .sorted(Comparator.comparingInt(TableSuccession::rankCandidate))
        .forEachOrdered(
            candidate -> successorsByOrigin.putIfAbsent(candidate.previous(), candidate));
    return candidates.stream()
        .map(
            candidate ->
                candidate.equals(successorsByOrigin.get(candidate.previous()))
                    ? candidate
                    : new Successor(candidate.lineage(), candidate.info(), null))
        .toList();
  }

  /** Returns the copies of the tables that no element of {@code successors} continues. */
  static List<Successor> listKeyChanges(List<Successor> successors) {
    return successors.stream()
        .filter(
            copy -> {
              Table origin = copy.lineage().getOrigin();
              return origin != null
                  && successors.stream().noneMatch(other -> origin.equals(other.previous()));
            })
        .toList();
  }

  /** The table with the origin's name comes first, and then the renamed origin itself. */
  private static int rankCandidate(Successor candidate) {
    if (isSameName(
        candidate.info().name(), Objects.requireNonNull(candidate.previous()).getName())) {
      return 0;
    }
    return candidate.lineage().isOriginal() ? 1 : 2;
  }

  private Optional<Successor> chooseKey(TableLineage lineage) {
    TableInfo declared = lineage.getInfo();
    List<TableInfo> choices =
        declared.key().isEmpty()
            ? declared.readAlternativeKeys(draft.getDatabase())
            : List.of(declared);
    return choices.stream()
        .filter(info -> hasOriginKey(lineage, info))
        .map(info -> new Successor(lineage, info, lineage.getOrigin()))
        .findFirst()
        .or(() -> choices.stream().findFirst().map(info -> new Successor(lineage, info, null)));
  }

  private boolean hasOriginKey(TableLineage lineage, TableInfo info) {
    Set<Column> keyColumns = new HashSet<>();
    for (IndexColumn keyColumn : info.key()) {
      if (isAddedKeyColumn(lineage, info, keyColumn)) {
        continue;
      }
      if (isCorrected && lineage.getState(keyColumn.name()).isResidual()) {
        return false; // A late row would merge under its old key, and its correction add it again.
      }
      Column stored = findOriginalKey(lineage, info, keyColumn.name());
      if (stored == null
          || !keyColumns.add(stored)
          || stored.keyCollation() != Collation.valueOf(keyColumn.collation())) {
        return false;
      }
    }
    Table origin = lineage.getOrigin();
    return origin != null && keyColumns.equals(Set.copyOf(origin.getKeyColumns()));
  }

  /** Returns whether every row gets one value in {@code keyColumn}, which has only one spelling. */
  private boolean isAddedKeyColumn(TableLineage lineage, TableInfo info, IndexColumn keyColumn) {
    Table origin = lineage.getOrigin();
    TableLineage.ColumnState state = lineage.getState(keyColumn.name());
    if (origin == null
        || origin.hasAmbiguousKey()
        || info.hasRowidAlias()
        || state.isResidual()
        || !state.value().isConstant()
        || !keyColumn.collation().equals("BINARY")) {
      return false;
    }
    Value value = evaluator.evaluateConstant(state.value());
    return switch (state.value().getAffinity()) {
      case TEXT -> value instanceof Value.TextValue;
      case INTEGER, NUMERIC -> value instanceof Value.IntegerValue;
      case REAL, BLOB -> false;
    };
  }

  /**
   * Returns the previous column that {@code columnName} copies, if every key of a late row fits it.
   * A column that holds only integers may become text, or accept other values as well.
   */
  static @Nullable Column findOriginalKey(TableLineage lineage, TableInfo info, String columnName) {
    ValueLineage value = lineage.getState(columnName).value();
    Column stored = value.getStoredColumn();
    if (stored != null
        && stored.strictType() == info.findStrictType(info.findColumn(columnName).orElseThrow())) {
      return stored;
    } else if (value.getAffinity() == Affinity.TEXT
        && KeyExpressions.findFormat(value.getExpression()).isPresent()) {
      stored = value.getExpression().inputs().get(0).source().getStoredColumn();
    }
    Table origin = lineage.getOrigin();
    boolean canWiden =
        origin != null
            && !origin.hasAmbiguousKey()
            && stored != null
            && stored.strictType() == StorageClass.INTEGER;
    return canWiden ? stored : null;
  }

  private void refuseKeylessTable(TableLineage table) {
    String name = table.getName();
    Table origin = table.getOrigin();
    boolean isRebuild = origin != null && isSameName(origin.getName(), name);
    diagnostics.addObstacle(
        Text.format(
            "table %s has no primary key and no UNIQUE constraint on NOT NULL columns, so sites cannot identify its rows",
            name),
        "declare one, with a column id INTEGER PRIMARY KEY or with CREATE UNIQUE INDEX at the end of the file"
            + (isRebuild
                ? ""
                : Text.format(
                    "; or pass --unreplicated %s, and each site keeps its own rows in it", name)));
  }
}
