package io.syncline.cli.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;

/** Serves an admin server under a path prefix, which it removes from each request. */
final class ReverseProxy implements AutoCloseable {
  private static final String PATH_PREFIX = "/operations/syncline";

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;
  private volatile Address upstream;

  ReverseProxy(Address upstream) throws IOException {
    this.upstream = upstream;
    server = HttpServer.create(new InetSocketAddress(upstream.host(), 0), 0);
    server.createContext(PATH_PREFIX + "/", this::forwardRequest);
    server.start();
  }

  String getPageUrl() {
    return "http://" + upstream.host() + ":" + server.getAddress().getPort() + PATH_PREFIX + "/";
  }

  void setUpstream(Address upstream) {
    this.upstream = upstream;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    String target = exchange.getRequestURI().toString().substring(PATH_PREFIX.length());
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + upstream + target));
    Optional.ofNullable(exchange.getRequestHeaders().getFirst("Authorization"))
        .ifPresent(value -> request.header("Authorization", value));
    try (exchange) {
      HttpResponse<byte[]> response =
          client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
      byte[] body = response.body();
      response.headers().map().forEach(exchange.getResponseHeaders()::put);
      exchange.sendResponseHeaders(response.statusCode(), body.length == 0 ? -1 : body.length);
      if (body.length > 0) {
        exchange.getResponseBody().write(body);
      }
    }
  }
}
