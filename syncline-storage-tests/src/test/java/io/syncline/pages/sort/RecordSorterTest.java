package io.syncline.pages.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordSorterTest {
  private static final HexFormat HEX = HexFormat.of();

  @TempDir Path directory;

  /** Hexadecimal text has the order of its bytes. */
  private record Entry(String key, String value) {}

  @Test
  void matchesStableSortInEveryRange() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      try (SortSpace space = new SortSpace(directory, 1L << random.nextInt(22));
          RecordSorter sorter = new RecordSorter(space)) {
        String prefix = "01".repeat(random.nextInt(4) == 0 ? random.nextInt(120) : 0);
        List<Entry> expected = new ArrayList<>();
        for (int writerCount = random.nextInt(5); writerCount > 0; writerCount--) {
          expected.addAll(addEntries(sorter, prefix, random));
          expected.sort(Comparator.comparing(Entry::key));
          assertThat(readEntries(sorter, null, null)).as("seed=" + seed).isEqualTo(expected);
        }
        String start = prefix + createKey(random);
        String end = start.compareTo(prefix + "80") < 0 ? prefix + "ff01" : start + "ff";
        List<byte[]> bounds = new ArrayList<>(List.of(HEX.parseHex(start), HEX.parseHex(end)));
        bounds.addAll(1, sorter.splitKeys(bounds.get(0), bounds.get(1), 1 + random.nextInt(3000)));
        List<Entry> actual = new ArrayList<>();
        for (int index = 1; index < bounds.size(); index++) {
          actual.addAll(readEntries(sorter, bounds.get(index - 1), bounds.get(index)));
        }
        expected.removeIf(entry -> entry.key.compareTo(start) < 0 || entry.key.compareTo(end) >= 0);
        assertThat(actual).as("seed=" + seed).isEqualTo(expected);
      }
    }
    assertThat(directory).isEmptyDirectory();
  }

  private static List<Entry> addEntries(RecordSorter sorter, String prefix, Random random) {
    List<Entry> entries = new ArrayList<>();
    for (int count = random.nextInt(1 << random.nextInt(12)); count > 0; count--) {
      byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 20_000 : 9)];
      random.nextBytes(value);
      entries.add(new Entry(prefix + createKey(random), HEX.formatHex(value)));
    }
    int sortedCount = random.nextBoolean() ? entries.size() : random.nextInt(entries.size() + 1);
    entries.subList(0, sortedCount).sort(Comparator.comparing(Entry::key));
    try (RecordWriter writer = sorter.openWriter(64 << random.nextInt(14))) {
      for (Entry entry : entries) {
        byte[] bytes = HEX.parseHex("00" + entry.key + entry.value);
        int keySize = entry.key.length() / 2;
        writer.addRecord(bytes, 1, keySize, bytes, 1 + keySize, entry.value.length() / 2);
      }
    }
    return entries;
  }

  private static String createKey(Random random) {
    StringBuilder key = new StringBuilder();
    for (int size = random.nextInt(1 << random.nextInt(6)); size > 0; size--) {
      key.append(List.of("00", "00", "00", "01", "80", "ff").get(random.nextInt(6)));
    }
    return key.toString();
  }

  private static List<Entry> readEntries(RecordSorter sorter, byte[] startKey, byte[] endKey) {
    List<Entry> entries = new ArrayList<>();
    for (RecordCursor cursor = sorter.openCursor(startKey, endKey); cursor.advance(); ) {
      int offset = cursor.getValueOffset();
      byte[] value = Arrays.copyOfRange(cursor.getBytes(), offset, offset + cursor.getValueSize());
      entries.add(new Entry(HEX.formatHex(cursor.copyKey()), HEX.formatHex(value)));
    }
    return entries;
  }
}
