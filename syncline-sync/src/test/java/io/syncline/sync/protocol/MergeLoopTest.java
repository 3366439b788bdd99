package io.syncline.sync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeLoopTest {
  private static final long STREAM_ID = 7L << 45;

  @Test
  void streamIsBlockedOnlyWhileItsUnreadableBatchIsNext(@TempDir Path directory) {
    try (Site site =
            Headquarters.createFleet(
                directory.resolve("hq"), "hq", null, Clock.SYSTEM, new SecureRandom());
        Replica replica = site.openReplica();
        StreamLog log = StreamLog.open(site.getLogFile(), Clock.SYSTEM);
        MergeLoop mergeLoop =
            new MergeLoop(site, () -> StreamLog.open(site.getLogFile(), Clock.SYSTEM))) {
      List<Entry> entries = List.of(Entry.ofWholeBatch(new byte[] {99}));
      log.appendRange(Range.create(STREAM_ID, 0, Hash.ZERO, entries, ByteString.EMPTY));

      assertThat(mergeLoop.runStep(replica, true, /* canPauseWrites= */ false).problem())
          .contains("cannot read stream=");
      MergeLoop.Step blockedStep = mergeLoop.runStep(replica, true, /* canPauseWrites= */ false);
      assertThat(blockedStep.problem()).contains("cannot read stream=");
      assertThat(blockedStep.hasProgress()).isFalse();

      replica.mergeBatches(List.of(), Map.of(STREAM_ID, 1L));

      assertThat(mergeLoop.runStep(replica, true, /* canPauseWrites= */ false).problem()).isNull();
    }
  }
}
