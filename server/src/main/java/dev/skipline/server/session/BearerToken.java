package dev.skipline.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.RevokedTokens.TokenId;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The claims of an HTTP token. Its text is {@code name in base 64 URL form . expiry [- nonce] .
 * signature}, signed with the user's verifier.
 */
record BearerToken(String userName, TokenId id) {
  /** Excludes the nonces that have more than the 18 digits of {@link #FORMAT}. */
  static final long NONCE_BOUND = 1_000_000_000_000_000_000L;

  private static final Pattern FORMAT =
      Pattern.compile(
          "((?:[\\w-]{4}){0,100}(?:[\\w-]{2}==|[\\w-]{3}=)?)\\.(\\d{1,18})(?:-(\\d{1,18}))?\\..+");

  /** Throws if {@code text} is malformed or has expired. Does not check the signature. */
  static BearerToken parseClaims(String text) {
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches() || Long.parseLong(fields.group(2)) <= Instant.now().getEpochSecond()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the token is malformed or has expired");
    }
    return new BearerToken(
        new String(Base64.getUrlDecoder().decode(fields.group(1)), UTF_8),
        new TokenId(
            Long.parseLong(fields.group(2)),
            fields.group(3) == null ? 0 : Long.parseLong(fields.group(3))));
  }

  String formatSigned(ScramVerifier verifier) {
    String claims =
        Base64.getUrlEncoder().encodeToString(userName.getBytes(UTF_8))
            + "."
            + id.expirySeconds()
            + (id.nonce() == 0 ? "" : "-" + id.nonce());
    // No SCRAM exchange signs a message with this prefix.
    return claims + "." + verifier.signMessage("HTTP token " + claims);
  }

  /** Returns whether {@code text} is exactly these claims, signed with {@code verifier}. */
  boolean matchesSigned(String text, ScramVerifier verifier) {
    return MessageDigest.isEqual(formatSigned(verifier).getBytes(UTF_8), text.getBytes(UTF_8));
  }
}
