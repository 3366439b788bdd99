package io.syncline.sim.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Conflicts between equal timestamps, and with a timestamp that is corrected after a merge. */
class TimestampScenarioTest extends ScenarioTestBase {
  private static final String TICKETS =
      "CREATE TABLE ticket(id INTEGER PRIMARY KEY, status); INSERT INTO ticket VALUES (1, 'queued')";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UPDATE ticket SET status = 'a' | UPDATE ticket SET status = 'b' | 'b'",
        "UPDATE ticket SET status = 0.5 | UPDATE ticket SET status = 9 | 0.5",
        "UPDATE ticket SET status = NULL | REPLACE INTO ticket VALUES (1, -1) | -1",
        "REPLACE INTO ticket VALUES (1, 'a') | DELETE FROM ticket | NULL"
      })
  void resolvesEqualTimestampsOfClonedSite(String edit, String cloneEdit, String expectedStatus) {
    startFleet(TICKETS);
    ReplicaDriver clone = cloneSite(first);

    executeSql(first, edit);
    clone.getApplicationConnection().executeScript(cloneEdit);

    assertConvergedRows("SELECT max(status) FROM ticket", expectedStatus);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UPDATE ticket SET status = 'fast' | UPDATE ticket SET status = 'later' | 'later'",
        "DELETE FROM ticket | REPLACE INTO ticket VALUES (1, 'later') | 'later'",
        "REPLACE INTO ticket VALUES (1, 'fast') | DELETE FROM ticket | NULL"
      })
  void showsMergedEditOnceUnsealedEditIsRestampedBeforeIt(
      String fastEdit, String laterEdit, String expectedStatus) {
    startFleet(TICKETS);
    long errorMillis = Duration.ofHours(2).toMillis();
    first.getClock().setErrorMillis(errorMillis);
    executeSql(first, fastEdit);
    executeSql(third, laterEdit);
    sendBatches(third, first);
    assertThat(queryRows(first, "SELECT max(status) FROM ticket")).doesNotContain(expectedStatus);

    first.getReplica().getOutbox().recordClockRefusal(errorMillis, true);
    first.getClock().setErrorMillis(0);
    first.getReplica().getOutbox().recordClockAccepted(0);

    assertConvergedRows("SELECT max(status) FROM ticket", expectedStatus);
  }
}
