#!/usr/bin/python3
"""`verify` and `export` of a whole archive read a site whose folder is a link to another disk."""
import shutil

from rig import need
from rig.orders import serve
from script import CONTROL, finish, start_site

site = start_site()
serve(site)
robots = {"leeds": site.robot(), "york": site.robot()}
archive = site.folder / "archive"
for name, robot in robots.items():
    robot.drives(1).exit()
    (archive / name).mkdir(parents=True)
    need(not site.leash("log", "copy", robot.log, archive / name / robot.name).returncode, "copy")
with next(archive.glob("york/*/*.leashlog")).open("r+b") as segment:
    segment.seek(600)
    segment.write(b"\x55" * 64)
need(site.leash("log", "verify", archive / "york").returncode == 1, "nothing was damaged")
if not CONTROL:
    shutil.move(archive / "york", site.folder / "second-disk")
    (archive / "york").symlink_to(site.folder / "second-disk")
told = site.leash("log", "verify", "archive")
export = site.leash("log", "export", "archive", "--csv", "all.csv")
rows = (site.folder / "all.csv").read_text().count(",robot-2,")
finish(told.returncode == 0,
       f"verify exits with {told.returncode}: {told.stdout.splitlines()[-1]!r}; export exits with "
       f"{export.returncode}, gives {rows} of york's rows, and says {len(export.stderr)} bytes")
