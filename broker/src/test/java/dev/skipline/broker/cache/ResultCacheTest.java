package dev.skipline.broker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Filter;
import dev.skipline.engine.plan.ScanOutput;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultCacheTest {
  @Test
  void resultsFromBeforeAFinalizedUpgradeHaveOtherKeys() {
    ResultCache cache = new ResultCache(1 << 20);
    ScanOutput output = new ScanOutput.Groups(List.of(), List.of());
    cache.setFeatureLevel(4);
    ResultCache.Plan earlier = cache.createPartialPlan(Filter.ALL, output);
    assertThat(cache.createPartialPlan(Filter.ALL, output)).isEqualTo(earlier);
    cache.setFeatureLevel(6);
    assertThat(cache.createPartialPlan(Filter.ALL, output)).isNotEqualTo(earlier);
  }
}
