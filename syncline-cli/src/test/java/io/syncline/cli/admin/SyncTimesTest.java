package io.syncline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.output.JsonFormat;
import io.syncline.cli.report.FleetMember;
import io.syncline.core.partition.Subscription;
import io.syncline.sync.depot.RoundHistory;
import io.syncline.sync.depot.RoundHistory.Round;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SyncTimesTest {
  private static final Pattern ROUND_PATTERN =
      Pattern.compile("\"name\":\"(.*?)\",\"depot\":\"(.*?)\".*?\"duration_millis\":(\\d+)");

  @Test
  void listsSlowestRoundOfEachDeviceInLastDay() {
    assertThat(listRounds(""))
        .containsExactly("ana north 9000", "ben south 4000", "site 9 north 10");
    assertThat(createReport(""))
        .startsWith("{\"count\":3,\"median_millis\":4000,\"p99_millis\":9000,");
  }

  @Test
  void includesStartOfPeriodAndExcludesItsEnd() {
    assertThat(listRounds("rounds=all&from=2027-01-11T08:05:00Z&to=2027-01-11T10:00:00%2B01:00"))
        .containsExactly("ben south 4000");
    assertThat(listRounds("to=2027-01-11T00:00:00Z")).containsExactly("ben north 60000");
  }

  @Test
  void searchesNamesOfDevicesAndDepots() {
    assertThat(listRounds("rounds=all&round_search=ANA"))
        .containsExactly("ana north 9000", "ana south 200");
    assertThat(listRounds("round_search=south")).containsExactly("ben south 4000", "ana south 200");
  }

  @Test
  void acceptsReversedAndExtremePeriods() {
    assertThat(createReport("from=2027-01-12T00:00:00Z&to=2027-01-01T00:00:00Z"))
        .startsWith("{\"count\":0,\"median_millis\":null,");
    assertThat(listRounds("from=0001-01-01T00:00:00Z&to=%2B999999999-01-01T00:00:00Z")).hasSize(3);
  }

  private static List<String> listRounds(String rawQuery) {
    String report = createReport(rawQuery);
    return ROUND_PATTERN
        .matcher(report.substring(report.indexOf("\"rounds\"")))
        .results()
        .map(match -> String.join(" ", match.group(1), match.group(2), match.group(3)))
        .toList();
  }

  private static String createReport(String rawQuery) {
    List<FleetMember> members =
        List.of(
            createMember(1, "north", Role.DEPOT),
            createMember(2, "south", Role.DEPOT),
            createMember(3, "ana", Role.DEVICE),
            createMember(4, "ben", Role.DEVICE));
    Stream<RoundHistory> histories =
        Stream.of(
            new RoundHistory(2, List.of(createRound("11T08:00", 70_000, 1))),
            new RoundHistory(
                3, List.of(createRound("11T08:00", 9_000, 1), createRound("11T09:00", 200, 2))),
            new RoundHistory(
                4, List.of(createRound("10T08:00", 60_000, 1), createRound("11T08:05", 4_000, 2))),
            new RoundHistory(9, List.of(createRound("11T12:01", 10, 1))));
    RoundQuery query = DeviceQuery.parseQuery(rawQuery).rounds();
    return JsonFormat.formatJson(
        new SyncTimes(query, Instant.parse("2027-01-11T12:00:00Z"), members)
            .createReport(histories, new RowOrders().getOrder("")));
  }

  private static Round createRound(String dayAndTime, int durationMillis, int depotId) {
    return new Round(
        Instant.parse("2027-01-" + dayAndTime + ":00Z").toEpochMilli(), durationMillis, depotId);
  }

  private static FleetMember createMember(int siteId, String name, Role role) {
    return new FleetMember(
        new SiteIdentity(siteId, name, role),
        false,
        false,
        null,
        null,
        null,
        Subscription.ALL,
        false);
  }
}
