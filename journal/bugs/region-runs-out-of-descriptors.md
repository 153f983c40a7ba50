# Status, the watcher and the archive ran out of descriptors in a large region

Area: status. Status: fixed.

**Found by** a run of 400 sites under the usual limit of 1,024.

**How it showed.** `status` and `watch` exited with 2 at 300 slow sites. A region's archive failed robots in mid-copy once its sessions were full.

**Cause.** Each site was polled on its own thread, with its own event loop: four descriptors a site. The archive's 300 sessions left no room for its socket for each site.

**Fix.** One loop polls all sites, at one descriptor for each relay. All three programs raise their soft limit, and the archive takes only as many sessions as its limit leaves room for.
Under a hard limit of 1,024, status can thus ask about 1,000 relays. It shows any more as silent, for "Too many open files".

**Test.** `tests/real/region/test_descriptors.py`.
