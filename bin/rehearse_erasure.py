#!/usr/bin/env python3
"""Measures the blend through an erasure of 1,000 subscribers; see docs/benchmarks.md."""

import argparse
import csv
import io
import json
import os
import random
import re
import shutil
import subprocess
import time
from pathlib import Path

LAUNCHER = str(Path(__file__).resolve().parent / "skipline")
LONG_CLASSES = {"long", "long_range", "ad_hoc", "high_cardinality"}
ERASURE_DELAY_SECONDS = 5


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "command",
        choices=["prepare", "run"],
        help="prepare loads a cluster and lets it learn; run measures a copy of it",
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--server-launcher", default=LAUNCHER, help="the build to measure")
    parser.add_argument("--client-launcher", default=LAUNCHER)
    parser.add_argument("--storage-nodes", type=int, default=4, help="of 4 cores each")
    parser.add_argument("--heap", default="6g", help="of each storage node and the broker")
    parser.add_argument("--first-port", type=int, default=20000)
    parser.add_argument("--days", type=int, default=25)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=300)
    parser.add_argument("--connections", type=int, default=2200)
    parser.add_argument("--warmup", type=int, default=20, help="seconds")
    parser.add_argument("--duration", type=int, default=120, help="seconds of traffic")
    parser.add_argument("--window", type=int, default=30, help="seconds per reported line")
    parser.add_argument("--verify", type=int, default=10, help="answers to compare with full scans")
    return parser.parse_args()


def run_command(*arguments: object) -> str:
    return subprocess.run(
        [str(argument) for argument in arguments], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


class Rehearsal:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.live_directory = options.directory / "live"
        self.learned_directory = options.directory / "learned"
        self.timeline_file = options.directory / "timeline.csv"
        self.dataset = [
            f"--seed={options.seed}",
            f"--rows-per-load={66750 * options.storage_nodes}",
        ]

    def run_on_cluster(self, *arguments: object) -> str:
        return run_command(
            self.options.server_launcher, *arguments, "--data-directory", self.live_directory
        )

    def start_cluster(self) -> None:
        self.run_on_cluster(
            "cluster",
            "start",
            f"--storage-nodes={self.options.storage_nodes}",
            f"--port={self.options.first_port}",
            f"--first-node-port={self.options.first_port + 1}",
            "--jvm-option=storage:-XX:ActiveProcessorCount=4",
            f"--jvm-option=storage:-Xmx{self.options.heap}",
            f"--jvm-option=broker:-Xmx{self.options.heap}",
            "--jvm-option=broker:-XX:ActiveProcessorCount=8",
            "--jvm-option=catalog:-Xmx1g",
        )
        os.environ["SKIPLINE_URL"] = self.run_on_cluster("cluster", "url").strip()

    def pin_nodes(self) -> None:
        """Gives each storage node 4 cores, and other processes the rest, if at least 8 remain."""
        cores = sorted(os.sched_getaffinity(0))
        other_cores = cores[4 * self.options.storage_nodes :]
        if len(other_cores) < 8:
            return
        for node in json.loads(self.run_on_cluster("cluster", "status", "--json"))["nodes"]:
            node_cores = other_cores
            if node["role"] == "storage":
                node_cores, cores = cores[:4], cores[4:]
            core_list = ",".join(map(str, node_cores))
            run_command("taskset", "--all-tasks", "--cpu-list", "--pid", core_list, node["pid"])
        os.sched_setaffinity(0, other_cores)

    def query_rows(self, *statements: str) -> list[list[str]]:
        commands = [f"--command={statement}" for statement in statements]
        output = run_command(self.options.client_launcher, "sql", "--format=csv", *commands)
        return list(csv.reader(io.StringIO(output)))

    def start_traffic(self, warmup_seconds: int) -> subprocess.Popen[bytes]:
        self.timeline_file.unlink(missing_ok=True)
        command = [self.options.client_launcher, "bench", *self.dataset, "--mix=blend"]
        command += [f"--rate={self.options.rate}", f"--duration={self.options.duration}"]
        command += [f"--warmup={warmup_seconds}", "--timeout=15", "--verify=0"]
        command += [f"--connections={self.options.connections}"]
        command += ["--load-interval=0", f"--timeline={self.timeline_file}"]
        with open(self.options.directory / "bench.log", "wb") as log:
            return subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)

    def prepare_cluster(self) -> None:
        self.start_cluster()
        run_command(
            self.options.client_launcher,
            "generate",
            *self.dataset,
            "--create-schema",
            "--minimal-schema",
            "--dimension-tables",
            "--load",
            f"--loads={24 * self.options.days}",
        )
        self.start_traffic(0).wait()
        while self.query_rows("SELECT sum(pending_merges) FROM system.compaction")[1] != ["0"]:
            time.sleep(2)

    def copy_learned_cluster(self) -> None:
        def copy_file(source: str, target: str) -> None:
            # Stored files are immutable, so the copies can share them.
            (os.link if Path(source).parent.name == "files" else shutil.copy2)(source, target)

        shutil.rmtree(self.live_directory, ignore_errors=True)
        shutil.copytree(self.learned_directory, self.live_directory, copy_function=copy_file)

    def format_state(self) -> str:
        row = self.query_rows(
            "SELECT count(*), sum(day_count), round(sum(byte_count) / 1e6),"
            " (SELECT max(state) FROM system.erasures) FROM system.learned_projections"
        )[1]
        return "{} learned projections with {} days and {} MB; erasure: {}".format(*row)

    def measure_erasure(self) -> bool:
        self.start_cluster()
        self.run_on_cluster("admin", "finalize-upgrade")
        self.pin_nodes()
        rows = self.query_rows(
            "SELECT DISTINCT subscriber_id FROM calls WHERE start_time < '2026-10-01 02:00Z'"
        )
        subscribers = ", ".join(row[0] for row in random.sample(rows[1:], 1000))
        print("Before:", self.format_state())
        traffic = self.start_traffic(self.options.warmup)
        time.sleep(self.options.warmup + ERASURE_DELAY_SECONDS)
        start_time = time.time()
        self.query_rows(f"DELETE FROM calls WHERE subscriber_id IN ({subscribers}) WITH PURGE")
        print(f"Committed after {time.time() - start_time:.1f} s:", self.format_state())
        traffic.wait()
        print(f"After {time.time() - start_time:.0f} s:", self.format_state())
        is_correct = self.verify_answers()
        self.print_windows(start_time)
        return is_correct

    def verify_answers(self) -> bool:
        lines = run_command(
            self.options.client_launcher,
            *["bench", "queries", *self.dataset, f"--loads={24 * self.options.days}"],
            *["--mix=reference", f"--count={self.options.verify}"],
            f"--query-seed={random.randrange(1 << 30)}",
        ).splitlines()

        def fetch_answers(pruning: str) -> list[str]:
            rows = self.query_rows(f"SET skipline.pruning = {pruning}", *lines)
            # Sums of floating-point numbers depend on the order of their terms.
            return sorted(
                re.sub(r"\d+\.\d{5,}", lambda number: f"{float(number[0]):.6g}", ",".join(row))
                for row in rows
            )

        is_correct = fetch_answers("on") == fetch_answers("off")
        print(f"{len(lines)} answers", "equal" if is_correct else "DIFFER FROM", "full scans")
        return is_correct

    def print_windows(self, start_time: float) -> None:
        with open(self.timeline_file) as timeline:
            queries = list(csv.DictReader(timeline))
        windows: dict[int, list[dict[str, str]]] = {}
        for query in queries:
            seconds = int(query["scheduled_epoch_ms"]) / 1000 - start_time
            windows.setdefault(int(seconds // self.options.window), []).append(query)
        for index in sorted(windows):
            print(f"From {index * self.options.window} s:", format_latencies(windows[index]))
        later_queries = [query for index in windows if index >= 0 for query in windows[index]]
        print("Since the statement:", format_latencies(later_queries))


def format_latencies(queries: list[dict[str, str]]) -> str:
    texts = []
    for name, is_long in [("short", False), ("long", True)]:
        selected = [
            query for query in queries if (query["label"].split(".")[1] in LONG_CLASSES) == is_long
        ]
        millis = sorted(float(query["latency_ms"]) for query in selected) or [0]
        failed_count = sum(1 for query in selected if query["error"])
        texts.append(
            f"{name} p99 {millis[len(millis) * 99 // 100]:.0f} ms,"
            f" {failed_count} of {len(selected)} failed"
        )
    return "; ".join(texts)


def main() -> int:
    options = parse_options()
    options.directory.mkdir(parents=True, exist_ok=True)
    rehearsal = Rehearsal(options)
    try:
        if options.command == "run":
            rehearsal.copy_learned_cluster()
            return 0 if rehearsal.measure_erasure() else 1
        rehearsal.prepare_cluster()
    finally:
        rehearsal.run_on_cluster("cluster", "stop")
    rehearsal.live_directory.rename(rehearsal.learned_directory)
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
