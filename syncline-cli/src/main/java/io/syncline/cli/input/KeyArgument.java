package io.syncline.cli.input;

import io.syncline.core.SynclineException;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Parses a primary key from the command line. */
public final class KeyArgument {
  private static final Pattern BLOB = Pattern.compile("[xX]'(\\p{XDigit}{2})*'");
  private static final Pattern REAL =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");

  private KeyArgument() {}

  /**
   * Takes one word per key column. {@code x'00ff'} is a blob and {@code 'a'} is text; any other
   * word is a number if it is numeric and the column is not TEXT, and text otherwise.
   */
  public static RowKey parseKey(Table table, List<String> words) {
    List<Column> columns = table.getKeyColumns();
    if (words.size() != columns.size()) {
      throw new SynclineException(
          Text.format(
              "the key of table %s is (%s); pass one KEY per column, not %d",
              table.getName(),
              columns.stream().map(Column::name).collect(Collectors.joining(", ")),
              words.size()));
    }
    return RowKey.of(
        table,
        IntStream.range(0, words.size())
            .mapToObj(index -> parseValue(columns.get(index), words.get(index)))
            .toList());
  }

  private static Value parseValue(Column column, String word) {
    if (BLOB.matcher(word).matches()) {
      return Value.ofBlob(HexFormat.of().parseHex(word, 2, word.length() - 1));
    } else if (word.length() >= 2 && word.startsWith("'") && word.endsWith("'")) {
      return Value.ofText(word.substring(1, word.length() - 1).replace("''", "'"));
    } else if (column.affinity() == Affinity.TEXT || !REAL.matcher(word).matches()) {
      return Value.ofText(word);
    }
    try {
      return Value.ofInteger(Long.parseLong(word));
    } catch (NumberFormatException notAnInteger) {
      return Value.ofReal(Double.parseDouble(word));
    }
  }
}
