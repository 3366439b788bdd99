package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.DeclaredSchema;
import io.syncline.planner.publish.MigrationFile;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.schema.TableInfo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Publishes a directory of migrations, with rows in every table and a laptop that edits offline on
 * each previous version, and compares every replica with plain SQLite.
 */
final class MigrationHistoryCheck {
  private static final int SEED_COUNT = 40;

  private final MigrationFleet fleet;

  /** The result for one file. */
  enum Outcome {
    /** Every replica equals plain SQLite, apart from random and time values. */
    EXACT,
    /** The same holds without the edits that the quarantine lists, and outside their rows. */
    LISTED,
    REFUSED,
    SILENTLY_WRONG
  }

  private record Workload(String rowSql, List<RowGenerator.GeneratedEdit> lateEdits) {}

  private record RowId(int tableId, List<Value> key) {}

  MigrationHistoryCheck(MigrationFleet fleet) {
    this.fleet = fleet;
  }

  /**
   * Returns the outcome of each file up to the first that is refused. The system property {@code
   * syncline.unreplicated} lists unreplicated tables.
   */
  List<Outcome> checkDirectory(Path directory) {
    List<Outcome> outcomes = new ArrayList<>();
    for (MigrationFile file : MigrationFile.listFiles(directory)) {
      try {
        outcomes.add(checkFile(file.readSql(), file.version()));
        System.out.println(outcomes.get(outcomes.size() - 1) + " " + file.path());
      } catch (SchemaRefusedException e) {
        outcomes.add(Outcome.REFUSED);
        System.out.println("REFUSED " + file.path() + ": " + e.getObstacles());
        break;
      }
    }
    return outcomes;
  }

  Outcome checkFile(String sql, long seed) {
    List<Table> tables = fleet.headquarters.getSchema().getCatalog().getLiveTables();
    String deleteSql =
        tables.stream()
            .map(table -> "DELETE FROM " + quoteIdentifier(table.getName()) + ";")
            .collect(Collectors.joining());
    fleet.editRows(fleet.headquarters, deleteSql.repeat(2));
    Workload workload = generateWorkload(tables, sql, seed);
    fleet.editRows(fleet.headquarters, workload.rowSql());
    fleet.syncAll();
    fleet.replicas.forEach(replica -> replica.getQuarantine().purgeDroppedValues(Long.MAX_VALUE));
    try (Database secondRun = DeclaredSchema.copyIntoMemory(fleet.plain);
        Database withoutListedEdits = DeclaredSchema.copyIntoMemory(fleet.plain)) {
      fleet.editRows(fleet.laptop, joinEdits(workload.lateEdits().stream()));
      fleet.migrate(sql, System.getProperty("syncline.unreplicated", "").split(",", -1));
      assertThat(fleet.replicas.stream().map(Replica::computeDigest).distinct()).hasSize(1);
      secondRun.executeScript(joinEdits(workload.lateEdits().stream()));
      MigrationFleet.runFile(secondRun, sql);
      if (hasSameRows(fleet.plain, secondRun, Set.of())) {
        return Outcome.EXACT;
      }
      Set<RowId> listedRows = findListedRows(fleet.laptop);
      listedRows.retainAll(findListedRows(fleet.headquarters));
      withoutListedEdits.executeScript(
          joinEdits(
              workload.lateEdits().stream()
                  .filter(
                      edit ->
                          !listedRows.contains(
                              new RowId(edit.table().getId(), edit.key().getValues())))));
      MigrationFleet.runFile(withoutListedEdits, sql);
      return hasSameRows(withoutListedEdits, secondRun, listedRows)
          ? Outcome.LISTED
          : Outcome.SILENTLY_WRONG;
    }
  }

  /** Returns rows and edits on which plain SQLite runs {@code sql}, or none if it finds none. */
  private Workload generateWorkload(List<Table> tables, String sql, long seed) {
    String error = "";
    for (int attempt = 0; attempt < SEED_COUNT; attempt++) {
      try (Database trial = DeclaredSchema.copyIntoMemory(fleet.plain)) {
        RowGenerator generator = new RowGenerator(trial, sql, seed * SEED_COUNT + attempt);
        String rowSql =
            joinEdits(generator.insertRows(tables, attempt < SEED_COUNT / 2 ? 4 : 2).stream());
        try (Database withoutLateEdits = DeclaredSchema.copyIntoMemory(trial)) {
          MigrationFleet.runFile(withoutLateEdits, sql);
        }
        List<RowGenerator.GeneratedEdit> lateEdits = generator.changeRows(tables);
        lateEdits.addAll(generator.insertRows(tables, 1));
        MigrationFleet.runFile(trial, sql);
        return new Workload(rowSql, lateEdits);
      } catch (StorageException e) {
        error = e.getMessage();
      }
    }
    System.out.println("WITHOUT_ROWS " + error);
    return new Workload("", List.of());
  }

  private static String joinEdits(Stream<RowGenerator.GeneratedEdit> edits) {
    return edits.map(edit -> edit.sql() + ";\n").collect(Collectors.joining());
  }

  private static Set<RowId> findListedRows(Replica site) {
    Set<RowId> rows = new HashSet<>();
    for (Quarantine.Entry entry : site.getQuarantine().listDroppedValues(0, 100_000)) {
      site.getSchema().getCatalog().getTables().stream()
          .filter(table -> table.getName().equals(entry.edit().table()))
          .filter(table -> table.isDropped() || entry.reason().equals("missed_migration"))
          .forEach(table -> rows.add(new RowId(table.getId(), entry.edit().key())));
    }
    return rows;
  }

  /** Ignores {@code ignoredRows}, and the columns in which two runs of plain SQLite differ. */
  private boolean hasSameRows(Database expected, Database secondRun, Set<RowId> ignoredRows) {
    for (Table table : fleet.headquarters.getSchema().getCatalog().getLiveTables()) {
      List<String> names =
          TableInfo.readTable(fleet.plain, table.getName()).columns().stream()
              .map(column -> quoteIdentifier(column.name()))
              .filter(
                  name ->
                      readRows(fleet.plain, table, List.of(name), Set.of())
                          .equals(readRows(secondRun, table, List.of(name), Set.of())))
              .toList();
      List<String> expectedRows = readRows(expected, table, names, ignoredRows);
      List<String> actualRows = readRows(fleet.laptop.getDatabase(), table, names, ignoredRows);
      if (!expectedRows.equals(actualRows)) {
        if (!expected.equals(fleet.plain)) {
          System.out.println(
              table.getName() + names + ": expected " + expectedRows + ", got " + actualRows);
        }
        return false;
      }
    }
    return true;
  }

  private List<String> readRows(
      Database database, Table table, List<String> names, Set<RowId> ignoredRows) {
    // A value within an hour of the present, as text, seconds or milliseconds, counts as 'now'.
    String values =
        names.stream()
            .map(
                name ->
                    Text.format(
                        ", iif(min(coalesce(abs(unixepoch(%1$s, 'auto') - unixepoch()), 1e9), abs(%1$s / 1000 - unixepoch())) < 3600, 'now', quote(%1$s))",
                        name))
            .collect(Collectors.joining("", "concat_ws(',', ''", ")"));
    int keyLength = table.getKeyColumns().size();
    List<String> rows = new ArrayList<>();
    database.forEachRow(
        Text.format(
            "SELECT %s, %s FROM %s",
            RowGenerator.listKeyNames(table), values, quoteIdentifier(table.getName())),
        row -> {
          if (!ignoredRows.contains(
              new RowId(table.getId(), RowGenerator.readKey(table, row).getValues()))) {
            rows.add(row.getString(keyLength));
          }
        });
    Collections.sort(rows);
    return rows;
  }
}
