package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.planner.plan.TableLineage.ColumnState;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs DDL on a draft, and follows its tables and columns through it. */
final class DefinitionTracer {
  private final DraftObjects draft;
  private final ScriptSession session;
  private final DataTracer dataTracer;
  private final Diagnostics diagnostics;
  private final Map<String, String> locations = new HashMap<>();

  DefinitionTracer(
      DraftObjects draft, ScriptSession session, DataTracer dataTracer, Diagnostics diagnostics) {
    this.draft = draft;
    this.session = session;
    this.dataTracer = dataTracer;
    this.diagnostics = diagnostics;
  }

  /** Returns the location of the last statement on each object, by case-folded name. */
  Map<String, String> getLocations() {
    return locations;
  }

  /** Runs {@code entry}, and returns whether it reads the rows of a replicated table. */
  boolean applyStatement(MigrationScript.Entry entry) {
    String name = entry.parsed().getObjectName();
    TableLineage table = draft.findLineage(name);
    session.executeStatement(entry);
    draft.invalidateObjects();
    locations.put(foldCase(name), diagnostics.getLocation());
    if (table == null) {
      return entry.getKind() == StatementKind.CREATE_TABLE
          && !draft.isLocal(name)
          && draft.findObject("table", name).isPresent()
          && traceCreation(entry);
    }
    if (entry.getKind() == StatementKind.DROP_TABLE) {
      draft.removeLineage(table);
      if (session.isEnforcingForeignKeys()) {
        dataTracer.traceCascadingDrop(name);
      }
    }
    return entry.getKind() == StatementKind.ALTER_TABLE && traceAlteration(table, entry.parsed());
  }

  private boolean traceCreation(MigrationScript.Entry entry) {
    TableLineage table = draft.addLineage(entry.parsed().getObjectName(), null);
    table.setLocation(diagnostics.getLocation());
    table.getInfo().getStoredColumns().forEach(column -> dataTracer.assignDefault(table, column));
    boolean isCopy = entry.parsed().skipObjectName().isAt("AS");
    if (isCopy && !dataTracer.traceStatement(entry, false)) {
      table.markWritten();
      table.markResidualRows();
    }
    return isCopy;
  }

  private boolean traceAlteration(TableLineage table, SqlStatement statement) {
    TableInfo before = table.getInfo();
    Optional<String> newName = statement.findNewTableName();
    draft.refreshLineage(table, newName.orElse(table.getName()));
    table.setLocation(diagnostics.getLocation());
    ColumnInfo removed = findColumnMissingFrom(before, table.getInfo());
    ColumnInfo added = findColumnMissingFrom(table.getInfo(), before);
    ColumnState state = removed == null ? null : table.removeState(removed.name());
    if (added != null && state != null) {
      table.setState(added.name(), state);
    } else if (added != null && removed == null) {
      traceAddedColumn(table, added);
    } else if (added == null && removed != null) {
      diagnostics.addObstacles(
          ReferenceRules.findQuotedReferences(draft.getDatabase(), removed.name()));
    }
    // Any other form changes a constraint, which SQLite checks against the rows.
    return (newName.isEmpty() && added == null && removed == null)
        || statement.containsSequence("CHECK");
  }

  private void traceAddedColumn(TableLineage table, ColumnInfo column) {
    if (table.getOrigin() != null) {
      new AddedColumnRules(table.getDefinition(), column, diagnostics).checkColumn(table.getName());
    }
    if (!column.isGenerated()) {
      dataTracer.assignDefault(table, column);
    }
  }

  private static @Nullable ColumnInfo findColumnMissingFrom(TableInfo source, TableInfo other) {
    Set<String> otherNames =
        other.columns().stream().map(ColumnInfo::name).collect(Collectors.toSet());
    return source.columns().stream()
        .filter(column -> !otherNames.contains(column.name()))
        .findFirst()
        .orElse(null);
  }
}
