"""What a server finds out about a model that does not state its width."""
import json
import time

from rig import Kserve, now, steady


def test_a_quota_of_processor_time_is_not_taken_for_a_batcher(site):
    """The model runs for only 20 ms of each 100, so calls that finish in between end together."""
    throttled = False

    def policy(_):
        time.sleep(0.25)
        if throttled:
            time.sleep(max(0, 0.08 - now() % 0.1))
        return {"actions": steady(0.5)}

    site.server(Kserve(policy).url, slots=16)
    for _ in range(4):
        site.robot().drives()
    throttled, start = True, now()
    time.sleep(15)
    assert json.loads(site.status("--json").stdout)["relays"][0]["slots"] > 1
    assert site.metres(start + 5, start + 15) > 5
