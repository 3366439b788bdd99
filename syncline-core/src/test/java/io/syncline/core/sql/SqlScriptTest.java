package io.syncline.core.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlScriptTest {
  private static final String TRIGGER =
      "CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE WHEN 1 THEN 2 END; DELETE FROM b; END";

  @Test
  void splitsOnlyAtSemicolonsThatEndStatements() {
    List<SqlStatement> statements =
        SqlScript.splitStatements(
            "SELECT ';''', \";\", [;], `;` -- ;\n;;/* ;\n */ " + TRIGGER + ";\nEND -- x");
    assertThat(statements)
        .extracting(SqlStatement::getSql)
        .containsExactly("SELECT ';''', \";\", [;], `;`", TRIGGER, "END");
    assertThat(statements).extracting(SqlStatement::getLine).containsExactly(1, 3, 4);
  }

  @Test
  void tokenizesNumbersBlobsAndOperators() {
    assertThat(Tokenizer.tokenize("1.5e-3-.5 0xE+1 x'0a'a$1->>:p||é"))
        .extracting(Token::text)
        .containsExactly(
            "1.5e-3", "-", ".5", "0xE", "+", "1", "x'0a'", "a$1", "->>", ":p", "||", "é");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SELECT ';", "SELECT 1; /* x", "SELECT 1; SELECT", TRIGGER})
  void recognizesIncompleteText(String text) {
    assertThat(SqlScript.isComplete(text)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-- x", "SELECT 1; -- x", TRIGGER + ";"})
  void recognizesCompleteText(String text) {
    assertThat(SqlScript.isComplete(text)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          create table if not exists main."t"(a)          | CREATE_TABLE         | true
          CREATE TABLE [Local_t](a)                       | CREATE_TABLE         | false
          CREATE TEMP TABLE t(a)                          | CREATE_TABLE         | false
          CREATE VIRTUAL TABLE t USING fts5(a)            | CREATE_VIRTUAL_TABLE | true
          CREATE UNIQUE INDEX i ON local_t(a)             | CREATE_INDEX         | false
          ALTER TABLE local_t RENAME TO t                 | ALTER_TABLE          | true
          DROP VIEW IF EXISTS temp.v                      | DROP_VIEW            | false
          WITH c AS (SELECT 1) DELETE FROM t              | DATA_CHANGE          | false
          WITH c AS (SELECT 1) SELECT replace(1, 2, 3)    | QUERY                | false
          ROLLBACK TRANSACTION TO s                       | SAVEPOINT            | false
          """)
  void classifiesStatements(String sql, StatementKind expectedKind, boolean changesSchema) {
    assertThat(SqlStatement.parse(sql).getKind()).isEqualTo(expectedKind);
    assertThat(SqlStatement.parse(sql).changesReplicatedSchema()).isEqualTo(changesSchema);
  }

  @Test
  void findsTablesThatTriggerWrites() {
    String sql =
        "CREATE TRIGGER t AFTER UPDATE OF x ON a BEGIN UPDATE OR IGNORE b SET x = 1; DELETE FROM 'c';"
            + " INSERT INTO d SELECT * FROM e WHERE 1 ON CONFLICT DO UPDATE SET x = 2; END";
    assertThat(SqlStatement.parse(sql).findWrittenTables()).containsExactly("b", "c", "d");
  }

  @Test
  void parsesConstraintsThatContainEachOthersKeywords() {
    TableDefinition table =
        TableDefinition.parse(
            "CREATE TABLE t(a DECIMAL(5, 2) DEFAULT NULL REFERENCES p ON DELETE SET NULL NOT"
                + " DEFERRABLE CONSTRAINT c CHECK (a > 0), CHECK (a IN (1, 2)) UNIQUE (a))");
    assertThat(table.columns().get(0).constraints())
        .extracting(Constraint::kind)
        .containsExactly(
            Constraint.Kind.DEFAULT, Constraint.Kind.FOREIGN_KEY, Constraint.Kind.CHECK);
    assertThat(table.getConstraints(Constraint.Kind.CHECK))
        .extracting(check -> SqlText.getSource(table.sql(), check.operand()))
        .containsExactly("a > 0", "a IN (1, 2)");
  }

  @Test
  void refusesNulCharacter() {
    assertThatThrownBy(() -> SqlScript.splitStatements("SELECT 1;\nDELETE FROM t\0 WHERE 0"))
        .hasMessageContaining("line 2: NUL");
  }
}
