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
  systemctl --quiet is-active "leash-$node" || continue
  systemctl try-restart "leash-$node" || echo "leash-$node could not be restarted" >&2
done
