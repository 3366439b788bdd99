package io.syncline.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Authenticator;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpPrincipal;
import java.net.HttpURLConnection;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Requires the admin token, as a bearer token or as the password of basic authentication. Only a
 * direct request to a server that is bound to a loopback address needs none.
 */
final class AdminAuthenticator extends Authenticator {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");
  private static final List<String> PROXY_HEADERS =
      List.of("Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Real-IP");

  private final byte[] token;
  private final boolean isBoundToLoopback;

  AdminAuthenticator(String token, boolean isBoundToLoopback) {
    this.token = token.getBytes(UTF_8);
    this.isBoundToLoopback = isBoundToLoopback;
  }

  @Override
  public Result authenticate(HttpExchange exchange) {
    if (isAuthorized(exchange.getRequestHeaders())) {
      return new Success(new HttpPrincipal("admin", "Syncline"));
    }
    exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Syncline\"");
    return new Retry(HttpURLConnection.HTTP_UNAUTHORIZED);
  }

  boolean isAuthorized(Headers headers) {
    String authorization = Objects.requireNonNullElse(headers.getFirst("Authorization"), "");
    return isLocalRequest(headers)
        || MessageDigest.isEqual(token, extractToken(authorization).getBytes(UTF_8));
  }

  /** A foreign Host header means DNS rebinding or a reverse proxy, and so a remote reader. */
  private boolean isLocalRequest(Headers headers) {
    String host = Objects.requireNonNullElse(headers.getFirst("Host"), "");
    return isBoundToLoopback
        && LOOPBACK_HOST.matcher(host).matches()
        && PROXY_HEADERS.stream().noneMatch(headers::containsKey);
  }

  private static String extractToken(String authorization) {
    String[] schemeAndValue = authorization.split(" +", 2);
    if (schemeAndValue.length < 2) {
      return "";
    } else if (schemeAndValue[0].equalsIgnoreCase("Bearer")) {
      return schemeAndValue[1];
    }
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(schemeAndValue[1]), UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException malformedBase64) {
      return "";
    }
  }
}
