#!/bin/sh
# No unit is enabled here, since none can start before it has a key.
set -e
[ "$1" = configure ] || exit 0
nodes="@NODES@"

mkdir -p /etc/leash
for node in $nodes; do
  systemd-sysusers "leash-$node.conf"
  [ -e "/etc/leash/$node.toml" ] || cp "/usr/share/leash/etc/$node.toml" /etc/leash/
done

[ -d /run/systemd/system ] || exit 0
/lib/systemd/systemd-sysctl "60-@PACKAGE@.conf" || true
systemctl daemon-reload
# A unit that is masked, or cannot start, must not leave the package half installed.
for node in $nodes; do
  deb-systemd-invoke try-restart "leash-$node.service" || echo "leash-$node was not restarted" >&2
done
