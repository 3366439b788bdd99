package io.syncline.core.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Property(tries = 200, seed = "1")
  void decodesTheJoinOfItsEdits(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 2_000) int editCount) {
    checkRoundTrip(seed, editCount);
  }

  @Property(tries = 300, seed = "3")
  void decodesInlineChunk(@ForAll long seed, @ForAll @IntRange(min = 1, max = 20) int editCount) {
    checkRoundTrip(seed, editCount);
  }

  @Property(tries = 20, seed = "4")
  void encodesButRejectsTimestampsOfOtherSites(@ForAll @IntRange(min = 1, max = 900) int rowCount) {
    List<RowState> expected = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      expected.add(
          RowState.ofUpdate(
              RowKey.of(RandomEdits.CATALOG.getTable(1), List.of(Value.ofInteger(index))),
              List.of(
                  new Cell(2, new Timestamp(1 + index % 5, 1 + index % 11), Value.NULL),
                  new Cell(3, new Timestamp(1 + index % 3, 4_000 - index), Value.NULL))));
    }
    Batch batch =
        RandomEdits.buildBatch(builder -> expected.forEach(row -> builder.addEdit(1, row)));
    List<RowState> actual = new ArrayList<>();
    batch.forEachRow((tableId, row) -> actual.add(row));

    assertThat(actual).isEqualTo(expected);
    assertThatThrownBy(() -> BatchValidator.validateBatch(batch, RandomEdits.CATALOG))
        .hasMessageContaining("another siteId");
  }

  @Test
  void spansSeveralChunks() {
    List<Chunk> chunks = new ArrayList<>();
    checkRoundTrip(5, 150_000).forEachChunk(chunks::add);
    assertThat(chunks).hasSize(3);
  }

  @Property(tries = 300, seed = "2")
  void joinsEditsInAnyOrderWithDuplicates(@ForAll long seed) {
    RandomEdits generator = new RandomEdits(seed);
    List<RowState> edits = Stream.generate(() -> generator.createEdit(1, 1)).limit(8).toList();
    List<RowState> shuffled = new ArrayList<>(edits);
    shuffled.addAll(edits.subList(2, 6));
    Collections.shuffle(shuffled, new Random(seed));
    assertThat(shuffled.stream().reduce(RowState::join))
        .isEqualTo(edits.stream().reduce(RowState::join));
  }

  @Test
  void requiresOnlyTheVersionOfTouchedColumnsForUpdates() {
    RowKey key = RowKey.of(RandomEdits.CATALOG.getTable(1), List.of(Value.ofInteger(1)));
    Timestamp time = new Timestamp(9, RandomEdits.SITE_ID);
    List<Cell> cells = List.of(new Cell(2, time, Value.NULL), new Cell(3, time, Value.NULL));

    assertThat(
            buildSingleEdit(RowState.ofUpdate(key, cells.subList(0, 1))).header().requiredVersion())
        .isEqualTo(1);
    assertThat(buildSingleEdit(RowState.ofInsert(key, time, cells)).header().requiredVersion())
        .isEqualTo(3);
  }

  @Test
  void rejectsEditsThatNoTableCouldHaveProduced() {
    Table table = RandomEdits.CATALOG.getTable(1);
    Timestamp time = new Timestamp(9, RandomEdits.SITE_ID);
    Batch partialInsert =
        buildSingleEdit(
            RowState.ofInsert(RowKey.of(table, List.of(Value.ofInteger(1))), time, List.of()));
    Batch textKey =
        buildSingleEdit(RowState.ofDelete(RowKey.of(table, List.of(Value.ofText("1"))), time));

    assertThatThrownBy(() -> BatchValidator.validateBatch(partialInsert, RandomEdits.CATALOG))
        .hasMessageContaining("an INSERT omits columns");
    assertThatThrownBy(() -> BatchValidator.validateBatch(textKey, RandomEdits.CATALOG))
        .hasMessageContaining("a numeric key is text");
  }

  @Test
  void refusesNewerFormat() {
    byte[] encoded =
        new RandomEdits(1).createBatch(1, (tableId, edit) -> {}).getEncoded().readAll();
    encoded[0] = 5;
    assertThatThrownBy(() -> Batch.decode(encoded))
        .hasMessageContaining("formatVersion=5")
        .hasMessageContaining("upgrade");
  }

  private static Batch buildSingleEdit(RowState edit) {
    return RandomEdits.buildBatch(builder -> builder.addEdit(1, edit));
  }

  private static Batch checkRoundTrip(long seed, int editCount) {
    Map<List<Object>, RowState> expected = new HashMap<>();
    Batch built =
        new RandomEdits(seed)
            .createBatch(
                editCount,
                (tableId, edit) ->
                    expected.merge(List.of(tableId, edit.key()), edit, RowState::join));
    Batch decoded = Batch.decode(built.getEncoded().readAll());
    BatchValidator.validateBatch(decoded, RandomEdits.CATALOG);
    Map<List<Object>, RowState> actual = new HashMap<>();
    decoded.forEachRow(
        (tableId, row) -> actual.merge(List.of(tableId, row.key()), row, RowState::join));

    assertThat(decoded.hash()).isEqualTo(built.hash());
    assertThat(decoded.header()).isEqualTo(built.header());
    assertThat(actual).isEqualTo(expected);
    return decoded;
  }
}
