package io.syncline.core.schema;

/**
 * The stored text of the partial unique index that enforces a {@link UniqueConstraint}:
 *
 * <pre>
 * CREATE UNIQUE INDEX "_syncline_enforce_NAME" ON table(terms)
 * WHERE [(declared predicate) AND] MARKER AND (terms NOTNULL) [AND EXEMPTION_COMMENT key test]
 * </pre>
 */
public final class EnforcingIndexSql {
  public static final String NAME_PREFIX = "_syncline_enforce_";

  /** Precedes the table id in the name of a second index on a key, which has no exempt rows. */
  public static final String KEY_NAME_PREFIX = NAME_PREFIX + "_syncline_key_";

  /** Always true. No query implies it, so the query planner never uses the index. */
  public static final String MARKER = "'_syncline_enforce' <> ''";

  public static final String EXEMPTION_COMMENT = "/* _syncline_exempt_keys */";

  /** Ends the name of the trigger with which REPLACE deletes exempt rows. */
  public static final String REPLACE_TRIGGER_SUFFIX = "replace_exempt";

  private EnforcingIndexSql() {}

  public static boolean isEnforcingIndex(String name) {
    return name.startsWith(NAME_PREFIX);
  }

  public static boolean hasExemptions(String sql) {
    return sql.contains(EXEMPTION_COMMENT);
  }

  /** Returns the terms of the predicate of the index {@code sql} that follow the declared ones. */
  public static String getGeneratedPredicate(String sql) {
    return sql.substring(sql.lastIndexOf(MARKER));
  }

  /** Returns the index {@code sql} with only its declared predicate. */
  public static String removeGeneratedPredicate(String sql) {
    return sql.substring(0, sql.lastIndexOf(MARKER)).replaceFirst(" (WHERE|AND) $", "");
  }

  /**
   * Returns the replace trigger {@code sql} with the event that fires it, or with one that never
   * occurs, so that SQLite does not compile it.
   */
  public static String setReplaceTriggerEnabled(String sql, boolean isEnabled) {
    String head = REPLACE_TRIGGER_SUFFIX + " BEFORE ";
    return isEnabled
        ? sql.replace(head + "UPDATE ON _syncline_", head + "DELETE ON _syncline_")
        : sql.replace(head + "DELETE ON _syncline_", head + "UPDATE ON _syncline_");
  }

  /** Returns the part of any definition {@code sql} that does not depend on the exempt keys. */
  public static String getInvariantText(String sql) {
    return sql.contains(MARKER)
        ? removeGeneratedPredicate(sql)
        : setReplaceTriggerEnabled(sql, false);
  }
}
