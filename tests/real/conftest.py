"""Gives each test a site, two cores, a seed and a witness. Keeps the files of a test that fails."""
import gc
import os
import signal

import pytest
import pytest_forked

from rig import Site, now
from rig.basics import HostStalled
from rig.seeds import seed_this_process
from rig.stalls import own_record, witness
from rig.verdicts import faults_that_bind

CORES_EACH = 2


def pytest_sessionstart(session):
    if session.config.pluginmanager.has_plugin("dsession"):
        return  # It only starts the workers, which inherit its cores.
    cores = sorted(os.sched_getaffinity(0))
    worker = os.environ.get("PYTEST_XDIST_WORKER")
    first = int(worker.removeprefix("gw")) * CORES_EACH if worker else os.getpid()
    os.sched_setaffinity(0, {cores[(first + i) % len(cores)] for i in range(CORES_EACH)})
    seed_this_process("collection")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    """Each trial has a process to itself, so that it may enter namespaces and leave threads."""
    reports, remarks = [], []
    # pytest-timeout's alarm would end the whole run here, so the trial's own process takes it.
    item.timeout_s, _ = signal.getitimer(signal.ITIMER_REAL)

    def trial(_):
        signal.setitimer(signal.ITIMER_REAL, item.timeout_s and item.timeout_s + 120)
        reports[:] = pytest_forked.forked_run_report(item)
        failures = [report for report in reports if report.failed]
        if not failures:
            return "skipped" if any(report.skipped for report in reports) else "passed", False
        # A report that lacks `binds` tells of the process's own crash.
        return (f"failed ({getattr(failures[0], 'gist', '')})",
                any(getattr(report, "binds", True) for report in failures))

    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    if no_verdict := witness.judge(trial, remarks.append):
        reports[:] = [
            pytest.TestReport(item.nodeid, item.location, {}, outcome, why, when,
                              duration=sum(one.duration for one in reports if one.when == when))
            for when, outcome, why in [("setup", "passed", None),
                                       ("call", "skipped", (*item.location[:2], no_verdict)),
                                       ("teardown", "passed", None)]]
    reports[-1].user_properties += [("witness", remark) for remark in remarks]
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    os.setsid()  # Linux shares a core out by session, and this one may hold dozens of other jobs.
    signal.setitimer(signal.ITIMER_REAL, item.timeout_s, 30)
    gc.freeze()  # A collection of pytest's own objects would hold up the test's models and lines.
    seed_this_process(item.nodeid)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if call.excinfo and call.excinfo.errisinstance(HostStalled):
        own_record().add("spoiled", 0, 0, 0)
        report.outcome = "skipped"
        report.longrepr = (*item.location[:2], f"NO VERDICT: {call.excinfo.value}")
    if report.failed:
        said = str(call.excinfo and call.excinfo.value)
        report.binds, report.gist = bool(witness.BINDING.search(said)), " ".join(said.split())[:150]
        item.failed = True
        item.binds = report.binds or getattr(item, "binds", False)


def pytest_terminal_summary(terminalreporter):
    reports = (report for kind in terminalreporter.stats.values() for report in kind)
    remarks = {remark if remark == witness.UNWATCHED else f"{report.nodeid}: {remark}"
               for report in reports for name, remark in getattr(report, "user_properties", ())
               if name == "witness"}
    for remark in sorted(remarks):
        terminalreporter.write_line(remark)


@pytest.fixture
def make_site(request):
    """Takes the arguments of Site."""
    sites, test, began = [], request.node, now()

    def make(**how):
        sites.append(Site(**how))
        return sites[-1]

    yield make
    for site in sites:
        site.end()
    faults = [fault for site in sites for fault in faults_that_bind(site, test)]
    is_void = own_record().why_void(now() - began)
    failure_stands = getattr(test, "failed", False) and (test.binds or not is_void)
    for site in sites:
        site.close(keep=bool(faults) or failure_stands)
    assert not faults, "\n".join(faults)


@pytest.fixture
def site(make_site):
    """One relay, and nothing else yet."""
    return make_site()
