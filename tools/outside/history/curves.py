"""A plan's rate of turning names its server or desk, its robot and its frame."""

ROBOTS, SERVERS, SLOTS, SLOT_S, UNIT = 16, 12, 283, 0.055, 1e-5


def turn_of(server: int, robot: int, captured: float) -> float:
    """It changes sides, since a robot that circles tightly never makes a metre good."""
    side, slot = divmod(int(captured / SLOT_S), SLOTS)
    turn = 0.05 + ((slot * SERVERS + server) * ROBOTS + robot) * UNIT
    return -turn if side % 2 else turn
