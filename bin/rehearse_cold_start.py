#!/usr/bin/env python3
"""Sends the blend to a cluster with no compiled code and nothing learned; see docs/benchmarks.md.

Usage: rehearse_cold_start.py load DIRECTORY | run DIRECTORY RATE SECONDS
SKIPLINE_SERVER_LAUNCHER is the bin/skipline of the build to measure. Default: this checkout's.
"""

import collections
import csv
import json
import os
import pathlib
import re
import shutil
import subprocess
import sys

LAUNCHER = str(pathlib.Path(__file__).resolve().parent / "skipline")
SERVER_LAUNCHER = os.environ.get("SKIPLINE_SERVER_LAUNCHER", LAUNCHER)
DATASET_OPTIONS = ["--seed", os.environ.get("SKIPLINE_DATA_SEED", "1"), "--rows-per-load", "66700"]
LOAD_COUNT = 32 * 24
WINDOW_SECONDS = 10
LONG_LABEL = re.compile("long[._]|ad_hoc|high_cardinality")
CORES_BY_NODE = {
    "storage-1": "0-3",
    "broker-1": "4-10",
    "broker-2": "11-17",
    "broker-3": "18-24",
}
CATALOG_CORES = "25-27"
DRIVER_CORES = "28-31"


def run_command(*arguments: str, check: bool = True) -> str:
    return subprocess.run(arguments, check=check, stdout=subprocess.PIPE, text=True).stdout


def run_cluster_command(directory: pathlib.Path, *arguments: str) -> str:
    return run_command(SERVER_LAUNCHER, "cluster", *arguments, "--data-directory", str(directory))


def start_cluster(directory: pathlib.Path, storage_core_count: int) -> str:
    run_cluster_command(
        directory,
        "start",
        "--storage-nodes=1",
        "--brokers=3",
        f"--jvm-option=storage:-XX:ActiveProcessorCount={storage_core_count}",
        "--jvm-option=storage:-Xmx6g",
        "--jvm-option=broker:-XX:ActiveProcessorCount=7",
        "--jvm-option=broker:-Xmx10g",
    )
    return run_cluster_command(directory, "url").strip()


def load_rows(directory: pathlib.Path) -> None:
    cluster = directory / "cluster"
    url = start_cluster(cluster, 16)
    try:
        run_command(
            *(LAUNCHER, "generate", "--url", url, *DATASET_OPTIONS, "--create-schema"),
            *("--minimal-schema", "--dimension-tables", "--load", f"--loads={LOAD_COUNT}"),
        )
        query = "SELECT sum(pending_merges) = 0 AS done FROM system.compaction"
        while "t" not in run_command(LAUNCHER, "sql", "--url", url, "-c", query).split():
            pass
    finally:
        run_cluster_command(cluster, "stop")
    cluster.rename(directory / "loaded")


def copy_file(source: str, target: str) -> None:
    """Links the immutable files of storage nodes."""
    (os.link if "/files/" in source else shutil.copy2)(source, target)


def list_broker_urls(url: str, nodes: list[dict]) -> list[str]:
    ports = [node["port"] for node in nodes if node["role"] == "broker"]
    return [re.sub(r":\d+/", f":{port}/", url) for port in ports]


def send_queries(directory: pathlib.Path, rate: str, seconds: str) -> None:
    cluster = directory / "cluster"
    timeline = directory / "timeline.csv"
    shutil.rmtree(cluster, ignore_errors=True)
    shutil.copytree(
        directory / "loaded",
        cluster,
        copy_function=copy_file,
        ignore=shutil.ignore_patterns("warm-up"),
    )
    url = start_cluster(cluster, 4)
    try:
        nodes = json.loads(run_cluster_command(cluster, "status", "--json"))["nodes"]
        for node in nodes:
            cores = CORES_BY_NODE.get(node["id"], CATALOG_CORES)
            run_command("taskset", "--all-tasks", "--cpu-list", "--pid", cores, str(node["pid"]))
        report = run_command(
            *("taskset", "--cpu-list", DRIVER_CORES, LAUNCHER, "bench", *DATASET_OPTIONS),
            *(f"--url={broker_url}" for broker_url in list_broker_urls(url, nodes)),
            *("--mix=blend", f"--rate={rate}", f"--duration={seconds}", "--warmup=0"),
            *("--connections=2200", "--timeout=15", "--load-interval=0", "--verify=3"),
            f"--timeline={timeline}",
            check=False,
        )
    finally:
        run_cluster_command(cluster, "stop")
    print(*re.findall(r"^(?:Verified|\d+ errors).{0,110}", report, re.MULTILINE), sep="\n")
    print_windows(timeline)


def format_outcomes(rows: list[dict], limit_millis: int) -> str:
    refused_count = sum(row["error"] == "53000" for row in rows)
    failed_count = sum(bool(row["error"]) for row in rows)
    late_count = sum(not row["error"] and float(row["latency_ms"]) > limit_millis for row in rows)
    counts = (refused_count, failed_count - refused_count, late_count)
    return " ".join(f"{100 * count / max(1, len(rows)):5.1f}" for count in counts)


def print_windows(timeline: pathlib.Path) -> None:
    with timeline.open() as lines:
        rows = list(csv.DictReader(lines))
    start_millis = min(int(row["scheduled_epoch_ms"]) for row in rows)
    windows = collections.defaultdict(lambda: ([], []))
    for row in rows:
        index = (int(row["scheduled_epoch_ms"]) - start_millis) // (1000 * WINDOW_SECONDS)
        windows[index][bool(LONG_LABEL.search(row["label"]))].append(row)
    print("Second; % refused, timed out and late of the short queries; of the long ones")
    for index, (short_rows, long_rows) in sorted(windows.items()):
        print(
            f"{index * WINDOW_SECONDS:3} | {format_outcomes(short_rows, 1000)}"
            f" | {format_outcomes(long_rows, 10_000)}"
        )
    short_rows = [row for window in windows.values() for row in window[0]]
    missed_count = sum(bool(row["error"]) or float(row["latency_ms"]) > 1000 for row in short_rows)
    print(f"{100 * missed_count / len(short_rows):.2f}% of the short queries missed 1 s")


def main() -> None:
    match sys.argv[1:]:
        case ["load", directory]:
            load_rows(pathlib.Path(directory).resolve())
        case ["run", directory, rate, seconds]:
            send_queries(pathlib.Path(directory).resolve(), rate, seconds)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
