package io.syncline.sync.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.RowKey;
import io.syncline.storage.integrity.RowReference;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import org.junit.jupiter.api.Test;

class RowVotesTest {
  @Test
  void evictsOldestRowsIfKeysExceedByteLimit() {
    RowVotes votes = new RowVotes();
    RowKey key = RowKey.fromBytes(new byte[(int) (RowVotes.MAX_KEY_BYTES / 4)]);
    SiteIdentity voter = new SiteIdentity(2, "voter", Role.DEVICE);
    for (int tableId : new int[] {1, 2, 3, 3, 3, 4, 5, 6, 6}) {
      votes.recordVote(new RowReference(tableId, key), 1, voter, 2);
    }

    assertThat(
            votes
                .streamOpenRows(new SiteIdentity(3, "other", Role.DEVICE))
                .map(RowReference::tableId))
        .containsExactly(3, 4, 5, 6);
  }
}
