package io.syncline.storage.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.Cell;
import io.syncline.core.row.Timestamp;
import io.syncline.core.value.Value;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpooledCellsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 32 << 20})
  void readsEqualCells(int heapByteCount, @TempDir Path directory) {
    ValueSpool spool = new ValueSpool(directory, 256);
    spool.addValue(Value.ofBlob(new byte[heapByteCount]));
    Timestamp time = new Timestamp(Long.MAX_VALUE, Timestamp.MAX_SITE_ID);
    List<Cell> cells =
        List.of(
            new Cell(1, Timestamp.ZERO, Value.NULL),
            new Cell(2, time, Value.ofBlob(new byte[5_000])),
            new Cell(3, time, Value.ofInteger(-1)).withReplacedTime(new Timestamp(5, 2)),
            new Cell(4, time, null),
            new Cell(5, time, Value.ofReal(1.0)),
            new Cell(600, time, Value.ofText("x".repeat(250))));

    assertThat(new SpooledCells(cells, spool).readCells()).isEqualTo(cells);
  }
}
