package dev.skipline.catalog.marker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks the invariants of docs/internals/catalog-protocol.md. Set skipline.seedCount for a longer
 * run.
 */
class CatalogSimulationTest {
  static final int SEED_COUNT = Integer.getInteger("skipline.seedCount", 40);
  private static final int MAX_SEEDS_PER_OLD_RULE = 2000;

  @ParameterizedTest
  @EnumSource
  void keepsInvariantsAndHeals(FaultProfile profile) {
    List<String> violations = new ArrayList<>();
    int compactionCount = 0;
    int deletionCount = 0;
    int restoreCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      CatalogSimulation simulation = new CatalogSimulation(seed, profile, null);
      try {
        simulation.run();
      } catch (AssertionError violation) {
        violations.add("seed " + seed + ": " + violation.getMessage() + "\n" + simulation.trace);
      }
      compactionCount += simulation.workload.compactionCount;
      deletionCount += simulation.workload.deletionCount;
      restoreCount += simulation.operator.restoreCount;
    }
    assertThat(violations).isEmpty();
    assertThat(compactionCount).isGreaterThan(SEED_COUNT);
    assertThat(deletionCount).isGreaterThan(SEED_COUNT);
    assertThat(restoreCount)
        .isGreaterThanOrEqualTo(profile.losesMemberDisks() ? SEED_COUNT / 2 : 0);
  }

  /** A change to the protocol or the model may give a seed another run. */
  @ParameterizedTest
  @CsvSource({
    "ALL_MEMBER_DISKS, 329",
    "ALL_MEMBER_DISKS, 380",
    "ALL_MEMBER_DISKS, 538",
    "ALL_MEMBER_DISKS, 888",
    "ALL_MEMBER_DISKS, 1392",
    "ALL_MEMBER_DISKS, 1554",
    "ALL_MEMBER_DISKS, 10041",
    "ALL_MEMBER_DISKS, 50644",
    "ALL_MEMBER_DISKS, 60687",
    "ALL_MEMBER_DISKS, 61899",
    "OLD_DISKS, 477",
    "OLD_DISKS, 516",
    "OLD_DISKS, 789",
    "OLD_DISKS, 20930",
    "STORAGE_DISKS, 410",
    "STORAGE_DISKS, 1983"
  })
  void passesSeedThatOnceFailed(FaultProfile profile, long seed) {
    assertThatNoException().isThrownBy(new CatalogSimulation(seed, profile, null)::run);
  }

  @ParameterizedTest
  @EnumSource
  void findsViolationOfOldRule(OldRule rule) {
    for (int seed = 0; seed < MAX_SEEDS_PER_OLD_RULE; seed++) {
      try {
        new CatalogSimulation(seed, rule.profile, rule).run();
      } catch (AssertionError violation) {
        if (String.valueOf(violation.getMessage()).contains(rule.violation)) {
          // The violation must be the rule's.
          new CatalogSimulation(seed, rule.profile, null).run();
          return;
        }
      }
    }
    fail("none of %d seeds shows the defect of %s", MAX_SEEDS_PER_OLD_RULE, rule);
  }

  @Test
  void repeatsTheRunOfASeed() {
    CatalogSimulation first = new CatalogSimulation(1, FaultProfile.ALL_MEMBER_DISKS, null);
    CatalogSimulation second = new CatalogSimulation(1, FaultProfile.ALL_MEMBER_DISKS, null);
    first.run();
    second.run();
    assertThat(second.trace).isEqualTo(first.trace);
    assertThat(second.createId()).isEqualTo(first.createId());
  }
}
