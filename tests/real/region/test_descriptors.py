"""A region has more sites than a process has descriptors to spare."""
import contextlib
import json
import socket
import subprocess

import pytest

from rig import LEASH, free_port, get, need, wait_for
from rig.office import Office


@pytest.mark.parametrize("limits", ["128:128", "32:1024"])
def test_status_and_the_watcher_wait_for_many_slow_sites(site, limits):
    need(wait_for(lambda: get(site.addresses[0], "/healthz")[0] == 200, 20), "no relay")
    leash = "prlimit", f"--nofile={limits}", LEASH
    with socket.create_server(("127.0.0.1", free_port()), backlog=4096) as deaf:
        sites = [f"s{i}=127.0.0.1:{deaf.getsockname()[1]}" for i in range(80)]
        sites.append(f"well={site.addresses[0]}")
        page = f"127.0.0.1:{free_port()}"
        site.spawn("watch", *leash, "watch", *sites, "--listen", page)
        done = subprocess.run([*leash, "status", *sites, "--json"], capture_output=True, text=True)
        assert done.returncode == 5 and "open files" not in done.stdout, done
        assert len(json.loads(done.stdout)["sites"]) == 81
        assert wait_for(lambda: get(page, "/readyz")[0] == 200, 20), site.said("watch")


def test_a_regions_archive_takes_no_more_callers_than_it_has_descriptors_for(make_site):
    office = Office(make_site, leeds=1)
    hub, port = office.hub, free_port()
    hub.write("archive.toml", 'hardware = "pretend"\nfolder = "archive"\nkeyring = "region"\n'
                              f'listen = "127.0.0.1:{port}"\n')
    hub.spawn("archive", "prlimit", "--nofile=128:128", LEASH, "archive", "archive.toml")
    need(wait_for(lambda: "listens" in hub.said("archive"), 20), hub.said("archive"))
    with contextlib.ExitStack() as callers:
        first, *_ = (callers.enter_context(socket.create_connection(("127.0.0.1", port), 5))
                     for _ in range(150))
        assert first.recv(1) == b"", "the oldest idle caller makes room"
        office["leeds"].robot(log=f'archive = "127.0.0.1:{port}"').drives().exit()
        assert wait_for(lambda: list(hub.folder.glob("archive/leeds/*/*.leashlog")), 30)
