"""Builds the project and runs the Java checks and all tests. bin/test sets up the environment.

An optional regular expression selects the jobs and test classes whose MODULE/NAME contains it.
"""

import contextlib
import os
import re
import shutil
import signal
import sys
from pathlib import Path

from scheduler import Job, run_jobs
from test_plan import (
    INTEGRATION_MODULE,
    ROOT,
    TestClass,
    find_test_classes,
    plan_batches,
    read_costs,
    sum_costs,
    write_costs,
)
from test_report import TestReport

OUTPUT_DIRECTORY = ROOT / "target/test-run"
CLASS_PATH_FILE = "target/test-class-path.txt"
CLASS_ARCHIVE_DIRECTORY = OUTPUT_DIRECTORY / "class-archive"
# The flags of integration tests, and of the nodes and commands that they start.
CLASS_ARCHIVE_OPTIONS = [
    f"-XX:SharedArchiveFile={CLASS_ARCHIVE_DIRECTORY}/classes.jsa",
    # A command has other modules than a node. It uses the archive, but would log the difference.
    "-Xlog:cds=off",
]
# Compiles the JDK and the libraries later, since most of their code is hot only during a start.
# The two factors cancel, so the product's methods reach C1 and C2 at the usual counts.
DELAYED_COMPILATION_OPTIONS = [
    "-XX:CompileThresholdScaling=8",
    "-XX:CompileCommand=quiet",
    "-XX:CompileCommand=CompileThresholdScaling,dev.skipline.*::*,0.125",
]
MAVEN = ["./mvnw", "--batch-mode", "--quiet"]
# A job that mostly waits still has bursts of CPU use.
MIN_LOAD = 1.0


def create_command_job(name: str, command: list[str], load: float, *prerequisites: Job) -> Job:
    return Job(
        name=name,
        build_command=lambda: command,
        directory=ROOT,
        log_file=OUTPUT_DIRECTORY / f"{name}.log",
        load=load,
        prerequisites=prerequisites,
    )


def create_batch_job(batch: list[TestClass], prerequisites: tuple[Job, ...]) -> Job:
    first = batch[0]
    report_directory = OUTPUT_DIRECTORY / first.module / first.qualified_name
    cost = sum_costs(batch)
    return Job(
        name=first.cost_key + (f" and {len(batch) - 1} more" if len(batch) > 1 else ""),
        build_command=lambda: build_junit_command(batch, report_directory),
        directory=ROOT / first.module,
        log_file=report_directory / "output.log",
        load=max(MIN_LOAD, cost.cpu_seconds / max(cost.seconds, 1)),
        is_exclusive=first.is_exclusive,
        prerequisites=prerequisites,
    )


def build_junit_command(batch: list[TestClass], report_directory: Path) -> list[str]:
    module_directory = ROOT / batch[0].module
    own_classes = [str(module_directory / "target" / name) for name in ("test-classes", "classes")]
    dependencies = (module_directory / CLASS_PATH_FILE).read_text()
    options = [f"-Dskipline.archive={path}" for path in ROOT.glob("target/skipline-*.tar.gz")]
    class_path = [*filter(os.path.exists, own_classes), dependencies]
    if uses_class_archive(batch[0]):
        # The class path of an archive must be a prefix of the JVM's.
        class_path = [(CLASS_ARCHIVE_DIRECTORY / "class-path.txt").read_text(), own_classes[0]]
        options += [
            *CLASS_ARCHIVE_OPTIONS,
            *DELAYED_COMPILATION_OPTIONS,
            "-Dskipline.classArchiveOptions=" + "\n".join(CLASS_ARCHIVE_OPTIONS),
            "-Dskipline.delayedCompilationOptions=" + "\n".join(DELAYED_COMPILATION_OPTIONS),
        ]
    return [
        f"{os.environ['JAVA_HOME']}/bin/java",
        f"@{ROOT}/server/src/main/resources/jvm.options",
        f"@{ROOT}/.ci/test-jvm.options",
        *options,
        "-cp",
        os.pathsep.join(class_path),
        "org.junit.platform.console.ConsoleLauncher",
        "execute",
        "--disable-banner",
        "--disable-ansi-colors",
        "--details=testfeed",
        f"--reports-dir={report_directory}",
        *(f"--select-class={test.qualified_name}" for test in batch),
    ]


def uses_class_archive(test: TestClass) -> bool:
    return not test.is_unit_test and not test.is_exclusive


def main() -> int:
    sys.stdout.reconfigure(line_buffering=True)
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    selection = re.compile(sys.argv[1] if len(sys.argv) > 1 else "")
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)

    build = create_command_job(
        "build",
        [
            *MAVEN,
            "--threads=1C",
            "--projects=!distribution",
            "-DskipTests",
            f"-Dmdep.outputFile={CLASS_PATH_FILE}",
            "package",
            "dependency:build-classpath",
        ],
        3,
    )
    # These two compile into output directories of their own.
    lint = create_command_job("lint", [*MAVEN, "--threads=1C", "-Plint", "test-compile"], 2.5)
    package = create_command_job("package", ["bin/package"], 2)
    java_format = create_command_job("format", [*MAVEN, "spotless:check"], 1.5)
    class_archive = create_command_job(
        "class-archive",
        [
            ".ci/build-class-archive",
            f"{INTEGRATION_MODULE}/{CLASS_PATH_FILE}",
            str(CLASS_ARCHIVE_DIRECTORY),
        ],
        3,
        build,
    )

    test_classes = find_test_classes(read_costs(ROOT / ".ci/test-costs.tsv"))
    batches = {}
    for batch in plan_batches([test for test in test_classes if selection.search(test.cost_key)]):
        prerequisites = (class_archive if uses_class_archive(batch[0]) else build,)
        if batch[0].simple_name == "DistributionTest":
            prerequisites += (package,)
        batches[create_batch_job(batch, prerequisites)] = batch
    required = {build, *(other for job in batches for other in job.prerequisites)}
    commands = [build, class_archive, lint, java_format, package]
    jobs = [job for job in commands if job in required or selection.search(job.name)]
    jobs += batches

    report = TestReport()
    with contextlib.closing(run_jobs(jobs)) as ended_jobs:
        for job in ended_jobs:
            if job in batches:
                report.record_batch(job, batches[job])
            else:
                report.record_command(job)
    write_costs(OUTPUT_DIRECTORY / "test-costs.tsv", report.costs)
    report.print_summary(jobs)
    return 1 if report.failures else 0


if __name__ == "__main__":
    sys.exit(main())
