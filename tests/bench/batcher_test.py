"""The simulated peer drives robots, and does so by batching."""

import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "bench"))
import runs  # noqa: E402
from batcher_cases import PEER  # noqa: E402

# Its 16 robots send 80 frames a second. Two GPUs answer 47 one by one, and 114 in batches.
SHOP = """
warmup_s = 6
duration_s = 6
places = [{name = "zone", relays = 2}, {name = "shop", relays = 0, line_mbit_s = 50}]
paths = [{between = ["shop", "zone"], round_trip_ms = 20, loss = 0.01}]
robots = [{place = "shop", count = 16, trip_m = [30, 40]}]

[[servers]]
place = "zone"
count = 2
pod = 2
batch_curve = [42, 56, 66, 79, 87]
median_ms = 42
tail_share = 0

[[faults]]
kind = "power_loss"
target = "zone-relays:0"
at_s = 8
"""


class BatcherTest(unittest.TestCase):
    def run_peer(self, *flags: str) -> Any:
        runs.FOLDERS = Path(self.enterContext(tempfile.TemporaryDirectory()))
        report = runs.audited("shop", [PEER, "--stride=3", *flags], SHOP)
        self.assertEqual(report["broken_promises"], 0)
        return report

    def test_batches_carry_a_fleet_through_losses_and_a_dead_balancer(self) -> None:
        report = self.run_peer()
        self.assertGreater(report["fresh_share"], 0.9)
        self.assertGreater(report["metres"], 0.8 * 16 * 6)

    def test_single_frames_do_not(self) -> None:
        report = self.run_peer("--batch=1")
        self.assertLess(report["fresh_share"], 0.8)
        self.assertGreater(report["metres"], 0)


if __name__ == "__main__":
    unittest.main()
