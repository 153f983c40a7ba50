"""Desks of the Python module."""
import sys

from rig import BUILD, need, wait_for

sys.path.insert(0, str(BUILD / "python"))
import leash  # noqa: E402


def open_desk(site, robot, person="ana"):
    site.issue(person, "operator")
    desk = leash.Desk(site.folder / f"{person}.key", site.dialled)

    def watches():
        try:
            desk.watch(robot.name)
        except (ValueError, leash.DeskError):
            return False
        return True
    need(wait_for(watches, 30), "the desk does not hear the robot")
    return desk


def waiting(desk):
    """The robots in the queue, or None if the desk cannot tell."""
    try:
        return [one["robot"] for one in desk.queue(timeout=1)]
    except leash.DeskError:
        return None
