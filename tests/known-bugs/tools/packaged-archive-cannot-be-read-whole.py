#!/usr/bin/python3
"""`verify`, `clips` and `export` take a whole archive that is set up as the package does it."""
from rig import need
from rig.orders import serve
from script import CONTROL, finish, start_site

site = start_site()
serve(site)
site.issue("robot-1", "robot")
archive = site.archive()
if not CONTROL:  # As in leash-archive.service, whose StateDirectory is the archive's folder.
    archive.kill()
    site.prefix = ["env", f"STATE_DIRECTORY={archive.folder}"]
    archive.start()
    site.prefix = []
robot = site.robot(log=archive.line + "\nimages_mb = 0")
robot.drives(1).exit()
need(archive.segments_of(robot), "nothing was archived")
told = [site.leash("log", verb, "archive", *rest)
        for verb, *rest in (["verify"], ["clips"], ["export", "--csv", "all.csv"])]
exits = [one.returncode for one in told]
finish(any(exits), f"verify, clips and export exit with {exits}: {told[0].stderr.strip()}")
