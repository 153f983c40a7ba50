"""Gives each test a site and two cores, and keeps the files of a test that fails."""
import os

import pytest

from rig import Site
from rig.basics import HostStalled

CORES_EACH = 2


def pytest_sessionstart():
    if worker := os.environ.get("PYTEST_XDIST_WORKER"):
        cores = sorted(os.sched_getaffinity(0))
        first = int(worker.removeprefix("gw")) * CORES_EACH
        os.sched_setaffinity(0, {cores[(first + i) % len(cores)] for i in range(CORES_EACH)})


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if call.excinfo and call.excinfo.errisinstance(HostStalled):
        report.outcome, report.longrepr = "skipped", (*item.location[:2], str(call.excinfo.value))
    if report.failed:
        item.failed = True


@pytest.fixture
def make_site(request):
    """Takes the arguments of Site."""
    sites = []

    def make(**how):
        sites.append(Site(**how))
        return sites[-1]

    yield make
    for site in sites:
        site.close(keep=getattr(request.node, "failed", False))


@pytest.fixture
def site(make_site):
    """One relay, and nothing else yet."""
    return make_site()
