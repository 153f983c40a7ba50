# postinst could fail on a masked unit

Area: building. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** By reading: `systemctl try-restart` refuses a masked unit, which left the package half configured.
It was shown only with a stand-in for systemctl.

**Cause.** The script ran under `set -e`.

**Fix.** Restarts go through Debian's `deb-systemd-invoke`, and a failure is reported but does not fail the install.

**Test.** `tools/checks/install`.

**Cost.** None.
