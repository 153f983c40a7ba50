"""Robots that drive well on some uplink are given a task with a goal image. Do they drive on?"""
import time

from rig import Model, Site, finish, need, now, picture, wait_for


def try_goal(size, tries=3, **uplink):
    robots = []
    for _ in range(tries):
        site = Site()
        seeds = site.relays(2, "robot")
        site.spoil(**uplink)
        site.server(Model(0.15), seeds, slots=4, goal=True)
        robots.append(site.robot(seeds, picture(4000)))
    need(
        wait_for(lambda: all(robot.speed(now() - 3, now() - 1) > 0.7 for robot in robots), 30),
        "the robots do not drive even with no goal",
    )
    before, start = [(robot.site.carried()[0], robot.epochs()) for robot in robots], now()
    for robot in robots:
        robot.order(f"task 2 {picture(size)}")
    time.sleep(20.3)
    speeds = [robot.speed(start + 10, start + 20) for robot in robots]
    for robot, speed, (packets, epochs) in zip(robots, speeds, before):
        print(
            f"{speed:.2f} m/s, {len(robot.answers(start + 0.5))} plans,"
            f" {robot.epochs() - epochs} new epochs,"
            f" {(robot.site.carried()[0] - packets) * 1183 / 1e6:.1f} MB sent up"
        )
    need(
        all(
            f"goal={size}.000000" in words
            for robot in robots
            for _, words in robot.answers(start + 10)
        ),
        "the model did not get the goal",
    )
    stand = sum(speed < 0.5 for speed in speeds)
    finish(
        stand == 0,
        f"{stand} of {tries} robots still stand 10 to 20 s after a goal image of {size} bytes",
    )
