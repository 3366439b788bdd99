package io.syncline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.APIResponse;
import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import io.syncline.core.time.Clock;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Drives the page in Chromium ({@code -Dchromium.path}), and writes {@code target/admin-page.png}.
 */
@Tag("full")
class AdminPageBrowserTest {
  private static final String SLOWEST_ROUND_TEXT =
      String.join("", "laptop-2718", "14 s", "Jan 11, 09:03:05", "Jan 11, 09:03:19", "depot-102");

  private static Playwright playwright;
  private static Browser browser;

  private final List<String> problems = new ArrayList<>();
  private Page page;

  @BeforeAll
  static void launchBrowser() {
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    Path executable = Path.of(System.getProperty("chromium.path", "/usr/bin/chromium"));
    browser =
        playwright
            .chromium()
            .launch(
                new BrowserType.LaunchOptions()
                    .setExecutablePath(executable)
                    .setArgs(List.of("--disable-gpu", "--disable-quic")));
    PlaywrightAssertions.setDefaultAssertionTimeout(30_000);
  }

  @AfterAll
  static void closeBrowser() {
    playwright.close();
  }

  @Test
  void pagesSearchesAndFiltersFourThousandDevices() {
    try (AdminServer server = openPage(new GeneratedFleet())) {
      assertText("#page-range", "1 to 50 of 4,000");
      assertText("#violations", "work_order_id");
      assertText("#clock-refusals", "2 h fast");
      assertThat(page.locator("#devices tbody tr").count()).isEqualTo(50);

      assertText("#readiness", "4 problems");
      assertText("#alert", "Unreachable depotsdepot-051");
      page.setViewportSize(390, 844);
      assertThat(page.evaluate("document.documentElement.scrollWidth")).isEqualTo(390);
      page.screenshot(new Page.ScreenshotOptions().setPath(Path.of("target/admin-phone.png")));
      page.click("#devices th button >> text=Name");
      assertText("#devices tbody tr:first-child", "laptop-0001");
      assertText("#devices :focus", "Name");

      page.click("#next-page");
      assertText("#page-range", "51 to 100 of 4,000");
      page.selectOption("#device-filter", "pinned");
      assertText("#page-range", "1 to 50 of 400");
      page.reload();
      assertText("#page-range", "1 to 50 of 400");
      assertText("#devices tbody tr:first-child", "laptop-0010");
      page.selectOption("#device-filter", "all");
      page.fill("#device-search", "laptop-0007");
      assertText("#devices", GeneratedFleet.MARKUP);
      assertThat(problems).as("page at %s", server.getAddress()).isEmpty();
    }
    assertText("#readiness", "unreachable");
  }

  @Test
  void namesSlowestDeviceOfChosenPeriodInLocalTime() {
    try (AdminServer unused = openPage(new GeneratedFleet())) {
      page.fill("#period-from", "2027-01-11T09:00");
      page.fill("#period-to", "2027-01-11T09:09");
      assertText("#sync-summary", "Jan 11, 09:00 to Jan 11, 09:09: 4,000 devices, median 2 s");
      assertText("#rounds tbody tr:first-child", SLOWEST_ROUND_TEXT);
      PlaywrightAssertions.assertThat(page.locator("#sync-chart circle.slowest")).hasCount(144);
      assertText("#sync-chart", "laptop-2718 at depot-102");
      page.click("#round-next-page");
      assertText("#round-page-range", "51 to 100 of 4,000");

      page.fill("#period-from", "2027-01-08T09:00");
      page.fill("#period-to", "2027-01-08T09:10");
      assertText("#sync-summary", "Jan 8, 09:00 to Jan 8, 09:10: 4,000 devices");
      assertText("#rounds tbody tr:first-child", "Jan 8, 09:0");
      page.screenshot(new Page.ScreenshotOptions().setPath(Path.of("target/admin-page.png")));
      page.reload();
      assertText("#sync-summary", "Jan 8, 09:00 to Jan 8, 09:10: 4,000 devices");

      page.click("#last-hour");
      page.fill("#round-search", "laptop-2718");
      page.selectOption("#round-filter", "all");
      assertText("#sync-summary", "Jan 11, 08:10 to Jan 11, 09:10: 2 rounds");
      assertThat(problems).isEmpty();
    }
  }

  @Test
  void signsInBehindReverseProxyWithPathPrefix() throws IOException {
    GeneratedFleet fleet = new GeneratedFleet();
    try (AdminServer server = startServer("token", fleet);
        ReverseProxy proxy = new ReverseProxy(server.getAddress())) {
      APIResponse anonymousResponse = playwright.request().newContext().get(proxy.getPageUrl());
      assertThat(anonymousResponse.status()).isEqualTo(401);

      openUrl(proxy.getPageUrl());
      assertText("#rounds tbody tr:first-child", SLOWEST_ROUND_TEXT);
      PlaywrightAssertions.assertThat(page.locator("main")).hasCSS("display", "grid");
      page.selectOption("#device-filter", "behind");
      page.reload();
      assertText("#page-range", "1 to 50 of 400");

      try (AdminServer restartedServer = startServer("changed token", fleet)) {
        proxy.setUpstream(restartedServer.getAddress());
        assertText("#readiness", "signed out");
      }
      assertThat(problems).isEmpty();
    }
  }

  @Test
  void countsRefusedPushAsUnsyncedAtAnyCutoffAndOmitsRevokedRefusal() {
    try (AdminServer unused = openPage(new GeneratedFleet())) {
      assertText("#clock-refusals", "laptop-0333");
      assertThat(page.locator("#clock-refusals").textContent()).doesNotContain("laptop-4333");

      page.selectOption("#device-filter", "stale");
      page.fill("#stale-hours", "1000");
      assertText("#page-range", "1 to 1 of 1");
      assertText("#devices", "laptop-0007");
    }
  }

  @Test
  void reportsAServerThatHangs() {
    try (AdminServer unused = openPage(new GeneratedFleet())) {
      assertText("#site-name", "headquarters");
      page.route("**/fleet.json*", route -> {});
      assertText("#readiness", "unreachable");
    }
  }

  @Test
  void reportsAChangedToken() {
    try (AdminServer unused = openPage(new GeneratedFleet())) {
      assertText("#site-name", "headquarters");
      page.route(
          "**/fleet.json*", route -> route.fulfill(new Route.FulfillOptions().setStatus(401)));
      assertText("#readiness", "signed out");
    }
  }

  @Test
  void showsARealDepot(@TempDir Path directory) {
    try (Site site =
            Headquarters.createFleet(directory, "north", null, Clock.SYSTEM, new SecureRandom());
        NettyRuntime runtime = new NettyRuntime(1);
        DepotNode depot =
            Futures.awaitResult(
                DepotNode.start(
                    runtime.createEnvironment(Clock.SYSTEM),
                    site,
                    SyncSettings.DEFAULT,
                    new Address("127.0.0.1", 0),
                    null));
        AdminServer server = openPage(new DepotAdminSource(site, depot::getStats))) {
      assertText("#site-name", "north");
      assertText("#readiness", "healthy");
      assertText("#violation-summary", "0 found");
      assertText("#devices", "None");
      assertThat(problems).as("page at %s", server.getAddress()).isEmpty();
    }
  }

  private static AdminServer startServer(String token, AdminSource source) {
    AdminServer server = new AdminServer(new Address("127.0.0.1", 0));
    server.startServing(token, source);
    return server;
  }

  private AdminServer openPage(AdminSource source) {
    AdminServer server = startServer("token", source);
    openUrl("http://" + server.getAddress() + "/");
    return server;
  }

  /** Records each request outside {@code url} as a problem. */
  private void openUrl(String url) {
    page =
        browser.newPage(
            new Browser.NewPageOptions()
                .setViewportSize(1280, 1100)
                .setTimezoneId("Europe/Berlin")
                .setHttpCredentials("admin", "token"));
    page.onPageError(problems::add);
    page.onRequest(
        request -> {
          if (!request.url().startsWith(url)) {
            problems.add("outside request: " + request.url());
          }
        });
    page.navigate(url);
  }

  private void assertText(String selector, String expectedText) {
    PlaywrightAssertions.assertThat(page.locator(selector)).containsText(expectedText);
  }
}
