package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ExpressionRewrites;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenEditor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies the fixes that lose nothing to a migration file, so that it is accepted as written. */
final class ScriptFixes {
  private static final String LOCAL_PREFIX = "local_";

  private final Catalog catalog;
  private final Set<String> maintainedTables = new TreeSet<>();
  private final Set<String> renamedTriggers = new HashSet<>();
  private final List<String> warnings = new ArrayList<>();
  private MigrationScript script;

  ScriptFixes(MigrationScript script, Catalog catalog) {
    this.script = script;
    this.catalog = catalog;
  }

  MigrationScript getScript() {
    return script;
  }

  List<String> getWarnings() {
    return warnings;
  }

  /** Returns the virtual tables that triggers maintain, of which each site has its own. */
  Set<String> getMaintainedTables() {
    return maintainedTables;
  }

  /** Names the triggers that only maintain virtual tables local_*, so that merges fire them. */
  void localizeVirtualTables(Database siteSchema) {
    List<SqlStatement> published =
        SchemaObject.readApplicationObjects(siteSchema).stream()
            .filter(object -> object.sql().startsWith("CREATE VIRTUAL"))
            .map(SchemaObject::parseSql)
            .toList();
    Set<String> virtualTables =
        Stream.concat(published.stream(), script.streamStatements("CREATE"))
            .filter(statement -> statement.getKind() == StatementKind.CREATE_VIRTUAL_TABLE)
            .map(statement -> foldCase(statement.getObjectName()))
            .collect(Collectors.toSet());
    script =
        script.rewriteDefinitions(
            statement ->
                switch (statement.getKind()) {
                  case CREATE_TRIGGER -> localizeTrigger(statement, virtualTables);
                  case DROP_TRIGGER ->
                      wasRenamed(statement.getObjectName(), siteSchema)
                          ? addLocalPrefix(statement)
                          : statement.getSql();
                  default -> statement.getSql();
                });
  }

  /**
   * Guards the JSON expressions that {@code obstacles} report, and returns whether it found any.
   */
  boolean guardJsonReads(List<ValidationError> obstacles) {
    List<String> locations =
        obstacles.stream()
            .filter(ExpressionRules::isFallibleExpression)
            .map(ValidationError::object)
            .toList();
    int previousCount = warnings.size();
    if (!locations.isEmpty()) {
      script =
          script.rewriteDefinitions(
              statement ->
                  switch (statement.getKind()) {
                    case CREATE_TABLE, ALTER_TABLE ->
                        guardStatement(
                            statement,
                            "Its generated columns read NULL from a value that is not JSON text.");
                    case CREATE_INDEX ->
                        locations.contains("line " + statement.getLine())
                            ? guardStatement(
                                statement, "A query uses it only if it repeats that guard.")
                            : statement.getSql();
                    default -> statement.getSql();
                  });
    }
    return warnings.size() > previousCount;
  }

  private String guardStatement(SqlStatement statement, String consequence) {
    String sql = ExpressionRewrites.guardJsonReads(statement);
    if (!sql.equals(statement.getSql())) {
      warnings.add(
          Text.format(
              "%s gets the guard CASE WHEN json_valid(...) THEN ... END, so that no older row fails. %s",
              statement.getObjectName(), consequence));
    }
    return sql;
  }

  private String localizeTrigger(SqlStatement trigger, Set<String> virtualTables) {
    List<String> writtenTables =
        trigger.findWrittenTables().stream().map(SqlText::foldCase).toList();
    if (writtenTables.isEmpty()
        || !virtualTables.containsAll(writtenTables)
        || trigger.containsSequence("RAISE", "(")
        || trigger.isOutsideMainDatabase()) {
      return trigger.getSql();
    }
    if (trigger.containsSequence("INTO")) {
      maintainedTables.addAll(writtenTables);
    }
    if (!trigger.changesReplicatedSchema()) {
      return trigger.getSql();
    }
    renamedTriggers.add(foldCase(trigger.getObjectName()));
    warnings.add(
        Text.format(
            "Trigger %1$s is named %2$s%1$s on the sites, so that it also fires for merged rows.",
            trigger.getObjectName(), LOCAL_PREFIX));
    return addLocalPrefix(trigger);
  }

  private boolean wasRenamed(String triggerName, Database siteSchema) {
    return renamedTriggers.contains(foldCase(triggerName))
        || (catalog.hasLocalObject(LOCAL_PREFIX + triggerName)
            && SchemaObject.find(siteSchema, "trigger", triggerName).isEmpty());
  }

  private static String addLocalPrefix(SqlStatement statement) {
    List<Token> tokens = statement.getTokens();
    TokenEditor editor = new TokenEditor(statement);
    editor.replaceToken(
        tokens.get(tokens.size() - statement.skipObjectName().getRemainingTokens().size() - 1),
        SqlText.quoteIdentifier(LOCAL_PREFIX + statement.getObjectName()));
    return editor.getSql();
  }
}
