"""Customers' robots outlast a zone of their estate."""
import time

from rig import Kserve, steady, wait_for
from rig.estate import Estate


def ahead(inputs):
    time.sleep(0.03)
    return {"actions": steady(0.3)}


def test_a_sites_robots_share_a_hub_outlast_its_zone_and_go_home(make_site):
    estate = Estate(make_site(relays=0), hubs=6, zones=3)
    estate.serve(Kserve(ahead).url)
    estate.customer("c1", "tray", "tug")
    robots = [estate.robot(name) for name in ("c1/tray", "c1/tug")]
    for robot in robots:
        robot.drives(3, 60)  # That takes twice as long as timing the zones.

    def drive_together(zones, seconds):
        """Waits until one hub of those zones steers both robots, and gives its zone."""
        hubs = wait_for(lambda: [hub for hub in range(6)
                                 if hub % 3 in zones and estate.steered(hub) == 2], seconds)
        assert hubs, [estate.steered(hub) for hub in range(6)]
        for robot in robots:
            robot.drives()
        return hubs[0] % 3

    # On loopback all zones are as near, so the site's name draws one.
    home = drive_together({0, 1, 2}, 40)
    for hub in home, home + 3:
        estate.kill(hub)
    drive_together({0, 1, 2} - {home}, 20)
    for hub in home, home + 3:
        estate.start(hub)
    drive_together({home}, 60)
