package io.syncline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowOrdersTest {
  /** Between two pages the rows change their order, and each of the first 40 can stop matching. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void pagesListEachMatchingRowOnce(int seed) {
    Random random = new Random(seed);
    RowOrders orders = new RowOrders();
    List<Long> matches = new ArrayList<>(LongStream.range(0, 170).boxed().toList());
    List<Long> listed = new ArrayList<>();
    String orderId = "";
    for (int pageIndex = 0; pageIndex < 4; pageIndex++) {
      Collections.shuffle(matches, random);
      matches.removeIf(key -> key < 40 && random.nextInt(4) == 0);
      matches.add(1000L + pageIndex);
      RowOrders.Order order = orders.getOrder(orderId);
      orderId = order.getId();

      List<Long> rows =
          order.selectPage("all", matches, key -> key, new TablePage(pageIndex)).rows();

      assertThat(rows).isSubsetOf(matches);
      listed.addAll(rows);
    }
    assertThat(listed).doesNotHaveDuplicates().containsAll(matches);
  }
}
