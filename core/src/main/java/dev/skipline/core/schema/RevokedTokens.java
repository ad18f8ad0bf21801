package dev.skipline.core.schema;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The HTTP tokens of one user that were logged out. Only those that expire last are listed, which
 * bounds the size without a clock.
 *
 * @param maxUnlistedExpirySeconds every token that expires at or before this counts as revoked
 * @param tokens in the order of their expiry
 */
public record RevokedTokens(long maxUnlistedExpirySeconds, List<TokenId> tokens) {
  public static final RevokedTokens NONE = new RevokedTokens(0, List.of());

  /** The protocol version that adds revocations, and the nonce of a token. */
  public static final int FEATURE_LEVEL = 5;

  static final int MAX_LISTED_COUNT = 100;

  /**
   * Identifies a token among those of its user.
   *
   * @param expirySeconds since the epoch
   * @param nonce 0 in a token that has none
   */
  public record TokenId(long expirySeconds, long nonce) {}

  public boolean containsToken(TokenId token) {
    return token.expirySeconds <= maxUnlistedExpirySeconds || tokens.contains(token);
  }

  public RevokedTokens addToken(TokenId token) {
    if (containsToken(token)) {
      return this;
    }
    List<TokenId> sorted =
        Stream.concat(tokens.stream(), Stream.of(token))
            .sorted(Comparator.comparingLong(TokenId::expirySeconds))
            .toList();
    return sorted.size() <= MAX_LISTED_COUNT
        ? new RevokedTokens(maxUnlistedExpirySeconds, sorted)
        : new RevokedTokens(sorted.getFirst().expirySeconds, sorted.stream().skip(1).toList());
  }
}
