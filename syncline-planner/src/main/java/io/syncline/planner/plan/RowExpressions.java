package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.schema.Affinity;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.value.Value;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates a statement's expressions on one table into functions of that table's row. */
final class RowExpressions {
  /** The functions whose result depends on whether an argument is the result of a JSON function. */
  private static final Pattern SUBTYPE_READER =
      Pattern.compile("subtype|jsonb?_(array|array_insert|insert|object|quote|replace|set)");

  private final ExpressionEvaluator evaluator;
  private final TableLineage table;
  private final String alias;
  private final boolean hasJoin;
  private final Map<String, ValueLineage> intermediatesByName = new HashMap<>();

  /** {@code hasJoin} says that a name which {@code table} lacks can be another table's column. */
  RowExpressions(ExpressionEvaluator evaluator, TableLineage table, String alias, boolean hasJoin) {
    this.evaluator = evaluator;
    this.table = table;
    this.alias = alias;
    this.hasJoin = hasJoin;
  }

  /** Returns empty unless {@code expression} is a deterministic function of the row. */
  Optional<ValueLineage.Expression> translate(List<Token> expression) {
    return evaluator
        .makeDeterministic(expression)
        .filter(tokens -> !readsSubtypeOfColumn(tokens))
        .flatMap(this::resolveColumns);
  }

  /**
   * Returns a quoted name under which later expressions read the boolean {@code expression}, or
   * NULL if it fails. Returns empty if {@link #translate} does.
   */
  Optional<String> defineIntermediate(List<Token> expression) {
    return defineIntermediate(expression, Affinity.INTEGER);
  }

  private Optional<String> defineIntermediate(List<Token> expression, Affinity affinity) {
    String name = "_syncline_intermediate_" + intermediatesByName.size();
    return translate(expression)
        .map(
            translated -> {
              intermediatesByName.put(name, ValueLineage.ofExpression(translated, affinity));
              return quoteIdentifier(name);
            });
  }

  /** Returns SQL that reads the present value of {@code columnName} also after it is assigned. */
  String definePresentValue(String columnName) {
    Affinity affinity = table.resolveColumn(columnName).orElseThrow().getAffinity();
    return defineIntermediate(Tokenizer.tokenize(quoteIdentifier(columnName)), affinity)
            .orElseThrow()
        + " COLLATE "
        + table.getCollation(columnName);
  }

  /** SQLite passes on the JSON subtype of a VIRTUAL column, which a derivation's source lacks. */
  private boolean readsSubtypeOfColumn(List<Token> expression) {
    return Expressions.findCalls(expression).stream()
        .filter(call -> SUBTYPE_READER.matcher(call.name()).matches())
        .flatMap(call -> table.getDefinition().findInputColumns(call.arguments()).stream())
        .flatMap(name -> table.getDefinition().findColumn(name).stream())
        .flatMap(column -> column.findConstraint(Constraint.Kind.GENERATED).stream())
        .map(Constraint::tokens)
        .filter(tokens -> !tokens.get(tokens.size() - 1).matches("STORED"))
        .anyMatch(
            tokens ->
                tokens.stream().anyMatch(token -> token.matches("->"))
                    || Expressions.findCalls(tokens).stream()
                        .anyMatch(call -> call.name().startsWith("json")));
  }

  /** Translates the value that an INSERT which omits {@code columnName} gives it. */
  Optional<ValueLineage.Expression> translateDefault(String columnName) {
    List<Token> operand =
        table
            .getDefinition()
            .findColumn(columnName)
            .flatMap(column -> column.findConstraint(Constraint.Kind.DEFAULT))
            .map(Constraint::operand)
            .orElse(Tokenizer.tokenize("NULL"));
    Token first = operand.get(0);
    if (first.isIdentifier()
        && !first.matchesAny(
            "NULL", "TRUE", "FALSE", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP")) {
      return Optional.of(new ValueLineage.Expression(quoteString(first.getName()), List.of()));
    }
    return translate(operand);
  }

  /** Returns the declared default if it is a literal that the column can store, or else NULL. */
  Value findLiteralDefault(ColumnInfo column, Value.@Nullable StorageClass strictType) {

    return translateDefault(column.name())
        .filter(expression -> !column.isKey() && !expression.equals(ValueLineage.Expression.NULL))
        .filter(expression -> Expressions.findCalls(Tokenizer.tokenize(expression.sql())).isEmpty())
        .map(
            expression ->
                evaluator.evaluateConstant(
                    ValueLineage.ofExpression(expression, column.getAffinity())))
        .filter(value -> strictType == null || value.getStorageClass() == strictType)
        .orElse(Value.NULL);
  }

  /** Returns whether {@code expression} reads the result of a statement that sites do not run. */
  boolean readsResidual(List<Token> expression) {
    return table.getDefinition().findInputColumns(expression).stream()
        .map(table::findState)
        .anyMatch(state -> state != null && state.isResidual());
  }

  /** Replaces each name from {@link #defineIntermediate} in {@code tokens} with its expression. */
  List<Token> expandIntermediates(List<Token> tokens) {
    return tokens.stream()
        .flatMap(
            token -> {
              ValueLineage value = intermediatesByName.get(token.getName());
              return value == null
                  ? Stream.of(token)
                  : Tokenizer.tokenize("(" + value.getExpression().sql() + ")").stream();
            })
        .toList();
  }

  private Optional<ValueLineage.Expression> resolveColumns(List<Token> tokens) {
    Map<String, ValueLineage.Input> inputs = new LinkedHashMap<>();
    List<String> words = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (index + 1 < tokens.size() && tokens.get(index + 1).matches(".")) {
        if (!isSameName(token.getName(), alias)) {
          return Optional.empty();
        }
        index++;
      } else if (Expressions.isColumnReference(tokens, index)) {
        String word = resolveName(token, inputs);
        if (word == null) {
          return Optional.empty();
        }
        words.add(word);
      } else {
        words.add(token.text());
      }
    }
    return Optional.of(
        new ValueLineage.Expression(String.join(" ", words), List.copyOf(inputs.values())));
  }

  /** Returns the SQL for {@code name}, or null if its value is not a function of the row. */
  private @Nullable String resolveName(Token name, Map<String, ValueLineage.Input> inputs) {
    ValueLineage intermediate = intermediatesByName.get(name.getName());
    if (intermediate != null) {
      inputs.put(name.getName(), ValueLineage.Input.ofCopy(name.getName(), intermediate));
      return quoteIdentifier(name.getName());
    }
    ColumnInfo column = table.resolveColumn(name.getName()).orElse(null);
    if (column == null) {
      // SQLite reads a double-quoted name that matches no column as a string.
      String literal = name.text().startsWith("\"") ? quoteString(name.getName()) : name.text();
      return hasJoin || TableLineage.isRowidName(name.getName()) ? null : literal;
    }
    ValueLineage source = findSource(column);
    if (source == null) {
      return null;
    }
    inputs.put(
        column.name(),
        new ValueLineage.Input(
            column.name(),
            table.getCollation(column.name()),
            source,
            column,
            findLiteralDefault(column, column.findStrictType())));
    return quoteIdentifier(column.name());
  }

  private @Nullable ValueLineage findSource(ColumnInfo column) {
    if (!column.isGenerated()) {
      return table.getState(column.name()).value();
    }
    return table
        .getDefinition()
        .findColumn(column.name())
        .flatMap(definition -> definition.findConstraint(Constraint.Kind.GENERATED))
        .flatMap(generated -> translate(generated.operand()))
        .map(expression -> ValueLineage.ofExpression(expression, column.getAffinity()))
        .orElse(null);
  }
}
