"""Runs a test that its own suite leaves out, since it shows an open bug."""
import subprocess
import sys


def show(suite, tests):
    program = f"build/tests/{suite}/{suite.replace('/', '_')}_test"
    said = subprocess.run([program, "--gtest_also_run_disabled_tests", f"--gtest_filter={tests}"],
                          capture_output=True, text=True)
    print(said.stdout, end="")
    sys.exit(said.returncode if "[ RUN " in said.stdout else 2)
