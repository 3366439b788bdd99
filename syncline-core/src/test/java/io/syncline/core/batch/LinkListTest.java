package io.syncline.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.PartitionGroup.Link;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkListTest {
  @Test
  void equalsItsSourceForEveryPositionOfABlockEnd() {
    Random random = new Random(1);
    for (int index = 0; index < 500; index++) {
      List<Link> links =
          Stream.generate(() -> new Link(random.nextInt(24), random.nextLong()))
              .limit(random.nextInt(40))
              .toList();
      List<Link> copy = LinkList.copyOf(links);

      assertThat(copy.stream().toList()).isEqualTo(links);
      assertThat(copy).isEqualTo(links).hasSameHashCodeAs(links);
    }
  }
}
