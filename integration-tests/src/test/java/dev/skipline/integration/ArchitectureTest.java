package dev.skipline.integration;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  /** Each module may use those before it. */
  private static final List<String> MODULES =
      List.of("core", "storage", "engine", "planner", "cluster", "server", "benchmark");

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

  /** In core, expressions and functions define each other, as do types and vectors. */
  @ParameterizedTest
  @ValueSource(strings = {"storage", "engine", "planner", "cluster", "server"})
  void packagesHaveNoCycles(String module) {
    slices().matching("dev.skipline." + module + ".(**)").should().beFreeOfCycles().check(CLASSES);
  }
}
