package io.syncline.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Authenticator;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpPrincipal;
import java.net.HttpURLConnection;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Objects;

/**
 * Requires the admin token, as a bearer token or as the password of basic authentication. A
 * loopback request needs it too, because it can come from a reverse proxy or another account.
 */
final class AdminAuthenticator extends Authenticator {

  private final byte[] token;

  AdminAuthenticator(String token) {
    this.token = token.getBytes(UTF_8);
  }

  @Override
  public Result authenticate(HttpExchange exchange) {
    if (isAuthorized(exchange.getRequestHeaders())) {
      return new Success(new HttpPrincipal("admin", "Syncline"));
    }
    exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Syncline\"");
    return new Retry(HttpURLConnection.HTTP_UNAUTHORIZED);
  }

  private boolean isAuthorized(Headers headers) {
    String authorization = Objects.requireNonNullElse(headers.getFirst("Authorization"), "");
    return MessageDigest.isEqual(token, extractToken(authorization).getBytes(UTF_8));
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
