package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.IndexMasks;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The definition of the partial unique index that enforces {@code constraint}, and the queries that
 * find its exempt rows. They read the constraint's plain index, which has every row.
 */
final class EnforcingIndex {
  /**
   * A definition above a client's SQL limit, 1,000,000 bytes in sqlite-jdbc, makes the file
   * unreadable.
   */
  private static final int MAX_EXCLUSION_TEST_LENGTH = 200_000;

  private final UniqueIndex constraint;
  private final CapturedTable table;
  private final String groupSql;
  private final String precedingSql;

  EnforcingIndex(UniqueIndex constraint) {
    this.constraint = constraint;
    table = constraint.table();
    groupSql =
        constraint.selectMatches(formatToken("t"), table.getQuotedName(), matchToken("n"))
            + " ORDER BY "
            + formatKeyOrder("t");
    precedingSql =
        constraint.selectMatches(
            "1",
            table.getQuotedName(),
            Text.format(
                "%s AND (%s) < (%s)", matchToken("n"), formatKeyOrder("t"), formatKeyOrder("n")));
  }

  /** Returns those of {@code table} in the order in which SQLite must check them. */
  static List<EnforcingIndex> loadAll(Database database, Table table) {
    return table.getUniqueConstraints().isEmpty()
        ? List.of()
        : UniqueIndex.loadAll(database, CapturedTable.load(database, table)).stream()
            .filter(UniqueIndex::hasEnforcingIndex)
            .map(EnforcingIndex::new)
            .toList();
  }

  /** Returns the SQL of the stored enforcing indexes by name. */
  static Map<String, String> readDefinitions(Database database) {
    Map<String, String> definitions = new TreeMap<>();
    database.forEachRow(
        "SELECT name, sql FROM main.sqlite_schema WHERE type = 'index' AND name GLOB ?",
        row -> definitions.put(row.getString(0), row.getString(1)),
        EnforcingIndexSql.NAME_PREFIX + "*");
    return definitions;
  }

  /** sqlite_schema must be writable. */
  static void storeDefinition(Database database, String name, String sql) {
    database.execute(
        "UPDATE main.sqlite_schema SET sql = ? WHERE type = 'index' AND name = ?", sql, name);
  }

  /** A unique index and a plain one have the same B-tree. */
  static String removeUniqueness(String sql) {
    return sql.replaceFirst("^CREATE UNIQUE", "CREATE");
  }

  UniqueIndex getConstraint() {
    return constraint;
  }

  String getName() {
    return constraint.getEnforcingIndexName();
  }

  String formatDefinition(Collection<String> exemptTokens) {
    TokenCursor cursor =
        SqlStatement.parse(IndexMasks.removeMasks(constraint.sql())).skipObjectName();
    cursor.skipPast("ON");
    cursor.readQualifiedName();
    String terms = getSource(cursor.readGroup());
    List<String> conditions = new ArrayList<>();
    if (cursor.skipIfAt("WHERE")) {
      conditions.add("(" + getSource(cursor.getRemainingTokens()) + ")");
    }
    conditions.add(EnforcingIndexSql.MARKER);
    String notNullTest =
        CapturedTable.joinTerms(
            "AND", constraint.definition().terms().stream().map(this::formatNotNullTest).toList());
    if (exemptTokens.contains(KeyTokens.WILDCARD_TOKEN)) {
      // Lets SQLite 3.40 correct or delete a row with JSON5.
      constraint
          .listJsonDocuments()
          .forEach(document -> conditions.add("json_valid(" + document + ")"));
    }
    conditions.add(notNullTest);
    if (!exemptTokens.isEmpty()) {
      String token = KeyTokens.formatExpression(table, table.getQuotedKeyNames());
      conditions.add(
          EnforcingIndexSql.EXEMPTION_COMMENT + KeyTokens.formatExclusionTest(token, exemptTokens));
    }
    return Text.format(
        "CREATE UNIQUE INDEX %s ON %s(%s) WHERE %s",
        quoteIdentifier(getName()), table.getQuotedName(), terms, String.join(" AND ", conditions));
  }

  /** Returns {@code tokens}, or only the wildcard if they are too many for a definition. */
  Set<String> limitTokens(Set<String> tokens) {
    String token = KeyTokens.formatExpression(table, table.getQuotedKeyNames());
    return tokens.contains(KeyTokens.WILDCARD_TOKEN)
            || (!tokens.isEmpty()
                && KeyTokens.formatExclusionTest(token, tokens).length()
                    > MAX_EXCLUSION_TEST_LENGTH)
        ? Set.of(KeyTokens.WILDCARD_TOKEN)
        : tokens;
  }

  private String formatNotNullTest(List<Token> term) {
    return constraint.isColumn(term)
        ? quoteIdentifier(term.get(0).getName()) + " NOTNULL"
        : "(" + getSource(term) + ") NOTNULL";
  }

  private String getSource(List<Token> tokens) {
    return SqlText.getSource(IndexMasks.removeMasks(constraint.sql()), tokens);
  }

  /**
   * Returns the tokens of the rows that duplicate one with a smaller key. It scans the index. Under
   * a mask, all rows are exempt.
   */
  Set<String> scanExemptTokens(Database database) {
    if (constraint.isMasked()) {
      return new HashSet<>(Set.of(KeyTokens.WILDCARD_TOKEN));
    }
    return new HashSet<>(
        database.queryList(
            Text.format(
                "SELECT token FROM (SELECT %s AS token, row_number() OVER (PARTITION BY %s ORDER BY %s) AS position %s) WHERE position > 1",
                formatToken("t"),
                String.join(",", constraint.getTerms("t")),
                formatKeyOrder("t"),
                constraint.formatDuplicateClauses()),
            row -> row.getString(0)));
  }

  /** Returns, in key order, the tokens of all rows with the values of the row {@code token}. */
  List<String> listGroup(Database database, String token) {
    return database.queryList(groupSql, row -> row.getString(0), toParameters(token));
  }

  /** Returns whether the row {@code token} duplicates one with a smaller key. */
  boolean hasPrecedingDuplicate(Database database, String token) {
    return database.queryLong(precedingSql, toParameters(token)) != 0;
  }

  /**
   * Returns the entries that the rows {@code tokens} have unless they are exempt.
   *
   * @param locatorNames the columns that follow the terms in an entry; an empty name is the rowid
   */
  List<Object[]> readEntries(Database database, Set<String> tokens, List<String> locatorNames) {
    List<String> fields = new ArrayList<>(constraint.getTerms("t"));
    String rowidName = table.findHiddenRowidName().orElse(table.getQuotedKeyNames().get(0));
    locatorNames.forEach(
        name -> fields.add("t." + (name.isEmpty() ? rowidName : quoteIdentifier(name))));
    String query =
        Text.format(
            "SELECT %s FROM %s AS t WHERE CASE WHEN %s THEN 1 END AND ",
            String.join(",", fields), table.getQuotedName(), constraint.getPredicate("t"));
    String lookup = query + matchToken("t");
    Function<Statement, Object[]> reader =
        row -> IntStream.range(0, fields.size()).mapToObj(row::getValue).toArray();
    List<Object[]> entries = new ArrayList<>();
    for (String token : tokens) {
      entries.addAll(
          token.equals(KeyTokens.OVERFLOW_TOKEN)
              ? database.queryList(query + formatToken("t") + " = ?", reader, token)
              : database.queryList(lookup, reader, toParameters(token)));
    }
    entries.removeIf(entry -> Arrays.asList(entry).contains(Value.NULL));
    return entries;
  }

  String formatToken(String alias) {
    return KeyTokens.formatExpression(table, table.getKeyValues(alias));
  }

  /** Equal keys can have different tokens, for example under NOCASE. */
  private String matchToken(String alias) {
    return table.matchKey(alias, column -> "?") + " AND " + formatToken(alias) + " = ?";
  }

  private static Object[] toParameters(String token) {
    return Stream.concat(KeyTokens.decodeKey(token).stream(), Stream.of(token)).toArray();
  }

  /** The unary plus keeps the query planner from scanning the table in key order. */
  private String formatKeyOrder(String alias) {
    return "+" + String.join(",+", table.getKeyValues(alias));
  }
}
