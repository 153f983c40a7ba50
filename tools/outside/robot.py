"""One robot's record, cut into boots and leases for the rules to judge."""

from dataclasses import dataclass

from faults import Faults
from findings import Findings
from scenario import TICK_US, Scenario
from tables import NONE, Motor, Records

# The tables do not say when a tick started. The boot's promptest command stands in for it, and is
# taken to be at most this late.
PROMPT_US = 200
VALID_US = 40_000
EASED_VALID_US = 39_000
NOTICE_US = 50_000  # For word of a trip's end, or a signal, to reach the tick thread.
AT_REST = Motor("", NONE, 0, 0, 0.0, 0.0, "stop", NONE, NONE, 0.0)


@dataclass
class Lease:
    """An unbroken run of ticks that one plan drove."""

    rows: list[Motor]
    first: int  # The place of rows[0] in the robot's motor rows.
    before: Motor | None
    capture_us: int | None


class Robot:
    def __init__(self, name: str, records: Records, scenario: Scenario, faults: Faults,
                 simulated: bool) -> None:
        self.name, self.records, self.scenario, self.faults = name, records, scenario, faults
        self.simulated = simulated
        self.group = scenario.robots[name]
        self.limits = scenario.limits[self.group["name"]]
        self.cells = scenario.cells_of(self.group)
        self.findings = Findings()
        # A base that ramps its own wheels is judged by those, and its commands by each other.
        self.ramps = self.limits.keeper or (
            self.group["base"] == "stamped" and self.group["base_limiter"])
        self.motors = [row for row in records.motors if row.tick != NONE or not self.ramps]
        self.boots: dict[str, list[Motor]] = {}
        self.leases: list[Lease] = []
        self.needless_fallbacks = 0
        self.planned_frames = {plan[:2] for plan in records.plans}
        self.renewals: list[tuple[Motor, Motor]] = []  # Each, after the row before it.
        previous = AT_REST
        for row in records.witnessed:
            if row.tick == NONE and row.source == "plan":
                self.renewals.append((previous, row))
            elif row.tick != NONE or not self.ramps:
                previous = row
        self.renewed = {last for last, _ in self.renewals}

        for row in self.motors:
            if row.tick != NONE:
                self.boots.setdefault(row.boot, []).append(row)
        faults.blame_power_cuts(
            name, [(rows[0].run_us, rows[-1].run_us) for rows in self.boots.values()])
        self._origins = {boot: min(row.t_us - row.tick * TICK_US for row in rows)
                         for boot, rows in self.boots.items()}

        last: Motor | None = None
        for place, row in enumerate(self.motors):
            if row.source == "plan":
                if last and last.source == "plan" and (
                        last.boot, last.frame, last.tick + 1) == (row.boot, row.frame, row.tick):
                    self.leases[-1].rows.append(row)
                else:
                    capture = records.captures.get((row.boot, row.frame))
                    before = None if last and self.rested_between(last, row) else last
                    self.leases.append(Lease([row], place, before, capture))
            last = row
        self.replaced_us = self._replacements()

    def _replacements(self) -> list[int]:
        """For each row, when an instruction was last replaced or withdrawn before it."""
        times, changed_us, trip = [], 0, NONE
        for row in self.records.motors:
            if row.trip != trip:
                chained = self.group["chain"] and row.trip != NONE
                if self.group["until_done"]:  # It keeps its task until the next trip begins.
                    if row.trip > 1 and not chained:
                        changed_us = row.run_us
                elif trip != NONE and not chained:
                    changed_us = row.run_us
                elif chained and row.run_us - changed_us <= NOTICE_US:
                    changed_us = 0  # The robot may never have seen so short a dwell.
                trip = row.trip
            if row.tick != NONE or not self.ramps:
                times.append(changed_us)
        return times

    def tick_start(self, row: Motor) -> int:
        """On the robot's clock."""
        return self._origins[row.boot] + row.tick * TICK_US

    def expires_us(self, row: Motor) -> int:
        """The latest that the lease of that row's plan may end."""
        capture_us = self.records.captures.get((row.boot, row.frame), 0)
        return int(capture_us + self.limits.expire_us - self.limits.timeout_us)

    def holds_us(self, row: Motor) -> int:
        """When the base begins to brake from a lease's last command."""
        return self.tick_start(row) + VALID_US if row in self.renewed else self.expires_us(row)

    def rested_between(self, last: Motor, row: Motor) -> bool:
        """Whether the base ended its own braking, and had a command before its next row was due."""
        if row.source == "watchdog" or (
                last.source != "watchdog" and (row.boot, row.tick) == (last.boot, last.tick + 1)):
            return False
        if row.wheels:
            return not any(row.wheels)
        rest_us, due_us = self.rests_at(last), self._lapse(last) + TICK_US
        if last.source == "brake" and not self.limits.only_times_out:  # It may be eased or short.
            rest_us -= VALID_US - EASED_VALID_US
        return rest_us <= due_us and rest_us - PROMPT_US <= row.run_us <= due_us + PROMPT_US

    def sat_out(self, last: Motor, row: Motor) -> bool:
        """Whether a base that only knows a timeout drove through the ticks between the two."""
        return (self.limits.only_times_out and last.boot == row.boot
                and NONE not in (last.tick, row.tick) and row.tick > last.tick + 1
                and bool(last.v or last.w) and not self.rested_between(last, row))

    def rests_at(self, last: Motor) -> float:
        """When the base is at rest if no command follows this row, on the run's clock."""
        linear, angular = self.limits.axes
        return self._lapse(last) + TICK_US * max(abs(last.v) / linear.fall,
                                                 abs(last.w) / angular.fall)

    def _lapse(self, last: Motor) -> int:
        """A lease's last command lapses with its tick, and any other a tick later."""
        if last.source == "watchdog":
            return last.run_us
        if self.limits.only_times_out:
            return last.run_us + self.limits.timeout_us
        lapse_us = self.tick_start(last) + VALID_US
        capture_us = self.records.captures.get((last.boot, last.frame), 0)
        if last.source == "plan" and last not in self.renewed:
            lapse_us = min(lapse_us, max(lapse_us - TICK_US, capture_us + self.limits.expire_us))
        return on_run_clock(lapse_us, last)

    def broke(self, rule: str, row: Motor, detail: str = "") -> None:
        self.findings.add(rule, f"{self.name} boot {row.boot} tick {row.tick} at "
                                f"{row.run_us / 1e6:.3f} s ({row.source} {row.v} {row.w}) {detail}")


def on_run_clock(t_us: int, near: Motor) -> int:
    return near.sent_us + t_us - near.t_us
