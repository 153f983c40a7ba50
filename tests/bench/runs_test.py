"""bench/runs.py keeps the folder of a run that went wrong, and no other."""

import contextlib
import io
import json
import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "bench"))
import runs  # noqa: E402

TINY = "duration_s = 3\nwarmup_s = 1\n[[robots]]\ncount = 2\n[[servers]]\ncount = 8\n"


def pretend(report: Any, then: str) -> list[str]:
    """A command that writes that report."""
    return ["sh", "-c", f'mkdir "$3" && echo "$0" >"$3/report.json" && {then}', json.dumps(report)]


class RunsTest(unittest.TestCase):
    def setUp(self) -> None:
        runs.FOLDERS = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def assert_kept(self, file: str, said: str) -> None:
        (folder,) = runs.FOLDERS.iterdir()
        self.assertTrue((folder / file).exists())
        self.assertIn(str(folder), said)

    def test_a_good_run_leaves_nothing(self) -> None:
        self.assertGreater(runs.audited("tiny", [runs.LEASH, "sim"], TINY)["metres"], 0)
        self.assertEqual(list(runs.FOLDERS.iterdir()), [])

    def test_a_broken_promise_keeps_the_records(self) -> None:
        report = {"broken_promises": 1, "findings": ["a stale plan"]}
        with contextlib.redirect_stderr(io.StringIO()) as said:
            self.assertEqual(runs.audited("tiny", pretend(report, "exit 1"), TINY),
                             report | {"warnings": []})
        self.assert_kept("out/report.json", said.getvalue())

    def test_a_crash_keeps_the_records_and_ends_the_script(self) -> None:
        with self.assertRaises(SystemExit) as ended:
            runs.audited("tiny", pretend({"broken_promises": 0}, "echo Crashed: a; exit 1"), TINY)
        self.assert_kept("out/report.json", str(ended.exception))

    def test_a_refused_scenario_ends_the_script_with_the_reason(self) -> None:
        with self.assertRaisesRegex(SystemExit, "no_such_key") as ended:
            runs.audited("tiny", [runs.LEASH, "sim"], "no_such_key = 1\n")
        self.assert_kept("scenario.toml", str(ended.exception))


if __name__ == "__main__":
    unittest.main()
