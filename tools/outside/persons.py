"""Once a takeover is confirmed, nobody else drives until the robot is taken away or handed back."""

from robot import Robot


def check_drivers(robot: Robot) -> None:
    events = robot.records.takeovers
    for person, confirmed_us, _ in (one for one in events if one.event == "confirmed"):
        asked_us = max(one.run_us for one in events if one.person == person
                       and one.event.startswith("takes") and one.run_us <= confirmed_us)
        later = [one for one in events if one.run_us >= asked_us]
        never = robot.scenario.end_us * 2
        taken_us = min((one.run_us for one in later
                        if one.person != person and one.event == "takes_from_others"),
                       default=never)
        returned_us = min((one.run_us for one in later if one.event == "hands_back"
                           and (one.person == person or one.run_us >= taken_us)), default=never)
        for row in robot.motors:
            if row.source != "plan" or not confirmed_us <= row.run_us < returned_us:
                continue
            for entry in robot.records.log.get((row.boot, row.tick), ()):
                if entry.credit is None or entry.credit.frame != row.frame:
                    continue
                driver = entry.credit.person
                if driver != person and not (driver and row.run_us >= taken_us):
                    robot.broke("P2: two drivers", row, f"{driver or 'a model'} and {person}")
