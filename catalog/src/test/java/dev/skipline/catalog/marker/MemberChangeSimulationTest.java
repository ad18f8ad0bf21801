package dev.skipline.catalog.marker;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Set skipline.seedCount for a longer run. */
class MemberChangeSimulationTest {
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsLoadsAndHeals(long seed) {
    MemberChangeSimulation run = new MemberChangeSimulation(seed);
    assertThatNoException().as(() -> run.simulation.trace.toString()).isThrownBy(run::run);
  }

  static LongStream listSeeds() {
    LongStream onceFailed = LongStream.of(179, 182, 647, 764, 876);
    return LongStream.concat(LongStream.range(0, CatalogSimulationTest.SEED_COUNT), onceFailed);
  }
}
