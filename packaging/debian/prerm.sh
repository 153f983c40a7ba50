#!/bin/sh
set -e
[ "$1" = remove ] && [ -d /run/systemd/system ] || exit 0
nodes="@NODES@"

for node in $nodes; do systemctl disable --now "leash-$node"; done
