package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The statements of a file on local tables, which every site runs as they are written. Those at the
 * start of the file run before the replicated tables change, and the others afterwards.
 */
final class LocalStatements {
  private final DraftObjects draft;
  private final Diagnostics diagnostics;
  private final List<MigrationScript.Entry> leadingEntries = new ArrayList<>();
  private final List<MigrationScript.Entry> trailingEntries = new ArrayList<>();
  private final TransformTriggers transformTriggers;
  private final LocalDataFlow dataFlow;
  private final ResidualMergeOrder mergeOrder;
  private final RepeatedConversionCheck conversionCheck;
  private boolean isLeading = true;
  private OptionalInt residualIndex = OptionalInt.empty();

  LocalStatements(
      DraftObjects draft,
      LocalDataFlow dataFlow,
      RebuiltTableObjects rebuiltObjects,
      Diagnostics diagnostics) {
    this.dataFlow = dataFlow;
    this.draft = draft;
    this.diagnostics = diagnostics;
    transformTriggers = new TransformTriggers(draft, trailingEntries);
    mergeOrder = new ResidualMergeOrder(draft, transformTriggers, rebuiltObjects);
    conversionCheck = new RepeatedConversionCheck(transformTriggers, rebuiltObjects, diagnostics);
  }

  TransformTriggers getTransformTriggers() {
    return transformTriggers;
  }

  List<MigrationScript.Entry> getLeadingEntries() {
    return leadingEntries;
  }

  List<MigrationScript.Entry> getTrailingEntries() {
    return trailingEntries;
  }

  /** Returns how many trailing entries precede the merge of the residual edits, if any. */
  OptionalInt getResidualIndex() {
    return residualIndex;
  }

  /** Records that {@code statement}, the last one so far, can cause residual edits. */
  void recordResidualStatement(SqlStatement statement) {
    residualIndex = OptionalInt.of(trailingEntries.size());
    mergeOrder.traceResidualStatement(statement, trailingEntries.size());
  }

  /** Call after the last statement, and before the methods that return results. */
  void finishScript(List<TableSuccession.Successor> successors) {
    transformTriggers.checkUpdateCoverage(diagnostics);
    successors.forEach(conversionCheck::checkTable);
    TableSuccession.listKeyChanges(successors)
        .forEach(successor -> transformTriggers.checkKeyChange(successor, diagnostics));
    if (residualIndex.isPresent()) {
      residualIndex =
          OptionalInt.of(
              mergeOrder.chooseMergeIndex(residualIndex.getAsInt(), successors, diagnostics));
    }
  }

  /** Records {@code entry}, before the draft runs it, and returns true if sites run it too. */
  boolean recordIfLocal(MigrationScript.Entry entry) {
    SqlStatement statement = entry.parsed();
    if (dropsSiteObject(statement)) {
      leadingEntries.add(entry);
    } else if (statement.getKind().isDefinition()
        ? definesLocalTable(statement)
        : writesLocalTable(statement)) {
      (isLeading ? leadingEntries : trailingEntries).add(entry);
      dataFlow.traceLocalStatement(statement, !isLeading);
      conversionCheck.traceLocalStatement(statement, !isLeading);
      if (!isLeading) {
        mergeOrder.traceLocalStatement(statement, trailingEntries.size() - 1);
      }
      if (statement.getKind().isDefinition()) {
        transformTriggers.invalidateDefinitions();
      }
    } else {
      isLeading = false;
      dataFlow.traceReplicatedStatement(statement);
      transformTriggers.traceStatement(statement);
      return false;
    }
    return true;
  }

  /** Returns whether {@code statement} drops a local_* object that no migration created. */
  private boolean dropsSiteObject(SqlStatement statement) {
    return statement.getTokens().get(0).matches("DROP")
        && SqlText.isLocalName(statement.getObjectName())
        && findDroppedObject(statement).isEmpty();
  }

  private Optional<SchemaObject> findDroppedObject(SqlStatement statement) {
    return draft.findObject(
        foldCase(statement.getTokens().get(1).text()), statement.getObjectName());
  }

  private boolean definesLocalTable(SqlStatement statement) {
    return switch (statement.getKind()) {
      case CREATE_VIEW, DROP_VIEW -> false;
      case DROP_INDEX, DROP_TRIGGER, DROP_TABLE ->
          findDroppedObject(statement).filter(draft::belongsToLocalTable).isPresent();
      default ->
          draft.isLocal(statement.getTableName())
              && draft.findObject("view", statement.getTableName()).isEmpty();
    };
  }

  private boolean writesLocalTable(SqlStatement statement) {
    if (statement.findWrittenTables().stream().noneMatch(draft::isLocal)) {
      return false;
    }
    StatementReach.findIndirectStatements(statement, draft, false).stream()
        .flatMap(trigger -> trigger.findWrittenTables().stream())
        .filter(name -> !draft.isLocal(name))
        .forEach(
            name ->
                diagnostics.addObstacle(
                    "every site runs this statement, and its trigger writes the replicated table "
                        + name,
                    "create the trigger after the statement, and write " + name + " directly"));
    return true;
  }
}
