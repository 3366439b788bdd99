package io.syncline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.cli.output.JsonFormat;
import io.syncline.cli.output.Report;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminServerTest {
  private static final String TOKEN = "0123456789abcdef";

  private final GeneratedFleet fleet = new GeneratedFleet();
  private final AdminServer server = new AdminServer(new Address("127.0.0.1", 0));

  @BeforeEach
  void startServer() {
    server.startServing(TOKEN, fleet);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void publishesMetricsWithoutALabelPerDevice() throws Exception {
    assertThat(sendRequest(createRequest("/metrics")).body())
        .contains("syncline_sync_rounds_total 180.0", "syncline_quarantined_edits 37.0")
        .contains("syncline_fleet_devices{schema_version=\"14\"} 3600.0", "jvm_memory_used_bytes")
        .contains("syncline_fleet_health_failures{check=\"unreachable_depots\"} 1.0")
        .doesNotContainPattern("# HELP \\w+ *\n")
        .doesNotContain("laptop-");
  }

  @Test
  void probesNeedNoTokenAndFollowReadiness() throws Exception {
    assertThat(getStatusCodeWithoutToken("/readyz")).isEqualTo(200);
    fleet.setReady(false);
    assertThat(getStatusCodeWithoutToken("/readyz")).isEqualTo(503);
    assertThat(getStatusCodeWithoutToken("/healthz")).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/fleet.json", "/metrics"})
  void loopbackRequestNeedsTheToken(String path) throws Exception {
    assertThat(getStatusCodeWithoutToken(path)).isEqualTo(401);
    HttpRequest.Builder request = createRequest(path);
    assertThat(sendRequest(request).statusCode()).isEqualTo(200);
  }

  @Test
  void namesBrokenConstraintsWithoutRowData() throws Exception {
    assertThat(sendRequest(createRequest("/fleet.json")).body())
        .contains("\"violation_count\":3")
        .containsOnlyOnce("\"constraint\":\"serial\"")
        .doesNotContain("\"key\"", "\"values\"");
  }

  @Test
  void sendsUnderOneMegabyteForTenTimesTheFleet() {
    GeneratedFleet largeFleet = new GeneratedFleet(1_000, 40_000);

    for (String rawQuery : List.of("", "rounds=all&from=2027-01-11T08:00:00Z")) {
      Report report = largeFleet.createFleetReport(DeviceQuery.parseQuery(rawQuery));
      assertThat(JsonFormat.formatJson(report)).hasSizeLessThan(1_000_000).contains("laptop-");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"sort=color", "page=-1", "stale_hours=many", "from=monday", "rounds=some"})
  void namesAnInvalidParameter(String parameter) throws Exception {
    HttpResponse<String> response = sendRequest(createRequest("/fleet.json?" + parameter));

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).startsWith(parameter + " must be");
  }

  @Test
  void refusesWrites() throws Exception {
    assertThat(sendRequest(createRequest("/fleet.json").DELETE()).statusCode()).isEqualTo(405);
  }

  @Test
  void acceptsTheTokenAsAPassword() throws Exception {
    String basic =
        Base64.getEncoder().encodeToString(("admin:" + TOKEN).getBytes(StandardCharsets.UTF_8));

    assertThat(isAuthorized("Bearer wrong")).isFalse();
    assertThat(isAuthorized("Basic !")).isFalse();
    assertThat(isAuthorized("Basic " + basic)).isTrue();
  }

  @Test
  void tokenIsStableAndMustNotBeWeak(@TempDir Path directory) throws IOException {
    String token = AdminToken.loadOrCreate(directory);
    assertThat(AdminToken.loadOrCreate(directory)).isEqualTo(token).hasSize(32);
    Files.writeString(directory.resolve("admin-token"), "\n");
    assertThatThrownBy(() -> AdminToken.loadOrCreate(directory)).hasMessageContaining("fewer than");
  }

  private boolean isAuthorized(String authorization) throws Exception {
    return sendRequest(createRequest("/").setHeader("Authorization", authorization)).statusCode()
        == 200;
  }

  private int getStatusCodeWithoutToken(String path) throws Exception {
    return sendRequest(HttpRequest.newBuilder(createRequest(path).build().uri())).statusCode();
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://" + server.getAddress() + path))
        .header("Authorization", "Bearer " + TOKEN);
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
