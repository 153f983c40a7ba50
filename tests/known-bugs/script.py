"""What every script needs beyond the rig of tests/real: a verdict, and an end to its site."""
import atexit
import os
import signal
import sys

from rig import Site

CONTROL = "--control" in sys.argv


def start_site(**how):
    site = Site(**how)
    atexit.register(site.close)
    return site


def finish(shown, figure):
    print(figure, flush=True)
    sys.exit(1 if shown else 0)


def no_verdict(*error):
    sys.__excepthook__(*error)
    print(f"no verdict: {error[1]}", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = no_verdict
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
