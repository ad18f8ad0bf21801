"""Runs commands concurrently, within the machine's cores and memory."""

import contextlib
import ctypes
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

# The share of the cores that the running jobs' average loads may add up to. Jobs use CPU in bursts
# and tests have time limits, so the rest is left as slack.
TARGET_UTILIZATION = 0.9
MEMORY_BYTES_PER_JOB = 5 << 30
EXCLUSIVE_CORE_COUNT = 8
# Most jobs begin with a burst of JVM starts, which should not coincide.
START_INTERVAL_SECONDS = 0.5
POLL_INTERVAL_SECONDS = 0.1
SHUTDOWN_TIMEOUT_SECONDS = 20
JOB_TIMEOUT = "60m"
PR_SET_CHILD_SUBREAPER = 36


@dataclass(eq=False, kw_only=True)
class Job:
    """A command, and its result once it has ended."""

    name: str
    # Called at the job's start, so it can read the output of the prerequisites.
    build_command: Callable[[], list[str]]
    directory: Path
    log_file: Path
    # The expected average number of busy cores.
    load: float
    # Whether the job needs cores that no other job uses.
    is_exclusive: bool = False
    prerequisites: tuple["Job", ...] = ()

    process: subprocess.Popen | None = None
    cores: frozenset[int] = frozenset()
    start_time: float = 0
    # None while the job has not ended, and if a prerequisite failed.
    exit_status: int | None = None
    seconds: float = 0
    cpu_seconds: float = 0


def run_jobs(jobs: list[Job]) -> Iterator[Job]:
    """Starts `jobs` in the given order as capacity allows, and yields each one when it has ended.

    A job whose prerequisite failed is not run. Closing the iterator ends every descendant process.
    """
    # Nodes start their own sessions. As a subreaper, this process inherits them from a failed job.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    pending = list(jobs)
    running: dict[int, Job] = {}
    next_start_time = 0.0
    try:
        while True:
            for pid, exit_status, cpu_seconds in reap_children():
                if job := running.pop(pid, None):
                    job.exit_status = job.process.returncode = exit_status
                    job.seconds = time.monotonic() - job.start_time
                    job.cpu_seconds = cpu_seconds
                    yield job
            ready = [
                job for job in pending if all(other.exit_status == 0 for other in job.prerequisites)
            ]
            if not ready and not running:
                return
            if time.monotonic() >= next_start_time:
                if choice := choose_job(ready, list(running.values())):
                    job, cores = choice
                    pending.remove(job)
                    start_job(job, cores)
                    running[job.process.pid] = job
                    next_start_time = job.start_time + START_INTERVAL_SECONDS
            time.sleep(POLL_INTERVAL_SECONDS)
    finally:
        end_descendants()


def choose_job(ready: list[Job], running: list[Job]) -> tuple[Job, frozenset[int]] | None:
    """Returns the first job of `ready` that can start beside `running`, with its cores."""
    all_cores = frozenset(os.sched_getaffinity(0))
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    if len(running) >= max(1, memory_bytes // MEMORY_BYTES_PER_JOB):
        return None
    exclusive_jobs = [job for job in ready if job.is_exclusive]
    shared_jobs = [job for job in ready if not job.is_exclusive]
    shared_load = sum(job.load for job in running if not job.is_exclusive)
    is_exclusive_running = any(job.is_exclusive for job in running)

    if len(all_cores) < 2 * EXCLUSIVE_CORE_COUNT:
        # There are too few cores to divide, so exclusive jobs run last and alone.
        if not running and not shared_jobs:
            return exclusive_jobs[0], all_cores
        shared_cores = frozenset() if is_exclusive_running else all_cores
    else:
        exclusive_cores = frozenset(sorted(all_cores)[-EXCLUSIVE_CORE_COUNT:])
        if exclusive_jobs and not is_exclusive_running:
            for job in running:
                restrict_cores(job, all_cores - exclusive_cores)
            return exclusive_jobs[0], exclusive_cores
        shared_cores = all_cores - exclusive_cores if is_exclusive_running else all_cores

    if shared_jobs and shared_cores:
        capacity = TARGET_UTILIZATION * len(shared_cores)
        if shared_load == 0 or shared_load + shared_jobs[0].load / 2 <= capacity:
            return shared_jobs[0], shared_cores
    return None


def start_job(job: Job, cores: frozenset[int]) -> None:
    job.cores = cores
    job.start_time = time.monotonic()
    job.log_file.parent.mkdir(parents=True, exist_ok=True)
    with job.log_file.open("w") as log:
        job.process = subprocess.Popen(
            ["timeout", "--verbose", "--kill-after=1m", JOB_TIMEOUT, *job.build_command()],
            cwd=job.directory,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
            # Linux divides CPU time equally among sessions, and each node has its own.
            start_new_session=True,
            preexec_fn=lambda: os.sched_setaffinity(0, cores),
        )


def restrict_cores(job: Job, cores: frozenset[int]) -> None:
    """Moves every thread of a running job to `cores`."""
    if job.cores <= cores:
        return
    job.cores = cores
    for pid in list_descendants(job.process.pid):
        with contextlib.suppress(OSError):
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), cores)


def reap_children() -> Iterator[tuple[int, int, float]]:
    """Yields the PID, exit status and CPU seconds, with descendants, of each ended child."""
    with contextlib.suppress(ChildProcessError):
        while (result := os.wait4(-1, os.WNOHANG))[0] != 0:
            pid, status, usage = result
            yield pid, os.waitstatus_to_exitcode(status), usage.ru_utime + usage.ru_stime


def list_descendants(root_pid: int) -> list[int]:
    children: dict[int, list[int]] = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
            children.setdefault(int(fields[1]), []).append(int(pid))
    descendants = list(children.get(root_pid, []))
    for pid in descendants:
        descendants.extend(children.get(pid, []))
    return descendants


def end_descendants() -> None:
    """Sends SIGTERM, on which a test JVM deletes its clusters, and SIGKILL after a timeout."""
    deadline = time.monotonic() + SHUTDOWN_TIMEOUT_SECONDS
    send_signal(list_descendants(os.getpid()), signal.SIGTERM)
    while pids := list_descendants(os.getpid()):
        if time.monotonic() > deadline:
            send_signal(pids, signal.SIGKILL)
        time.sleep(POLL_INTERVAL_SECONDS)
        list(reap_children())


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
