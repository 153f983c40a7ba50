"""Shares the machine's cores among the check's jobs, so that no fleet crowds another."""

import math
import os
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from traceback import format_exc
from typing import NamedTuple

from findings import Findings
from scenario import Scenario

Result = tuple[str, Findings]
NODES_A_CORE = 60
JUDGED_A_CORE = 200


class Job(NamedTuple):
    part: str
    work: Callable[[], Result]
    cores: int = 1
    seconds: float = 0  # Roughly. It only orders the jobs.


def cores_for(fleet: Scenario, real: bool) -> int:
    """A real fleet gets about three times what it uses, since all its nodes start at once."""
    if not real:
        return math.ceil(len(fleet.robots) / JUDGED_A_CORE)
    robots: float = sum(max(1, group["camera_fps"] / 15) for group in fleet.robots.values())
    return 1 + math.ceil((robots + len(fleet.servers) / 2 + len(fleet.relays)) / NODES_A_CORE)


def _work(job: Job, cores: list[int] | None) -> Result:
    # A run starts a bare timer on each core that it may use, so a pinned one also starts fewer.
    if cores:
        os.sched_setaffinity(0, cores)
    try:
        return job.work()
    except Exception:
        findings = Findings()
        findings.add("the check broke down", format_exc())
        return job.part, findings


def run_jobs(jobs: list[Job], most_cores: int | None, pinned: bool) -> Iterator[tuple[Job, Result]]:
    """The largest go first. One that wants more cores than there are runs alone."""
    free = sorted(os.sched_getaffinity(0))[:most_cores]
    waiting = sorted((job._replace(cores=min(job.cores, len(free))) for job in jobs),
                     key=lambda job: job.cores * job.seconds, reverse=True)
    running: dict[Future[Result], tuple[Job, list[int]]] = {}
    with ProcessPoolExecutor(len(free)) as pool:
        while waiting or running:
            for job in waiting.copy():
                if job.cores <= len(free):
                    waiting.remove(job)
                    cores, free = free[:job.cores], free[job.cores:]
                    running[pool.submit(_work, job, cores if pinned else None)] = job, cores
            for done in wait(running, return_when=FIRST_COMPLETED).done:
                job, cores = running.pop(done)
                free += cores
                yield job, done.result()
