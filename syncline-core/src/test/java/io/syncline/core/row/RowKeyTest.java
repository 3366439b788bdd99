package io.syncline.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowKeyTest {
  @Property(seed = "1")
  void keepsIntegerOrderAndValue(@ForAll long left, @ForAll long right) {
    RowKey key = createKey(Collation.BINARY, Value.ofInteger(left));
    assertThat(key.getValues()).containsExactly(Value.ofInteger(left));
    assertThat(Integer.signum(key.compareTo(createKey(Collation.BINARY, Value.ofInteger(right)))))
        .isEqualTo(Long.compare(left, right));
  }

  @Property(seed = "1")
  void separatesComponents(@ForAll byte[] first, @ForAll byte[] second) {
    assertThat(createKey(Collation.BINARY, Value.ofBlob(first), Value.ofText(second)).getValues())
        .containsExactly(Value.ofBlob(first), Value.ofText(second));
  }

  @Test
  void equatesWhatSqliteEquates() {
    assertThat(createKey(Collation.BINARY, Value.ofReal(-0.0)))
        .isEqualTo(createKey(Collation.BINARY, Value.ofInteger(0)));
    assertThat(createKey(Collation.BINARY, Value.ofReal(-0x1p63)))
        .isEqualTo(createKey(Collation.BINARY, Value.ofInteger(Long.MIN_VALUE)));
    assertThat(createKey(Collation.NOCASE, Value.ofText("Ab")))
        .isEqualTo(createKey(Collation.NOCASE, Value.ofText("aB")));
    assertThat(createKey(Collation.NOCASE, Value.ofText("\u00c9")))
        .isNotEqualTo(createKey(Collation.NOCASE, Value.ofText("\u00e9")));
    assertThat(createKey(Collation.RTRIM, Value.ofText("a  ")))
        .isEqualTo(createKey(Collation.RTRIM, Value.ofText("a")));
    assertThat(createKey(Collation.BINARY, Value.ofText("A")))
        .isNotEqualTo(createKey(Collation.BINARY, Value.ofBlob(new byte[] {'A'})));
  }

  private static RowKey createKey(Collation collation, Value... values) {
    List<Integer> ids = IntStream.rangeClosed(1, values.length).boxed().toList();
    List<Column> columns =
        ids.stream()
            .map(
                id ->
                    new Column(
                        id,
                        "k" + id,
                        Affinity.BLOB,
                        collation,
                        null,
                        true,
                        Value.NULL,
                        1,
                        Catalog.NOT_DROPPED))
            .toList();
    return RowKey.of(new Table(1, "t", columns, ids, 1, Catalog.NOT_DROPPED), List.of(values));
  }
}
