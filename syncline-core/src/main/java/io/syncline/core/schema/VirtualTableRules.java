package io.syncline.core.schema;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds the modules and options with which SQLite 3.40 cannot open a virtual table. */
public final class VirtualTableRules {
  private static final Set<String> MODULES =
      Set.of(
          "dbstat",
          "fts3",
          "fts3tokenize",
          "fts4",
          "fts4aux",
          "fts5",
          "fts5vocab",
          "rtree",
          "rtree_i32");
  private static final Set<String> FTS5_OPTIONS =
      Set.of("columnsize", "content", "content_rowid", "detail", "prefix", "tokenize");

  private VirtualTableRules() {}

  /** Returns the obstacles in a definition or a data statement. */
  public static List<ValidationError> findObstacles(String object, SqlStatement statement) {
    List<String> features =
        statement.getKind() == StatementKind.CREATE_VIRTUAL_TABLE
            ? findNewerArguments(statement)
            : findNewerCommands(statement);
    return features.stream()
        .map(feature -> PortabilityRules.createObstacle(object, feature, "remove it"))
        .toList();
  }

  private static List<String> findNewerArguments(SqlStatement statement) {
    TokenCursor cursor = statement.skipObjectName();
    cursor.skipPast("USING");
    String module = getFoldedName(cursor.readToken());
    if (!module.equals("fts5")) {
      return MODULES.contains(module) ? List.of() : List.of("the module " + module);
    }
    List<String> features = new ArrayList<>();
    List<Token> tokens = cursor.getRemainingTokens();
    for (int index = 1; index + 1 < tokens.size(); index++) {
      if (!tokens.get(index).matches("=")) {
        continue;
      }
      String option = getFoldedName(tokens.get(index - 1));
      String value = getFoldedName(tokens.get(index + 1));
      if (!FTS5_OPTIONS.contains(option)) {
        features.add("the FTS5 option " + option);
      } else if (option.equals("tokenize")
          && value.contains("trigram")
          && value.contains("remove_diacritics")) {
        features.add("remove_diacritics of the trigram tokenizer");
      }
    }
    return features;
  }

  /** After a secure delete, an FTS5 table has a newer file format. */
  private static List<String> findNewerCommands(SqlStatement statement) {
    List<String> names =
        statement.getTokens().stream().map(VirtualTableRules::getFoldedName).toList();
    return names.containsAll(List.of("rank", "secure-delete"))
        ? List.of("the FTS5 option secure-delete")
        : List.of();
  }

  private static String getFoldedName(Token token) {
    return SqlText.foldCase(token.getName());
  }
}
