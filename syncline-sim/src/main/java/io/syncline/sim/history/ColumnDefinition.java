package io.syncline.sim.history;

import io.syncline.sim.model.SqlValue;

/**
 * A stored column of a generated table.
 *
 * @param id the generator's permanent id, which is unrelated to the id that a replica assigns
 */
record ColumnDefinition(int id, String name, ColumnType type, ColumnClauses clauses) {
  SqlValue defaultValue() {
    return clauses.defaultValue();
  }

  String formatDefinition(boolean isStrict) {
    return (quoteName() + " " + type.formatDeclaration(isStrict)).strip() + clauses.formatSql();
  }

  ColumnDefinition withName(String newName) {
    return new ColumnDefinition(id, newName, type, clauses);
  }

  String quoteName() {
    return SqlText.quoteIdentifier(name);
  }
}
