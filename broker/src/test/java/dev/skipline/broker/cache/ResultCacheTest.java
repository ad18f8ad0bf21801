package dev.skipline.broker.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesResultOnlyAfterSuccessfulValidation(boolean isCurrent) {
    ResultCache cache = new ResultCache(1 << 20);
    var key =
        new ResultCache.Key(
            cache.createPartialPlan(Filter.ALL, new ScanOutput.Groups(List.of(), List.of())),
            List.of());
    QueryContext context = new QueryContext(true, true, new MemoryBudget("query", 1 << 20, null));
    context.getValidation().beginValidation();
    CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS)
        .execute(() -> context.getValidation().completeValidation(isCurrent));
    Throwable failure =
        catchThrowable(
            () -> cache.readThrough(key, () -> BatchCursor.of(List.of()), context).close());
    assertThat(failure == null).isEqualTo(isCurrent);
    assertThat(cache.hasEntry(key)).isEqualTo(isCurrent);
  }
}
