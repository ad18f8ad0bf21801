"""Finds the test classes and groups them into batches, each of which runs in one JVM."""

import re
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
INTEGRATION_MODULE = "integration-tests"
# Classes of the integration module that start no cluster, and so run with the unit tests.
STRUCTURE_CHECKS = {"ArchitectureTest", "DocumentationLinkTest", "WireSchemaTest"}
# Source text that shows a class to use a cluster that lives as long as its JVM.
SHARED_CLUSTER_MARKERS = ("SharedCluster.getCluster", "extends DifferentialTestBase")
# A larger batch pays less often for the JIT compiler and for its cluster, but ends later.
UNIT_BATCH_SECONDS = 60
SHARED_CLUSTER_BATCH_SECONDS = 250
# A class measured late in a batch ran on a warm cluster, so a batch takes longer than their sum.
SHARED_CLUSTER_WARM_UP_SECONDS = 100


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float


# The estimates for classes that are not in the cost file.
DEFAULT_UNIT_COST = Cost(8, 16)
DEFAULT_SHARED_CLUSTER_COST = Cost(20, 55)
DEFAULT_INTEGRATION_COST = Cost(80, 200)


@dataclass(frozen=True)
class TestClass:
    module: str
    qualified_name: str
    cost: Cost
    is_unit_test: bool
    is_exclusive: bool
    # Classes with equal keys may share a JVM. None means that the class runs in its own.
    batch_key: str | None

    @property
    def simple_name(self) -> str:
        return self.qualified_name.rpartition(".")[2]

    @property
    def cost_key(self) -> str:
        """Omits the package, so that a class keeps its cost when it moves."""
        return f"{self.module}/{self.simple_name}"


def read_costs(cost_file: Path) -> dict[str, Cost]:
    rows = (line.split("\t") for line in cost_file.read_text().splitlines()[1:])
    return {key: Cost(float(seconds), float(cpu_seconds)) for key, seconds, cpu_seconds in rows}


def write_costs(cost_file: Path, costs: dict[str, Cost]) -> None:
    rows = [f"{key}\t{cost.seconds:.1f}\t{cost.cpu_seconds:.1f}\n" for key, cost in costs.items()]
    cost_file.write_text("class\tseconds\tcpu_seconds\n" + "".join(sorted(rows)))


def sum_costs(batch: list[TestClass]) -> Cost:
    return Cost(
        sum(test.cost.seconds for test in batch), sum(test.cost.cpu_seconds for test in batch)
    )


def find_test_classes(costs: dict[str, Cost]) -> list[TestClass]:
    """Returns the concrete classes of all modules whose names end in Test."""
    test_classes = []
    for source_file in sorted(ROOT.glob("*/src/test/java/**/*Test.java")):
        source = source_file.read_text(encoding="utf-8")
        if re.search(rf"\babstract class {source_file.stem}\b", source):
            continue
        module, _, _, _, *name_parts = source_file.relative_to(ROOT).with_suffix("").parts
        is_exclusive = '@Tag("exclusive")' in source
        is_unit_test = module != INTEGRATION_MODULE or source_file.stem in STRUCTURE_CHECKS
        if is_unit_test:
            batch_key, default_cost = module, DEFAULT_UNIT_COST
        else:
            batch_key = next((text for text in SHARED_CLUSTER_MARKERS if text in source), None)
            default_cost = DEFAULT_SHARED_CLUSTER_COST if batch_key else DEFAULT_INTEGRATION_COST
        test_classes.append(
            TestClass(
                module=module,
                qualified_name=".".join(name_parts),
                cost=costs.get(f"{module}/{source_file.stem}", default_cost),
                is_unit_test=is_unit_test,
                is_exclusive=is_exclusive,
                batch_key=None if is_exclusive else batch_key,
            )
        )
    return test_classes


def plan_batches(test_classes: list[TestClass]) -> list[list[TestClass]]:
    """Returns the batches in starting order: unit tests first, and then the longest first."""
    batches: list[list[TestClass]] = []
    for test in sorted(test_classes, key=lambda test: -test.cost.seconds):
        limit = UNIT_BATCH_SECONDS if test.is_unit_test else SHARED_CLUSTER_BATCH_SECONDS
        for batch in batches:
            is_compatible = test.batch_key is not None and test.batch_key == batch[0].batch_key
            if is_compatible and sum_costs(batch).seconds + test.cost.seconds <= limit:
                batch.append(test)
                break
        else:
            batches.append([test])
    return sorted(batches, key=lambda batch: (not batch[0].is_unit_test, -estimate_seconds(batch)))


def estimate_seconds(batch: list[TestClass]) -> float:
    has_shared_cluster = batch[0].batch_key in SHARED_CLUSTER_MARKERS
    return sum_costs(batch).seconds + (SHARED_CLUSTER_WARM_UP_SECONDS if has_shared_cluster else 0)
