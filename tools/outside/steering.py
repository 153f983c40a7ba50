"""Each answer of the fake model steers the robot that it names, however the frames were batched.

The fake model's first step is the top speed times the cosine of the robot's heading off its goal.
The physics gives that cosine too: the share of its speed at which the robot nears the goal.
"""

import bisect
import json

from beat import excused
from robot import Robot, on_run_clock
from scenario import SECOND_US, TICK_US
from tables import NONE

FAR_M = 2  # Nearer than this, the bearing changes fast and the model slows down.
SLOWEST = 0.02  # m/s. Below it the rounding of distances hides the heading.
SLACK = 0.02


def check_steering(robot: Robot) -> None:
    top = robot.scenario.fleet_limits.axes[0].top
    boots = {boot: (rows, [row.t_us for row in rows]) for boot, rows in robot.boots.items()}
    for (boot, frame, server), answers in robot.records.answers.items():
        rows, times = boots.get(boot, ([], []))
        captured = robot.records.captures.get((boot, frame), 0)
        at = bisect.bisect(times, captured)
        if not 0 < at < len(rows) - 1 or robot.scenario.servers.get(server, {}).get("model_url"):
            continue
        before, after = rows[at - 1], rows[at]
        if (after.tick != before.tick + 1 or before.trip == NONE or before.v < SLOWEST
                or rows[at + 1].trip != before.trip or before.to_goal_m < FAR_M * max(1, top)
                or excused(robot, before.run_us, after.run_us)):
            continue
        if after.run_us > robot.scenario.end_us or robot.faults.during(
                robot.name, ("drain",), before.run_us - SECOND_US, after.run_us):
            continue  # A robot that is shutting down takes no new instruction.
        gap_s = (after.t_us - before.t_us) / SECOND_US
        if before.wheels and after.wheels:  # They show the distance only while they keep up.
            gap_s = (after.run_us - before.run_us) / SECOND_US
            if not (gap_s and before.wheels[0] == after.wheels[0] == before.v) or (
                    before in robot.renewed):
                continue
        cosine = max(0, (before.to_goal_m - after.to_goal_m) / (before.v * gap_s))
        # The pose may be read a little after the frame's time, and the robot turns meanwhile.
        run_us = on_run_clock(captured, before)
        unsure_us = (after.t_us - before.t_us + robot.group["views_lead_ms"] * 1000
                     + robot.faults.stalled_us(run_us, run_us + TICK_US))
        turned = (robot.limits.axes[1].top + top / before.to_goal_m) * unsure_us / SECOND_US
        for answer in answers:
            if not answer.bad and abs(
                    json.loads(answer.steps)[0][0] / top - cosine) > SLACK + turned:
                robot.broke("P5: an answer steers another robot", before,
                            f"frame {frame} from {server}: {answer.steps[:30]} at {cosine:.3f}")
