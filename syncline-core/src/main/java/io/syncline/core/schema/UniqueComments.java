package io.syncline.core.schema;

import io.syncline.core.sql.SqlStatement;
import java.util.regex.Pattern;

/**
 * The comment that stands for a {@link UniqueConstraint} in a replica's CREATE statements, so that
 * adoption recognizes a copy of their text. Releases before 0.3.0 published none, so each site
 * inserts those at the start of the table's column list.
 */
public final class UniqueComments {
  public static final String COMMENT = "/* constraint moved by Syncline */";
  private static final Pattern INSERTED_COMMENTS =
      Pattern.compile("\\((" + Pattern.quote(COMMENT) + ")+");

  private UniqueComments() {}

  /**
   * Returns the CREATE TABLE statement {@code sql} with exactly {@code count} inserted comments.
   */
  public static String insertComments(String sql, int count) {
    String publishedSql = removeInsertedComments(sql);
    int offset = SqlStatement.parse(publishedSql).skipObjectName().readToken().getEnd();
    return publishedSql.substring(0, offset)
        + COMMENT.repeat(count)
        + publishedSql.substring(offset);
  }

  /** Returns any definition {@code sql} as it was published. */
  public static String removeInsertedComments(String sql) {
    return sql.contains(COMMENT) ? INSERTED_COMMENTS.matcher(sql).replaceFirst("(") : sql;
  }
}
