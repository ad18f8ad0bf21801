package dev.skipline.catalog.marker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest(name = "{0} nodes, outage {1}")
  @CsvSource({"4, false", "5, false", "6, false", "7, false", "8, false", "9, true"})
  void keepsLoadsAndHealsAfterARollbackOfAllFormerMembers(int nodeCount, boolean hasOutage) {
    for (long seed = 0; seed < CatalogSimulationTest.SEED_COUNT / 4; seed++) {
      MemberChangeSimulation run = new MemberChangeSimulation(seed, false);
      run.simulation.trace.add("seed " + seed);
      assertThatNoException()
          .as(() -> run.simulation.trace.toString())
          .isThrownBy(() -> run.runRollbackOfAllFormerMembers(nodeCount, hasOutage));
    }
  }

  /**
   * An expected failure: see journal/bugs/K1-member-list.md. Every run completes its change of
   * members, also during an outage, and some run then serves the old state.
   */
  @ParameterizedTest(name = "{0} nodes, outage {1}")
  @CsvSource({"1, false", "2, false", "3, false", "4, true", "6, true"})
  void losesLoadsWithTooFewNodes(int nodeCount, boolean hasOutage) {
    List<Throwable> violations =
        LongStream.range(0, 10)
            .mapToObj(seed -> new MemberChangeSimulation(seed, false))
            .map(run ->
                catchThrowable(() -> run.runRollbackOfAllFormerMembers(nodeCount, hasOutage)))
            .filter(Objects::nonNull)
            .toList();
    assertThat(violations)
        .as("if K1 no longer fails, update its row in docs/known-issues.md")
        .isNotEmpty()
        .allSatisfy(violation -> assertThat(violation).hasMessageContaining("lacks the loads"));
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
