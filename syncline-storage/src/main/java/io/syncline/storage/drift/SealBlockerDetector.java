package io.syncline.storage.drift;

import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.schema.TableInfo;
import java.util.Optional;

/**
 * Finds the drift under which capture records edits that must not leave the site: the cascades of a
 * dropped table, and values of a type that the published column cannot store.
 */
public final class SealBlockerDetector {
  private final ReplicaSchema schema;
  private Optional<String> obstacle = Optional.empty();
  private long checkedSchemaCookie = -1;
  private long checkedSequence;

  public SealBlockerDetector(ReplicaSchema schema) {
    this.schema = schema;
  }

  /** Reads the outbox only under drift, and then only after it or the schema has changed. */
  public Optional<String> findObstacle() {
    if (schema.findDrift().isEmpty()) {
      return Optional.empty();
    }
    long schemaCookie = schema.getDatabase().readSchemaCookie();
    long sequence =
        new Outbox(schema.getDatabase(), schema.getSiteId(), schema.getClock()).getLastSequence();
    if (schemaCookie != checkedSchemaCookie
        || (sequence != checkedSequence && obstacle.isEmpty())) {
      obstacle =
          schema.getCatalog().getLiveTables().stream()
              .flatMap(table -> findChangedType(table).stream())
              .findFirst()
              .or(this::findCascade);
      checkedSchemaCookie = schemaCookie;
      checkedSequence = sequence;
    }
    return obstacle;
  }

  private Optional<String> findChangedType(Table table) {
    TableInfo present = TableInfo.readTable(schema.getDatabase(), table.getName());
    return table.getColumns().stream()
        .filter(column -> !column.isDropped())
        .filter(
            column ->
                present
                    .findColumn(column.name())
                    .filter(info -> info.getAffinity() != column.affinity())
                    .isPresent())
        .map(column -> Text.format("the type of %s.%s was changed", table.getName(), column.name()))
        .findFirst();
  }

  private Optional<String> findCascade() {
    try (ReferenceReplica reference = ReferenceReplica.createEmpty()) {
      return new DropCascades(schema, reference)
          .findPossibleCascades().stream()
              .map(cascade -> cascade.describeEffect("may have "))
              .findFirst();
    }
  }
}
