package dev.skipline.broker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PlanCostsTest {
  private static final int SHAPE = 1;

  private final PlanCosts costs = new PlanCosts();

  private void recordMisses(int missCount) {
    for (int index = 0; index < missCount; index++) {
      costs.recordClaim(SHAPE, false);
    }
  }

  @Test
  void awaitsClaimsUntilMissesOutweighCostAndAgainAfterHit() {
    costs.recordCost(SHAPE, TimeUnit.MILLISECONDS.toNanos(50));
    recordMisses(10);
    assertThat(costs.isClaimWorthAwaiting(SHAPE)).isTrue();
    recordMisses(1);
    assertThat(costs.isClaimWorthAwaiting(SHAPE)).isFalse();
    costs.recordClaim(SHAPE, true);
    assertThat(costs.isClaimWorthAwaiting(SHAPE)).isTrue();
  }

  @Test
  void alwaysAwaitsClaimsOfUnknownAndCostlyShapes() {
    recordMisses(10_000);
    assertThat(costs.isClaimWorthAwaiting(SHAPE)).isTrue();
    costs.recordCost(SHAPE, TimeUnit.SECONDS.toNanos(1));
    assertThat(costs.isClaimWorthAwaiting(SHAPE)).isTrue();
  }
}
