"""Collects the results of jobs and prints them."""

import time
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

from scheduler import Job
from test_plan import Cost, TestClass

SLOWEST_CLASS_COUNT = 20
LOG_TAIL_LINE_COUNT = 80
FAILURE_LINE_COUNT = 60


class TestReport:
    def __init__(self) -> None:
        self.start_time = time.monotonic()
        self.counts: Counter[str] = Counter()
        self.failures: list[str] = []
        self.costs: dict[str, Cost] = {}

    def record_command(self, job: Job) -> None:
        """Records a job that runs no tests."""
        self.print_progress(job, "passed" if job.exit_status == 0 else "FAILED")
        if job.exit_status != 0:
            self.record_exit_status(job)

    def record_batch(self, job: Job, batch: list[TestClass]) -> None:
        counts: Counter[str] = Counter()
        class_seconds: Counter[str] = Counter()
        for case in read_test_cases(job.log_file.with_name("TEST-junit-jupiter.xml")):
            class_name = case.get("classname").partition("$")[0]
            class_seconds[class_name] += float(case.get("time").replace(",", ""))
            if problems := case.findall("failure") + case.findall("error"):
                counts["failed"] += 1
                self.record_failure(
                    f"{class_name}.{case.get('name')}: see {job.log_file}",
                    "\n".join(problem.text or "" for problem in problems).splitlines()[
                        :FAILURE_LINE_COUNT
                    ],
                )
            else:
                counts["passed" if case.find("skipped") is None else "skipped"] += 1
        self.counts += counts
        self.print_progress(job, format_counts(counts))
        if job.exit_status != 0 and counts["failed"] == 0:
            self.record_exit_status(job)
        elif unreported := [test for test in batch if test.qualified_name not in class_seconds]:
            for test in unreported:
                self.record_failure(f"{test.qualified_name} ran no test: see {job.log_file}", [])

        # The report omits the time of @BeforeAll, so the classes share the job's measured cost.
        weights = [class_seconds[test.qualified_name] + 0.5 for test in batch]
        for test, weight in zip(batch, weights, strict=True):
            share = weight / sum(weights)
            self.costs[test.cost_key] = Cost(share * job.seconds, share * job.cpu_seconds)

    def record_exit_status(self, job: Job) -> None:
        self.record_failure(
            f"{job.name} exited with status {job.exit_status}: see {job.log_file}",
            job.log_file.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:],
        )

    def record_failure(self, summary: str, detail_lines: list[str]) -> None:
        self.failures.append(summary)
        print(f"FAILED {summary}", *(f"    {line}" for line in detail_lines), sep="\n")

    def print_progress(self, job: Job, outcome: str) -> None:
        print(
            f"[{time.monotonic() - self.start_time:4.0f} s] {job.name}: {outcome}"
            f" ({job.seconds:.0f} s, {job.cpu_seconds:.0f} CPU s)"
        )

    def print_summary(self, jobs: list[Job]) -> None:
        if unstarted_count := sum(job.exit_status is None for job in jobs):
            self.failures.append(f"{unstarted_count} jobs did not run, as a prerequisite failed")
        print("\nSlowest classes:")
        slowest = sorted(self.costs.items(), key=lambda item: -item[1].seconds)
        for key, cost in slowest[:SLOWEST_CLASS_COUNT]:
            print(f"{cost.seconds:6.0f} s {cost.cpu_seconds:6.0f} CPU s  {key}")
        print(
            f"\nTotal: {time.monotonic() - self.start_time:.0f} s,"
            f" {sum(job.cpu_seconds for job in jobs):.0f} CPU s"
        )
        for failure in self.failures:
            print(f"FAILED {failure}")
        print(format_counts(Counter({**self.counts, "failed": len(self.failures)})))


def read_test_cases(report_file: Path) -> list[ElementTree.Element]:
    """Returns no cases if the JVM ended before it had written `report_file`."""
    try:
        return ElementTree.parse(report_file).findall("testcase")
    except (FileNotFoundError, ElementTree.ParseError):
        return []


def format_counts(counts: Counter[str]) -> str:
    skipped = f", {counts['skipped']} skipped" if counts["skipped"] else ""
    return f"{counts['passed']} passed, {counts['failed']} failed{skipped}"
