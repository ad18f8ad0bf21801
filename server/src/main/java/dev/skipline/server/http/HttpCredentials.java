package dev.skipline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.server.session.Authenticator;
import dev.skipline.server.session.LoginThrottle;
import java.security.MessageDigest;
import java.util.Base64;

/** Checks the Authorization header. */
final class HttpCredentials {
  record BasicCredentials(String userName, String password) {}

  private HttpCredentials() {}

  /** Returns the user that a token or a password proves, or throws. */
  static User authenticateUser(HttpExchange exchange, Authenticator authenticator) {
    String token = getCredentials(exchange, "Bearer ");
    return token.isEmpty()
        ? authenticatePassword(exchange, authenticator)
        : authenticator.authenticateToken(exchange.clientAddress, token);
  }

  /** Revokes the request's bearer token, or throws unless it has a valid one. */
  static void revokeToken(HttpExchange exchange, Authenticator authenticator) {
    authenticator.revokeToken(exchange.clientAddress, getCredentials(exchange, "Bearer "));
  }

  /** Returns the user that Basic authentication proves, or throws. */
  static User authenticatePassword(HttpExchange exchange, Authenticator authenticator) {
    BasicCredentials credentials = parseBasicCredentials(exchange);
    return authenticator.authenticateUser(
        exchange.clientAddress, credentials.userName(), credentials.password());
  }

  static BasicCredentials parseBasicCredentials(HttpExchange exchange) {
    String credentials;
    try {
      credentials =
          new String(Base64.getDecoder().decode(getCredentials(exchange, "Basic ")), UTF_8);
    } catch (IllegalArgumentException malformed) {
      credentials = "";
    }
    int separator = credentials.indexOf(':');
    if (separator < 0) {
      throw createMissingCredentialsError();
    }
    return new BasicCredentials(
        credentials.substring(0, separator), credentials.substring(separator + 1));
  }

  /** An empty {@code token} matches nothing. */
  static boolean hasBearerToken(HttpExchange exchange, String token, LoginThrottle throttle) {
    byte[] candidate = getCredentials(exchange, "Bearer ").getBytes(UTF_8);
    return candidate.length > 0
        && throttle.checkCredentials(
            exchange.clientAddress,
            "(metrics token)",
            () -> MessageDigest.isEqual(candidate, token.getBytes(UTF_8)));
  }

  static SqlException createMissingCredentialsError() {
    return new SqlException(
        SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the request has no valid credentials");
  }

  private static String getCredentials(HttpExchange exchange, String scheme) {
    String header = exchange.request.headers().get("Authorization");
    return header != null && header.regionMatches(true, 0, scheme, 0, scheme.length())
        ? header.substring(scheme.length()).strip()
        : "";
  }
}
