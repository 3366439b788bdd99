package io.syncline.cli.admin;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.syncline.cli.output.JsonFormat;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The read-only HTTP server of a depot: page, metrics, and the unauthenticated probes. */
public final class AdminServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);
  private static final int THREAD_COUNT = 8;
  private static final String PLAIN_TEXT = "text/plain";

  private final HttpServer server;
  private final String host;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);

  private record Response(int statusCode, String contentType, String body) {}

  private interface Route {
    Response createResponse(URI uri) throws IOException;
  }

  /** Binds {@code address}. Requests wait until {@link #startServing}. */
  public AdminServer(Address address) {
    this.host = address.host();
    this.server = bindServer(new InetSocketAddress(host, address.port()));
  }

  /** Answers requests from {@code source} until this server is closed. */
  public void startServing(String token, AdminSource source) {

    addRoute("/", uri -> routeAuthenticatedRequest(uri, source))
        .setAuthenticator(new AdminAuthenticator(token));
    addRoute("/healthz", uri -> new Response(HTTP_OK, PLAIN_TEXT, "ok\n"));
    addRoute("/readyz", uri -> checkReadiness(source));
    server.setExecutor(executor);
    server.start();
  }

  public Address getAddress() {
    return new Address(host, server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private static HttpServer bindServer(InetSocketAddress address) {
    // Without these limits, in seconds, a stalled client occupies a thread forever.
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "120");
    // Idle sockets must not take the file descriptors that devices need.
    System.setProperty("jdk.httpserver.maxConnections", "64");
    try {
      return HttpServer.create(address, 0);
    } catch (IOException exception) {
      throw new SynclineException(
          Text.format(
              "cannot listen on admin address %s:%d (%s); choose another --admin address",
              address.getHostString(), address.getPort(), exception.getMessage()),
          exception);
    }
  }

  private HttpContext addRoute(String pathPrefix, Route route) {
    return server.createContext(pathPrefix, exchange -> handleRequest(exchange, route));
  }

  private static Response checkReadiness(AdminSource source) {
    return source.isReady()
        ? new Response(HTTP_OK, PLAIN_TEXT, "ready\n")
        : new Response(HTTP_UNAVAILABLE, PLAIN_TEXT, "not ready; the page and log say why\n");
  }

  private static Response routeAuthenticatedRequest(URI uri, AdminSource source)
      throws IOException {
    return switch (uri.getPath()) {
      case "/" -> loadAsset("index.html", "text/html");
      case "/admin.css" -> loadAsset("admin.css", "text/css");
      case "/admin.js" -> loadAsset("admin.js", "text/javascript");
      case "/fleet.json" -> answerQuery(Objects.requireNonNullElse(uri.getRawQuery(), ""), source);
      case "/metrics" -> new Response(HTTP_OK, "text/plain; version=0.0.4", source.scrapeMetrics());
      default -> new Response(HTTP_NOT_FOUND, PLAIN_TEXT, "not found\n");
    };
  }

  private static Response answerQuery(String rawQuery, AdminSource source) {
    DeviceQuery query;
    try {
      query = DeviceQuery.parseQuery(rawQuery);
    } catch (IllegalArgumentException exception) {
      return new Response(HTTP_BAD_REQUEST, PLAIN_TEXT, exception.getMessage() + "\n");
    }
    return new Response(
        HTTP_OK, "application/json", JsonFormat.formatJson(source.createFleetReport(query)));
  }

  private static Response loadAsset(String name, String contentType) throws IOException {
    try (InputStream input = Objects.requireNonNull(AdminServer.class.getResourceAsStream(name))) {
      return new Response(HTTP_OK, contentType, new String(input.readAllBytes(), UTF_8));
    }
  }

  private static void handleRequest(HttpExchange exchange, Route route) throws IOException {
    try (exchange) {
      Response response = computeResponse(exchange, route);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Allow", "GET, HEAD");
      headers.set("Cache-Control", "no-store");
      headers.set("Content-Type", response.contentType() + "; charset=utf-8");
      headers.set(
          "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
      headers.set("X-Content-Type-Options", "nosniff");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.statusCode(), -1);
        return;
      }
      byte[] body = response.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(response.statusCode(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static Response computeResponse(HttpExchange exchange, Route route) {
    String method = exchange.getRequestMethod();
    if (!method.equals("GET") && !method.equals("HEAD")) {
      return new Response(HTTP_BAD_METHOD, PLAIN_TEXT, "the admin server is read-only\n");
    }
    try {
      return route.createResponse(exchange.getRequestURI());
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("admin request failed: path={}", exchange.getRequestURI(), exception);
      return new Response(HTTP_INTERNAL_ERROR, PLAIN_TEXT, "failed; the depot's log says why\n");
    }
  }
}
