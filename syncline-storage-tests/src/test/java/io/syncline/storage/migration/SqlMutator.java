package io.syncline.storage.migration;

import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Generates valid and invalid migrations by mutating the tokens of sample statements. */
final class SqlMutator {
  static final String BASE_SCHEMA =
      """
      CREATE TABLE job(id INTEGER PRIMARY KEY, a TEXT UNIQUE, b REAL, c, d INTEGER CHECK (d > 0));
      CREATE TABLE line(id TEXT, a INTEGER, b TEXT, c ANY, PRIMARY KEY(id, a)) STRICT;
      """;

  private static final List<List<String>> SAMPLES =
      SqlScript.splitStatements(
              """
              CREATE TABLE t(id INTEGER PRIMARY KEY ASC ON CONFLICT ABORT, a TEXT COLLATE NOCASE UNIQUE);
              CREATE TABLE IF NOT EXISTS main.[t]('id' TEXT, "a" INT NOT NULL DEFAULT -1, `b` AS (a + 1) STORED,
                CONSTRAINT k PRIMARY KEY(id DESC, a), UNIQUE(b) ON CONFLICT REPLACE CHECK (a <> 0)) WITHOUT ROWID;
              CREATE TABLE t(id INTEGER, a DECIMAL(5, 2) DEFAULT (1 + 1) REFERENCES job(id) ON DELETE SET NULL
                NOT DEFERRABLE UNIQUE, UNIQUE(a, id) UNIQUE(a COLLATE RTRIM), PRIMARY KEY(id AUTOINCREMENT));
              ALTER TABLE job ADD COLUMN e TEXT NOT NULL DEFAULT 'x' CHECK (length(e) < 9);
              ALTER TABLE line ADD e INTEGER DEFAULT 5 CHECK (e > 1); ALTER TABLE job ADD e DEFAULT 1.5;
              ALTER TABLE job ADD f INTEGER GENERATED ALWAYS AS (CAST(d AS INTEGER) * 2) VIRTUAL;
              ALTER TABLE job RENAME COLUMN c TO "end"; ALTER TABLE line RENAME TO t;
              ALTER TABLE job DROP COLUMN b; DROP TABLE IF EXISTS line; DROP INDEX unique_job_a;
              CREATE UNIQUE INDEX i ON job(lower(a) COLLATE BINARY DESC, d) WHERE job.d IS NOT NULL;
              CREATE INDEX IF NOT EXISTS i ON line(CASE WHEN json_valid(b) THEN b ->> 'k' END);
              CREATE VIEW v(x, y) AS SELECT "b", count(*) FROM job GROUP BY 1 ORDER BY abs(c);
              CREATE TRIGGER g BEFORE INSERT ON job FOR EACH ROW WHEN NEW.b < 0
                BEGIN SELECT RAISE(ABORT, 'no'); END;
              CREATE TRIGGER h AFTER UPDATE OF c ON job BEGIN UPDATE line SET c = iif(NEW.c, 1, x'00'); END;
              UPDATE job SET c = b WHERE id IN (SELECT a FROM line); INSERT INTO job(a) VALUES ('n');
              BEGIN; COMMIT; PRAGMA foreign_keys = ON;
              """)
          .stream()
          .map(statement -> statement.getTokens().stream().map(Token::text).toList())
          .toList();
  private static final List<String> FRAGMENTS =
      List.of(
          "'", "\"", "[", "/*", "--", "/* ; */", "-- )\n", "\0", "?", "1_0", "0x1F", "\"\"", "é",
          ";", "rowid", "TRUE");

  private final RandomGenerator random;

  SqlMutator(long seed) {
    random = new SplittableRandom(seed);
  }

  String generateScript() {
    List<String> tokens = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      tokens.addAll(chooseElement(SAMPLES));
      tokens.add(";");
    }
    for (int count = random.nextInt(1, 3); count > 0 && !tokens.isEmpty(); count--) {
      mutateTokens(tokens, random.nextInt(tokens.size()));
    }
    return String.join(" ", tokens);
  }

  private void mutateTokens(List<String> tokens, int index) {
    List<String> sample = chooseElement(SAMPLES);
    int start = random.nextInt(sample.size());
    switch (random.nextInt(6)) {
      case 0 ->
          tokens.subList(index, Math.min(tokens.size(), index + random.nextInt(1, 5))).clear();
      case 1 -> tokens.set(index, sample.get(start));
      case 2 ->
          tokens.addAll(
              index, sample.subList(start, Math.min(sample.size(), start + random.nextInt(1, 6))));
      case 3 -> tokens.add(index, chooseElement(FRAGMENTS));
      case 4 ->
          tokens.set(
              index,
              chooseElement(List.of("'%s'", "\"%s\"", "(%s)")).replace("%s", tokens.get(index)));
      default -> tokens.set(index, chooseElement(tokens));
    }
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
