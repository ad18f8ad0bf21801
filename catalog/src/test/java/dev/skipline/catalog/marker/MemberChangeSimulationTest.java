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
    assertPasses(new MemberChangeSimulation(seed, false));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsLoadsAndHealsBesideOldDisksOfRemovedMembers(long seed) {
    assertPasses(new MemberChangeSimulation(seed, true));
  }

  @ParameterizedTest
  @MethodSource("listSeedsWithThreeNodes")
  void keepsLoadsAndHealsAfterARollbackAcrossGrowth(long seed) {
    MemberChangeSimulation run = new MemberChangeSimulation(seed, false);
    assertThatNoException()
        .as(() -> run.simulation.trace.toString())
        .isThrownBy(run::runRollbackAcrossGrowth);
  }

  @ParameterizedTest
  @MethodSource("listSeedsWithThreeNodes")
  void keepsLoadsAndHealsAfterARollbackBesideTheAddedMember(long seed) {
    MemberChangeSimulation run = new MemberChangeSimulation(seed, false);
    assertThatNoException()
        .as(() -> run.simulation.trace.toString())
        .isThrownBy(run::runRollbackBesideAddedMember);
  }

  /** Two old storage disks are a read quorum only among three. */
  static LongStream listSeedsWithThreeNodes() {
    return LongStream.iterate(0, seed -> seed + 1)
        .filter(seed -> new MemberChangeSimulation(seed, false).simulation.nodes.size() == 3)
        .limit(CatalogSimulationTest.SEED_COUNT);
  }

  private static void assertPasses(MemberChangeSimulation run) {
    assertThatNoException().as(() -> run.simulation.trace.toString()).isThrownBy(run::run);
  }

  static LongStream listSeeds() {
    LongStream onceFailed = LongStream.of(179, 182, 647, 764, 876);
    return LongStream.concat(LongStream.range(0, CatalogSimulationTest.SEED_COUNT), onceFailed);
  }
}
