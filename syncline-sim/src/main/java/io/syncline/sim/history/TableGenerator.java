package io.syncline.sim.history;

import io.syncline.core.util.Text;
import io.syncline.sim.history.TableDefinition.Rowid;
import io.syncline.sim.model.KeyCollation;
import io.syncline.sim.model.SqlValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Generates one {@code CREATE TABLE} statement. An instance is used once. */
final class TableGenerator {
  private final RandomSource random;
  private final SchemaDraft draft;
  private final boolean isStrict;
  private final Rowid rowid;
  private final List<ColumnDefinition> keyColumns = new ArrayList<>();
  private final List<KeyCollation> keyCollations = new ArrayList<>();
  private final List<ColumnDefinition> valueColumns = new ArrayList<>();
  private final List<String> columnClauses = new ArrayList<>();
  private final List<String> constraintClauses = new ArrayList<>();

  TableGenerator(RandomSource random, SchemaDraft draft) {
    this.random = random;
    this.draft = draft;
    isStrict = random.nextBoolean(20);
    rowid = random.chooseElement(List.of(Rowid.values()));
  }

  /** Generates a column that {@code ADD COLUMN} accepts whatever rows the table has. */
  static ColumnDefinition generateValueColumn(
      RandomSource random, int columnId, String name, boolean isStrict) {
    ColumnType type = ColumnType.chooseType(random, isStrict);
    boolean hasDefault = random.nextBoolean(40);
    ColumnClauses clauses =
        new ColumnClauses(
            hasDefault && random.nextBoolean(30),
            hasDefault ? type.getDefaultValue() : SqlValue.NULL,
            random.chooseOrOmit(15, random.chooseString(" COLLATE NOCASE", " COLLATE RTRIM")));
    return new ColumnDefinition(columnId, name, type, clauses);
  }

  void generateTable(String name) {
    int tableId = draft.allocateId();
    if (rowid == Rowid.KEY) {
      addRowidKey();
    } else {
      addDeclaredKey();
    }
    for (int remaining = random.nextInt(0, 4); remaining > 0; remaining--) {
      addValueColumn();
    }
    addConstraints();
    if (random.nextBoolean(35)) {
      addForeignKey(createDefinition(tableId, name));
    }
    TableDefinition table = createDefinition(tableId, name);
    draft.putTable(table);
    draft.addStatement(formatStatement(table));
  }

  private TableDefinition createDefinition(int tableId, String name) {
    return new TableDefinition(
        tableId, name, keyColumns, keyCollations, List.copyOf(valueColumns), isStrict, rowid);
  }

  private String formatStatement(TableDefinition table) {
    List<String> clauses = random.shuffleElements(columnClauses);
    clauses.addAll(constraintClauses);
    return Text.format(
        "CREATE TABLE %s(%s)%s",
        table.quoteName(), String.join(", ", clauses), table.formatOptions());
  }

  private void addRowidKey() {
    ColumnDefinition column = createColumn("k", ColumnType.INTEGER);
    keyColumns.add(column);
    keyCollations.add(KeyCollation.BINARY);
    columnClauses.add(
        column.quoteName() + " INTEGER PRIMARY KEY" + random.chooseOrOmit(30, " AUTOINCREMENT"));
  }

  private void addDeclaredKey() {
    int columnCount = random.nextBoolean(70) ? 1 : random.nextInt(2, 3);
    List<String> keyTerms = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      ColumnType type =
          random.nextBoolean(35) ? ColumnType.TEXT : ColumnType.chooseType(random, isStrict);
      ColumnDefinition column = createColumn("k", type);
      KeyCollation collation =
          random.nextBoolean(40)
              ? KeyCollation.BINARY
              : random.chooseElement(List.of(KeyCollation.values()));
      String collateClause = collation == KeyCollation.BINARY ? "" : " COLLATE " + collation;
      boolean collatesColumn = random.nextBoolean(75);
      keyColumns.add(
          new ColumnDefinition(
              column.id(),
              column.name(),
              type,
              new ColumnClauses(false, SqlValue.NULL, collatesColumn ? collateClause : "")));
      keyCollations.add(collation);
      // INT instead of INTEGER keeps the column from becoming an alias of the rowid.
      String declaration =
          type == ColumnType.INTEGER && rowid == Rowid.HIDDEN
              ? column.quoteName() + " INT"
              : column.formatDefinition(isStrict);
      columnClauses.add(
          declaration
              + random.chooseOrOmit(80, " NOT NULL")
              + (collatesColumn ? collateClause : ""));
      keyTerms.add(
          column.quoteName()
              + (collatesColumn ? "" : collateClause)
              + random.chooseOrOmit(10, " DESC"));
    }
    constraintClauses.add(
        "PRIMARY KEY(" + String.join(", ", keyTerms) + ")" + chooseConflictClause(5));
  }

  private void addValueColumn() {
    ColumnDefinition column =
        generateValueColumn(random, draft.allocateId(), draft.allocateName("c"), isStrict);
    valueColumns.add(column);
    String clause = column.formatDefinition(isStrict);
    if (random.nextBoolean(10)) {
      draft.markReferenced(column.id());
      clause += " UNIQUE" + chooseConflictClause(25).replaceAll("REPLACE|IGNORE", "ABORT");
    }
    columnClauses.add(clause);
  }

  private void addConstraints() {
    if (valueColumns.isEmpty()) {
      return;
    }
    if (valueColumns.size() >= 2 && random.nextBoolean(10)) {
      constraintClauses.add(
          Text.format("UNIQUE(%s, %s)", referenceValueColumn(0), referenceValueColumn(1)));
    }
    if (random.nextBoolean(15)) {
      // Two valid edits to different columns can violate this constraint once they are merged.
      String otherColumn =
          valueColumns.size() >= 2 || rowid == Rowid.KEY
              ? referenceValueColumn(valueColumns.size() - 1)
              : keyColumns.get(0).quoteName();
      constraintClauses.add(
          Text.format(
              "CHECK(%s IS NOT 2 OR %s IS NOT NULL)", referenceValueColumn(0), otherColumn));
    }
    if (random.nextBoolean(15)) {
      columnClauses.add(
          Text.format(
              "%s INT AS (%s > 1) %s",
              SqlText.quoteIdentifier(draft.allocateName("g")),
              referenceValueColumn(0),
              random.chooseString("VIRTUAL", "STORED")));
    }
  }

  /** Adds a column that references an earlier table, or {@code table} itself. */
  private void addForeignKey(TableDefinition table) {
    List<TableDefinition> candidates = new ArrayList<>(draft.getTables());
    candidates.add(table);
    candidates.removeIf(candidate -> candidate.keyColumns().size() > 1);
    Optional<TableDefinition> parent = random.chooseIfPresent(candidates);
    if (parent.isEmpty()) {
      return;
    }
    ColumnType parentType = parent.get().keyColumns().get(0).type();
    ColumnDefinition column =
        createColumn(
            "f", isStrict && parentType == ColumnType.NUMERIC ? ColumnType.ANY : parentType);
    draft.markReferenced(column.id());
    draft.markReferenced(parent.get().id());
    valueColumns.add(column);
    columnClauses.add(
        Text.format(
            "%s REFERENCES %s ON DELETE %s ON UPDATE %s",
            column.formatDefinition(isStrict),
            parent.get().quoteName(),
            chooseForeignKeyAction(),
            chooseForeignKeyAction()));
  }

  private String chooseForeignKeyAction() {
    return random.chooseString("CASCADE", "CASCADE", "SET NULL", "NO ACTION");
  }

  private String chooseConflictClause(int percent) {
    return random.chooseOrOmit(percent, " ON CONFLICT " + random.chooseString("REPLACE", "IGNORE"));
  }

  private String referenceValueColumn(int index) {
    return draft.referenceColumn(valueColumns.get(index));
  }

  private ColumnDefinition createColumn(String namePrefix, ColumnType type) {
    return new ColumnDefinition(
        draft.allocateId(), draft.allocateName(namePrefix), type, ColumnClauses.NONE);
  }
}
