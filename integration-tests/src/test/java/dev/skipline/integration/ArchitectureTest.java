package dev.skipline.integration;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.Snapshot;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  /** Each module may use those before it. */
  private static final List<String> MODULES =
      List.of(
          "core",
          "storage",
          "engine",
          "formats",
          "sql",
          "planner",
          "rpc",
          "catalog",
          "worker",
          "ingest",
          "backup",
          "broker",
          "server",
          "cli",
          "benchmark");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.skipline");

  @Test
  void modulesUseOnlyEarlierModules() {
    List<String> packages = MODULES.stream().map(name -> "dev.skipline." + name + "..").toList();
    for (int index = 1; index < packages.size(); index++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages.subList(0, index).toArray(String[]::new))
          .should()
          .dependOnClassesThat()
          .resideInAPackage(packages.get(index))
          .check(CLASSES);
    }
  }

  /** Without operators, cursors or a snapshot, they can only return data. */
  @Test
  void plannersExecuteNothing() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..planner.binder..",
            "..planner.optimizer..",
            "..planner.plan..",
            "..planner.fragment..",
            "..planner.access..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("..engine.operator..", "..engine.scan..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(BatchCursor.class, Snapshot.class, Database.class)
        .check(CLASSES);
  }

  @Test
  void onlyTheBrokerChoosesAccessPlans() {
    noClasses()
        .that()
        .resideInAPackage("..planner..")
        .and()
        .resideOutsideOfPackage("..planner.access..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("..planner.access..")
        .check(CLASSES);
  }

  /** An executor silently cancels a periodic task at its first failure. */
  @Test
  void nodesGuardTheirPeriodicTasks() {
    List<JavaMethodCall> schedulingCalls =
        CLASSES.stream()
            .filter(type -> !type.getName().matches("dev\\.skipline\\.(benchmark|cli)\\..*"))
            .flatMap(type -> type.getMethodCallsFromSelf().stream())
            .filter(call -> call.getName().matches("schedule(WithFixedDelay|AtFixedRate)"))
            .toList();
    assertThat(schedulingCalls)
        .isNotEmpty()
        .allMatch(call ->
            call.getOrigin().getMethodCallsFromSelf().stream()
                .anyMatch(other -> other.getName().equals("guardPeriodicTask")));
  }

  /** They can differ among nodes, so all conversions use {@code ZoneDatabase}. */
  @Test
  void nothingUsesTheZoneRulesOfTheJdk() {
    // ConnectionUrl only makes UTC the default zone, which pgjdbc sends.
    noClasses()
        .that()
        .doNotHaveSimpleName("ConnectionUrl")
        .should()
        .callMethod(ZoneId.class, "of", String.class)
        .orShould()
        .callMethod(ZoneId.class, "systemDefault")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(TimeZone.class, ZoneRules.class)
        .check(CLASSES);
  }

  /** In core, expressions and functions define each other, as do types and vectors. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "storage", "engine", "planner", "catalog", "worker", "ingest", "backup", "broker", "server",
        "cli"
      })
  void packagesHaveNoCycles(String module) {
    slices().matching("dev.skipline." + module + ".(**)").should().beFreeOfCycles().check(CLASSES);
  }
}
