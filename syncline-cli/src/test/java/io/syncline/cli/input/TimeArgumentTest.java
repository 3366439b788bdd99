package io.syncline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeArgumentTest {
  private static final Instant NOW = Instant.parse("2027-01-10T12:00:00Z");
  private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");

  @ParameterizedTest
  @CsvSource({
    "7d, 2027-01-03T12:00:00Z",
    "90m, 2027-01-10T10:30:00Z",
    "2027-01-05, 2027-01-04T23:00:00Z",
    "2027-01-05 08:00, 2027-01-05T07:00:00Z",
    "2027-01-05T08:00:00Z, 2027-01-05T08:00:00Z",
    "2027-01-05T08:00-05:00, 2027-01-05T13:00:00Z"
  })
  void parsesAgesAndIsoTimes(String text, Instant expectedTime) {
    assertThat(TimeArgument.parseTime(text, NOW, ZONE)).contains(expectedTime);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "7", "01/02/2027", "2027-02-30", "yesterday"})
  void refusesAmbiguousOrInvalidText(String text) {
    assertThat(TimeArgument.parseTime(text, NOW, ZONE)).isEmpty();
  }
}
