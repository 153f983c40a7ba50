#!/bin/sh
# Even a purge leaves keys and logs, which cannot be made again.
set -e
nodes="@NODES@"

if [ "$1" = purge ]; then
  for node in $nodes; do rm -f "/etc/leash/$node.toml"; done
  rmdir /etc/leash 2>/dev/null || true
fi
[ ! -d /run/systemd/system ] || systemctl daemon-reload
