package io.syncline.pages.btree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the sort with a sorted map, on both sides of the radix sort's threshold. */
class EditSorterTest {
  @ParameterizedTest
  @ValueSource(ints = {63, 64, 3_000})
  void keepsLastEditOfEachKeyInOrder(int editCount) {
    Random random = new Random(editCount);
    List<TreeEdit> edits = new ArrayList<>();
    TreeMap<Long, TreeEdit> expectedEdits = new TreeMap<>();
    for (int index = 0; index < editCount; index++) {
      TreeEdit edit = new TreeEdit(new TreeKey(random.nextLong() >> random.nextInt(Long.SIZE)));
      edits.add(edit);
      expectedEdits.put(edit.getRowid(), edit);
    }
    List<TreeEdit> replacedEdits = new ArrayList<>();

    List<TreeEdit> sorted =
        EditSorter.sortDistinct(
            edits, Comparator.comparingLong(TreeEdit::getRowid), replacedEdits::add);

    assertThat(sorted).isEqualTo(List.copyOf(expectedEdits.values()));
    assertThat(replacedEdits)
        .hasSize(editCount - sorted.size())
        .doesNotContainAnyElementsOf(sorted);
  }
}
