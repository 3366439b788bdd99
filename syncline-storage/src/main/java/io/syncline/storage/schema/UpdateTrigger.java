package io.syncline.storage.schema;

import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TokenCursor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The parts of an UPDATE trigger's definition.
 *
 * @param columnNames those of its OF clause; empty if it has none
 * @param header the text up to and including the table's name
 * @param body the remaining text, which includes the WHEN clause
 */
public record UpdateTrigger(boolean isAfter, List<String> columnNames, String header, String body) {
  /** Returns nothing unless {@code object} is an UPDATE trigger. */
  public static Optional<UpdateTrigger> parseTrigger(SchemaObject object) {
    if (!object.isTrigger()) {
      return Optional.empty();
    }
    TokenCursor cursor = object.parseSql().skipObjectName();
    boolean isAfter = cursor.isAt("AFTER");
    cursor.readUntil("INSERT", "UPDATE", "DELETE");
    if (!cursor.skipIfAt("UPDATE")) {
      return Optional.empty();
    }
    List<String> columnNames = new ArrayList<>();
    while (cursor.skipIfAt(columnNames.isEmpty() ? "OF" : ",")) {
      columnNames.add(cursor.readToken().getName());
    }
    cursor.skipPast("ON");
    cursor.readQualifiedName();
    int bodyStart = cursor.readToken().start();
    return Optional.of(
        new UpdateTrigger(
            isAfter,
            columnNames,
            object.sql().substring(0, bodyStart),
            object.sql().substring(bodyStart)));
  }

  /** Returns whether an UPDATE that assigns {@code assignedNames} fires the trigger. */
  public boolean isFiredBy(Collection<String> assignedNames) {
    return assignedNames.stream()
        .anyMatch(
            assigned ->
                columnNames.isEmpty()
                    || columnNames.stream().anyMatch(name -> SqlText.isSameName(name, assigned)));
  }
}
