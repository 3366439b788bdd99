package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.ExportedSchema.ExportedColumn;
import io.syncline.storage.ExportedSchema.ExportedTable;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the names and values of an export to the replaying site's schema. What both sites' schemas
 * had at their common version is matched by id, and anything newer by name.
 */
final class ExportTranslator implements AutoCloseable {
  private static final String REMEDY =
      "adapt the statement to this site's schema, and remove its comment \"clock\"";

  private final ExportedSchema exported;
  private final Catalog catalog;
  private final int commonVersion;
  private final boolean hasAllHiddenValues;
  private final Map<Integer, SqliteEvaluator> evaluatorsByTableId = new HashMap<>();

  ExportTranslator(ExportedSchema exported, Replica replica) {
    this.exported = exported;
    catalog = replica.getSchema().getCatalog();
    commonVersion = exported.findCommonVersion(replica.getSchema());
    hasAllHiddenValues = replica.getSiteId() == Migration.AUTHOR_SITE_ID;
  }

  int getCommonVersion() {
    return commonVersion;
  }

  /** Returns the live table that the exported table {@code name} has become. */
  Table resolveTable(String name) {
    ExportedTable source = exported.findTable(name);
    Table table = source == null ? null : catalog.findTable(source.id());
    if (table == null || table.getCreatedVersion() > commonVersion) {
      return catalog
          .findLiveTable(name)
          .orElseThrow(() -> createError("this site has no table " + name));
    } else if (table.isDropped() || table.getKeyReuseVersion() > commonVersion) {
      throw createError(
          Text.format(
              "a migration after version %d has dropped table %s, or changed its keys",
              commonVersion, name));
    }
    return table;
  }

  /** Returns the id that the exporting site has for the column, or 0. */
  int findExportedId(String tableName, String name) {
    ExportedColumn source = findExportedColumn(tableName, name);
    return source == null ? 0 : source.id();
  }

  private @Nullable ExportedColumn findExportedColumn(String tableName, String name) {
    ExportedTable source = exported.findTable(tableName);
    return source == null ? null : source.columnsByName().get(SqlText.foldCase(name));
  }

  /** Returns the column of {@code table}, live or not, that an exported value belongs to. */
  Column resolveColumn(Table table, String tableName, String name) {
    ExportedColumn source = findExportedColumn(tableName, name);
    Column column = source == null ? null : table.findColumn(source.id());
    Optional<Column> namesake =
        table.getLiveColumns().stream()
            .filter(live -> SqlText.isSameName(live.name(), name))
            .findFirst();
    if (column != null
        && Math.max(column.addedVersion(), table.getCreatedVersion()) <= commonVersion) {
      if (!table.getLineage().isContinued(column.id()) && namesake.isPresent()) {
        throw createError(
            Text.format(
                "a migration after version %d has replaced the values of %s.%s",
                commonVersion, tableName, name));
      }
      return column;
    }
    Column live =
        namesake.orElseThrow(
            () -> createError(Text.format("this site has no column %s.%s", tableName, name)));
    if (source != null && source.isConverted() && live.addedVersion() <= commonVersion) {
      throw createError(
          Text.format(
              "the exporting site has converted %s.%s with a migration that this site lacks; sync this site first, or",
              tableName, name));
    }
    return live;
  }

  /** Returns the live columns whose values a write of {@code column} can change. */
  List<Column> listAffectedColumns(Table table, Column column) {
    return Stream.concat(
            Stream.of(column).filter(written -> !written.isDropped()),
            table.getLineage().getDerivedColumns().stream()
                .filter(derived -> derived.addedVersion() > commonVersion)
                .filter(derived -> table.getLineage().dependsOn(derived.id(), column.id())))
        .toList();
  }

  /**
   * Returns the value that the derived {@code column} has in {@code row}, which includes the
   * replayed cells.
   */
  Value deriveValue(Table table, Column column, RowState row) {
    for (Column source : table.getColumns()) {
      Cell cell = row.findCell(source.id());
      if (row.isVisible() // Otherwise the script has inserted it, with all of its values.
          && source.isDropped()
          && source.derivation() == null
          && table.getLineage().dependsOn(column.id(), source.id())
          && !table.getKeyColumns().contains(source)
          && (cell == null ? !hasAllHiddenValues : cell.value() == null)) {
        throw createError(
            Text.format(
                "converting %s.%s needs the earlier value of %s, which this site lacks; run the script at headquarters, or",
                table.getName(), column.name(), source.name()));
      }
    }
    return new RowDeriver(
            table,
            evaluatorsByTableId.computeIfAbsent(table.getId(), id -> new SqliteEvaluator(table)),
            (failed, state) -> {
              throw createError(
                  Text.format(
                      "the conversion of %s.%s fails on this value",
                      table.getName(), failed.name()));
            })
        .deriveValues(List.of(column), row)
        .get(0);
  }

  private static SynclineException createError(String problem) {
    return new SynclineException(problem + (problem.endsWith(", or") ? " " : "; ") + REMEDY);
  }

  @Override
  public void close() {
    evaluatorsByTableId.values().forEach(SqliteEvaluator::close);
  }
}
