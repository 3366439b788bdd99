package io.syncline.storage.capture;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Maintains the exempt keys of the {@link EnforcingIndex}es on the connection that merges write
 * through. In each group of duplicates, all rows but the one with the smallest key are exempt.
 *
 * <p>In that connection's private schema the indexes are not unique, and triggers record each row
 * that is written as a duplicate. {@link #exemptDuplicates} exempts them before the commit.
 *
 * <p>A surplus exemption is safe, because {@link UniqueConflictTriggers} check exempt rows. So a
 * key can be exempted in an earlier commit than its duplicate, and released in a later one.
 */
public final class DuplicateTracker {
  /** Empty between transactions. A NULL token means that a duplicate may have been resolved. */
  static final String CHANGE_TABLE = Capture.NAME_PREFIX + "merged_duplicate";

  static final String CREATE_CHANGE_TABLE = "CREATE TABLE " + CHANGE_TABLE + "(index_name, token)";

  /** The exempt keys of one index that are examined for each transaction. */
  static final int SAMPLE_SIZE = 256;

  /** An index in which all rows are exempt is scanned in one of this many transactions. */
  private static final int WILDCARD_SCAN_INTERVAL = 16;

  private record TrackedIndex(EnforcingIndex index, List<String> exemptTokens) {}

  private final Database database;
  private final Supplier<Catalog> catalogReader;
  private final DependentValueTracker dependentValues;
  private final Map<String, TrackedIndex> indexesByName = new TreeMap<>();
  private final Map<String, Set<String>> pinnedTokensByIndexName = new HashMap<>();

  public DuplicateTracker(Database database, Supplier<Catalog> catalogReader) {
    this.database = database;
    this.catalogReader = catalogReader;
    dependentValues = new DependentValueTracker(database, catalogReader);
  }

  /** Edits sqlite_schema, in a savepoint that the caller rolls back once SQLite has parsed it. */
  public void editPrivateSchema() {
    dependentValues.editPrivateSchema();
    indexesByName.clear();
    Map<String, String> definitions = EnforcingIndex.readDefinitions(database);
    if (definitions.isEmpty()) {
      return;
    }
    List<EnforcingIndex> indexes =
        catalogReader.get().getLiveTables().stream()
            .filter(table -> !table.getUniqueConstraints().isEmpty() && isResolvable(table))
            .flatMap(table -> EnforcingIndex.loadAll(database, table).stream())
            .toList();
    database.executeScript("PRAGMA writable_schema = ON");
    try {
      for (EnforcingIndex index : indexes) {
        String sql = definitions.get(index.getName());
        if (sql != null) {
          indexesByName.put(
              index.getName(), new TrackedIndex(index, KeyTokens.parseExemptTokens(sql)));
          EnforcingIndex.storeDefinition(
              database, index.getName(), EnforcingIndex.removeUniqueness(sql));
          declareTriggers(index, EnforcingIndexSql.hasExemptions(sql));
        }
      }
    } finally {
      SchemaTable.reloadSchema(database);
    }
  }

  /** A client can have dropped or renamed these objects. That drift stops merges, but no seal. */
  private boolean isResolvable(Table table) {
    List<String> columnNames =
        database.queryList(
            "SELECT name FROM pragma_table_info(?, 'main')",
            row -> SqlText.foldCase(row.getString(0)),
            table.getName());
    return table.getKeyColumns().stream()
            .allMatch(column -> columnNames.contains(SqlText.foldCase(column.name())))
        && table.getUniqueConstraints().stream()
            .allMatch(
                unique ->
                    SchemaObject.find(database, "index", unique.indexName())
                        .filter(index -> index.belongsTo(table.getName()))
                        .isPresent());
  }

  private void declareTriggers(EnforcingIndex index, boolean hasExemptions) {
    UniqueIndex constraint = index.getConstraint();
    String isDuplicate = "EXISTS(" + constraint.selectDuplicatesOfStoredRow("1") + ")";
    String update = constraint.table().formatUpdateEvent(List.of(constraint));
    declareTrigger(index, "inserted", "INSERT", isDuplicate, index.formatToken("NEW"));
    declareTrigger(index, "updated", update, isDuplicate, index.formatToken("NEW"));
    if (hasExemptions) {
      String isFirstChange = "NOT EXISTS(SELECT 1 FROM " + CHANGE_TABLE + ")";
      declareTrigger(index, "changed", update, isFirstChange, "NULL");
      declareTrigger(index, "deleted", "DELETE", isFirstChange, "NULL");
    }
  }

  private void declareTrigger(
      EnforcingIndex index, String suffix, String event, String condition, String token) {
    CapturedTable table = index.getConstraint().table();
    String purpose = "merge_" + index.getConstraint().number() + "_" + suffix;
    declareTrigger(database, table, purpose, event, condition, index.getName(), token);
  }

  /**
   * Adds a trigger that records {@code indexName} and the value of {@code token}. sqlite_schema
   * must be writable.
   */
  static void declareTrigger(
      Database database,
      CapturedTable table,
      String purpose,
      String event,
      String condition,
      String indexName,
      String token) {
    String insert =
        Text.format(
            "INSERT INTO %s VALUES(%s,%s)", CHANGE_TABLE, SqlText.quoteString(indexName), token);
    database.execute(
        "INSERT INTO main.sqlite_schema VALUES('trigger', ?, ?, 0, ?)",
        table.getObjectName(purpose),
        table.table().getName(),
        table.createTrigger(purpose, "AFTER " + event, condition, List.of(insert)));
  }

  public boolean hasIndexes() {
    return !indexesByName.isEmpty();
  }

  public boolean hasExemptions() {
    return indexesByName.values().stream().anyMatch(tracked -> !tracked.exemptTokens.isEmpty());
  }

  /** Makes the next {@link #updateExemptions} exempt {@code keys}, until {@link #unpinKeys}. */
  public void pinKeys(String indexName, Collection<List<Value>> keys) {
    keys.stream().map(KeyTokens::encodeKey).forEach(getPinnedTokens(indexName)::add);
  }

  /** Like {@link #pinKeys}, for every key that is exempt in {@code source}. */
  public void pinExemptKeys(Database source) {
    EnforcingIndex.readDefinitions(source)
        .forEach((name, sql) -> getPinnedTokens(name).addAll(KeyTokens.parseExemptTokens(sql)));
  }

  /** Returns the stored definitions, for {@link #findChangedKeys}. */
  public Map<String, String> readDefinitions() {
    return EnforcingIndex.readDefinitions(database);
  }

  /**
   * Returns by index name the keys that were exempted or released since {@code oldDefinitions}, or
   * empty if such a change concerns keys that the definitions do not name.
   */
  public Optional<Map<String, List<List<Value>>>> findChangedKeys(
      Map<String, String> oldDefinitions) {
    Map<String, List<List<Value>>> keysByIndexName = new TreeMap<>();
    for (Map.Entry<String, String> definition : readDefinitions().entrySet()) {
      String oldSql = oldDefinitions.getOrDefault(definition.getKey(), "");
      if (!oldSql.equals(definition.getValue())) {
        Set<String> tokens = new HashSet<>(KeyTokens.parseExemptTokens(oldSql));
        for (String token : KeyTokens.parseExemptTokens(definition.getValue())) {
          if (!tokens.remove(token)) {
            tokens.add(token);
          }
        }
        if (tokens.isEmpty()
            || tokens.contains(KeyTokens.WILDCARD_TOKEN)
            || tokens.contains(KeyTokens.OVERFLOW_TOKEN)) {
          return Optional.empty();
        }
        keysByIndexName.put(
            definition.getKey(), tokens.stream().map(KeyTokens::decodeKey).toList());
      }
    }
    return Optional.of(keysByIndexName);
  }

  public void unpinKeys() {
    pinnedTokensByIndexName.clear();
  }

  public boolean hasPinnedKeys() {
    return pinnedTokensByIndexName.values().stream().anyMatch(tokens -> !tokens.isEmpty());
  }

  private Set<String> getPinnedTokens(String indexName) {
    return pinnedTokensByIndexName.computeIfAbsent(indexName, name -> new HashSet<>());
  }

  /**
   * Returns whether a sample of the exempt keys has one that {@link #updateExemptions} would
   * release. Consecutive values of {@code sampleNumber} cover all keys. It writes nothing.
   */
  public boolean hasSurplusExemption(long sampleNumber) {
    for (TrackedIndex tracked : indexesByName.values()) {
      List<String> tokens = tracked.exemptTokens;
      for (int offset = 0; offset < Math.min(SAMPLE_SIZE, tokens.size()); offset++) {
        String token =
            tokens.get(Math.floorMod(sampleNumber * SAMPLE_SIZE + offset, tokens.size()));
        if (!token.equals(KeyTokens.OVERFLOW_TOKEN)
            && !getPinnedTokens(tracked.index.getName()).contains(token)
            && isSurplus(tracked.index, token, sampleNumber)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isSurplus(EnforcingIndex index, String token, long sampleNumber) {
    return token.equals(KeyTokens.WILDCARD_TOKEN)
        ? sampleNumber % WILDCARD_SCAN_INTERVAL == 0
            && !index.limitTokens(index.scanExemptTokens(database)).contains(token)
        : !index.hasPrecedingDuplicate(database, token);
  }

  /**
   * Exempts the duplicates that the open transaction has written, and masks the indexes that {@link
   * DependentValueTracker} finds. Call it after the last write, because it can discard the private
   * schema.
   */
  public void exemptDuplicates(LongSupplier sampleNumber) {
    List<SchemaObject> dependentIndexes = dependentValues.takeDependentIndexes();
    if (!indexesByName.isEmpty() && database.queryLong("SELECT 1 FROM main." + CHANGE_TABLE) != 0) {
      storeExemptions(hasSurplusExemption(sampleNumber.getAsLong()));
    }
    dependentIndexes.forEach(
        index -> DependentValueTracker.maskIndex(database, catalogReader.get(), index));
  }

  /** Exempts the pinned keys and releases all surplus ones. It can discard the private schema. */
  public void updateExemptions() {
    if (!indexesByName.isEmpty()) {
      storeExemptions(/* examinesAllKeys= */ true);
    }
  }

  private void storeExemptions(boolean examinesAllKeys) {
    List<Runnable> edits = new ArrayList<>();
    boolean hasExemptions = false;
    for (TrackedIndex tracked : indexesByName.values()) {
      String name = tracked.index.getName();
      Set<String> changedTokens =
          new HashSet<>(
              database.queryList(
                  "SELECT token FROM main."
                      + CHANGE_TABLE
                      + " WHERE index_name = ? AND token NOTNULL",
                  row -> row.getString(0),
                  name));
      Set<String> oldTokens = new HashSet<>(tracked.exemptTokens);
      if (examinesAllKeys) {
        changedTokens.addAll(oldTokens);
      }
      Set<String> requiredTokens = computeExemptTokens(tracked.index, oldTokens, changedTokens);
      requiredTokens.addAll(getPinnedTokens(name));
      Set<String> newTokens = tracked.index.limitTokens(requiredTokens);
      hasExemptions |= !newTokens.isEmpty();
      if (!newTokens.equals(oldTokens)) {
        ExemptionWriter.updateExemptTable(database, name, oldTokens, newTokens);
        edits.add(ExemptionWriter.prepareEdit(database, tracked.index, oldTokens, newTokens));
      }
    }
    database.execute("DELETE FROM main." + CHANGE_TABLE + " WHERE true");
    if (!edits.isEmpty()) {
      edits.add(ExemptionWriter.prepareTriggerEdit(database, hasExemptions));
      SchemaTable.editRows(database, () -> edits.forEach(Runnable::run));
    }
  }

  /** Returns {@code oldTokens}, corrected for the groups of the rows {@code changedTokens}. */
  private Set<String> computeExemptTokens(
      EnforcingIndex index, Set<String> oldTokens, Set<String> changedTokens) {
    if (changedTokens.contains(KeyTokens.OVERFLOW_TOKEN)
        || changedTokens.contains(KeyTokens.WILDCARD_TOKEN)) {
      return index.scanExemptTokens(database);
    } else if (oldTokens.contains(KeyTokens.WILDCARD_TOKEN)) {
      return new HashSet<>(oldTokens);
    }
    Set<String> tokens = new HashSet<>(oldTokens);
    tokens.removeAll(changedTokens);
    Set<String> visitedTokens = new HashSet<>();
    for (String token : changedTokens) {
      List<String> group =
          visitedTokens.contains(token) ? List.of() : index.listGroup(database, token);
      if (group.size() > 1) {
        visitedTokens.addAll(group);
        if (!group.get(0).equals(KeyTokens.OVERFLOW_TOKEN)) {
          tokens.remove(group.get(0));
        }
        tokens.addAll(group.subList(1, group.size()));
      }
    }
    return tokens;
  }
}
