package io.syncline.storage.migration;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.storage.schema.RecordLayout;
import io.syncline.storage.schema.TableInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * Describes what a table's columns and indexes contain. Objects with equal signatures before and
 * after a migration have the same contents, whatever its steps are.
 */
final class StorageSignatures {
  private final RecordLayout layout;
  private final Map<String, Integer> valueIdsByName = new HashMap<>();
  private final Map<String, Integer> sharedSignatures;
  private final Map<String, Integer> signaturesByName = new HashMap<>();

  /**
   * Creates the signatures of one version of a table.
   *
   * @param valueIds gives the id of the column whose values a column of {@code table} has
   * @param sharedSignatures numbers the descriptions, for all versions that are compared
   */
  StorageSignatures(
      RecordLayout layout,
      Table table,
      ToIntFunction<Column> valueIds,
      Map<String, Integer> sharedSignatures) {
    this.layout = layout;
    this.sharedSignatures = sharedSignatures;
    for (Column column : table.getLiveColumns()) {
      valueIdsByName.put(SqlText.foldCase(column.name()), valueIds.applyAsInt(column));
    }
  }

  int getColumnSignature(String name) {
    String foldedName = SqlText.foldCase(name);
    Integer signature = signaturesByName.get(foldedName);
    if (signature == null) {
      signaturesByName.put(foldedName, -1); // A function can have the name of its own column.
      signature = numberDescription(describeColumn(foldedName));
      signaturesByName.put(foldedName, signature);
    }
    return signature;
  }

  int getIndexSignature(TableStorage.Index index) {
    StringBuilder description =
        new StringBuilder(describeTokens(Tokenizer.tokenize(index.terms())));
    if (!layout.hasRowid()) {
      for (TableInfo.IndexColumn key : layout.table().key()) {
        description.append(
            List.of(getColumnSignature(key.name()), key.collation(), key.isDescending()));
      }
    }
    return numberDescription(description.toString());
  }

  private String describeColumn(String name) {
    ColumnDefinition column = layout.definition().findColumn(name).orElseThrow();
    Optional<Constraint> generated = column.findConstraint(Constraint.Kind.GENERATED);
    if (generated.isPresent() == valueIdsByName.containsKey(name)) {
      throw new PageWriteAbortedException("column " + name + " does not match the catalog");
    }
    return String.join(
        " ",
        layout.table().findColumn(name).orElseThrow().getAffinity().name(),
        column.constraints().stream()
            .filter(constraint -> constraint.kind() == Constraint.Kind.COLLATE)
            .map(collation -> SqlText.foldCase(collation.operand().get(0).getName()))
            .toList()
            .toString(),
        generated.isPresent()
            ? (layout.isStoredGenerated(name) ? "STORED " : "VIRTUAL ")
                + describeTokens(generated.get().operand())
            : "id " + valueIdsByName.get(name));
  }

  /** A token that is spelled like a column can also be a keyword or function, so it is kept. */
  private String describeTokens(List<Token> tokens) {
    StringBuilder description = new StringBuilder();
    for (Token token : tokens) {
      boolean isColumn = layout.table().findColumn(token.getName()).isPresent();
      description.append(
          isColumn && token.isIdentifier()
              ? SqlText.quoteIdentifier(token.getName())
              : token.text());
      description.append(isColumn ? "#" + getColumnSignature(token.getName()) + " " : " ");
    }
    return description.toString();
  }

  private int numberDescription(String description) {
    sharedSignatures.putIfAbsent(description, sharedSignatures.size());
    return Objects.requireNonNull(sharedSignatures.get(description));
  }
}
