package dev.skipline.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.schema.RevokedTokens.TokenId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RevokedTokensTest {
  @Test
  void revokesOnlyTheGivenToken() {
    RevokedTokens revoked = RevokedTokens.NONE.addToken(new TokenId(1000, 7));
    assertThat(revoked.containsToken(new TokenId(1000, 7))).isTrue();
    assertThat(List.of(new TokenId(1000, 8), new TokenId(999, 7)))
        .noneMatch(revoked::containsToken);
  }

  @Test
  void keepsEveryRevocationInBoundedSpace() {
    Random random = new Random(1);
    List<TokenId> tokens = new ArrayList<>();
    RevokedTokens revoked = RevokedTokens.NONE;
    for (int index = 1; index <= 5 * RevokedTokens.MAX_LISTED_COUNT; index++) {
      tokens.add(new TokenId(index + random.nextInt(300), random.nextLong()));
      revoked = revoked.addToken(tokens.getLast());
      assertThat(tokens).allMatch(revoked::containsToken);
    }
    assertThat(revoked.tokens()).hasSize(RevokedTokens.MAX_LISTED_COUNT);
    assertThat(revoked.containsToken(new TokenId(revoked.tokens().getLast().expirySeconds(), 0)))
        .isFalse();
  }
}
