package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.RowKey;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the heap with a map under generated operations. */
class KeyHeapTest {
  @Test
  void returnsElementWithLeastKey() {
    Random random = new Random(1);
    KeyHeap<Integer> heap = new KeyHeap<>();
    Map<Integer, RowKey> expectedKeys = new HashMap<>();
    for (int step = 0; step < 3_000 || !expectedKeys.isEmpty(); step++) {
      RowKey key = generateKey(random);
      if (step < 3_000 && (expectedKeys.isEmpty() || random.nextInt(3) == 0)) {
        heap.addElement(key, step);
        expectedKeys.put(step, key);
        continue;
      }
      assertThat(heap.getLeastKey().getBytes())
          .isEqualTo(Collections.min(expectedKeys.values()).getBytes());
      assertThat(expectedKeys.remove(heap.getLeastElement())).isSameAs(heap.getLeastKey());
      if (random.nextInt(3) == 0) {
        heap.replaceLeastKey(null);
      } else {
        expectedKeys.put(heap.getLeastElement(), key);
        heap.replaceLeastKey(key);
      }
    }
    assertThat(heap.isEmpty()).isTrue();
  }

  /** Many keys have equal prefixes, and half of them have the sign bit. */
  private static RowKey generateKey(Random random) {
    byte[] bytes = new byte[1 + random.nextInt(12)];
    bytes[0] = (byte) (random.nextInt(4) * 64);
    bytes[bytes.length - 1] = (byte) random.nextInt(256);
    return RowKey.fromBytes(bytes);
  }
}
