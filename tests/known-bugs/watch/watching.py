"""Status as JSON, a region on loopback, and the shipped alert rules on real scrapes."""
import atexit
import json
import re
import shutil
import signal
import subprocess
import time

from rig import (LEASH, ROOT, SMALL, Kserve, Site, get, metrics, need, now, run, slow, steady,
                 wait_for)

GREEN = "well", "short"
FLEET = ("[relays]\ncount = 2\n[[robots]]\ncount = 8\n"
         "[[servers]]\ncount = 8\nmedian_ms = 150\ntail_share = 0\n")


def model(seconds=0.05, m_s=0.5, **how):
    return Kserve(slow(seconds, steady(m_s)), **how)


def status(site, *addresses):
    """What `leash status --json --all` prints, with its `exit`, `level`, `words` and `causes`."""
    done = site.leash("status", *(addresses or site.addresses), "--json", "--all")
    said = json.loads(done.stdout or '{"findings": []}')
    first = (said["findings"] or [{"level": "none", "words": done.stderr.strip()}])[0]
    return said | {"exit": done.returncode, "level": first["level"], "words": first["words"],
                   "causes": {one["cause"]: one["level"] for one in reversed(said["findings"])}}


def comes_to(site, holds, *addresses, seconds=30):
    seen = []

    def look():
        time.sleep(0.2)
        seen.append(status(site, *addresses))
        return seen[-1]["findings"] and holds(seen[-1])

    need(wait_for(look, seconds), f"status stayed at {seen[-1]['findings'] or seen[-1]['words']}")
    return seen[-1]


def green(site, *addresses):
    return comes_to(site, lambda said: said["level"] in GREEN, *addresses)


def page_json(page, path="/status.json"):
    return json.loads(get(page, path)[1])


class Region:
    def __init__(self, *names, relays=1, planned=2):
        self.hub, self.sites, self.model = start_site_of(relays=0), {}, model()
        (self.hub.folder / "region").mkdir()
        for name in names:
            self.add(name, planned, relays=relays)

    def keys(self, *words):
        return run(LEASH, "keys", *words, cwd=self.hub.folder)

    def add(self, name, planned=2, *terms, **how):
        site = self.sites[name] = start_site_of(**how)
        for i in range(1, 5):
            site.issue(f"robot-{i}", "robot")
        site.issue("server-1", "server")
        site.issue("local", "pool")
        master = self.hub.folder / f"region/{name}.toml"
        shutil.copy(site.folder / "keyring.toml", master)
        self.keys("site", master, "--planned-slots", planned, *terms, "--relay", *site.dialled)
        shutil.copy(master, site.folder / "new")
        (site.folder / "new").replace(site.folder / "keyring.toml")
        for relay in site.relays:
            need(wait_for(lambda: "listens" in site.said(relay.name), 30), "no relay")
            relay.send_signal(signal.SIGHUP)
        return site

    def named(self):
        return [f"{name}={site.addresses[0]}" for name, site in self.sites.items()]

    def watch(self, *addresses):
        self.hub.addresses = list(addresses) or self.named()
        return self.hub.watch()


def start_site_of(**how):
    site = Site(**how)
    atexit.register(site.close)
    return site


def replica(site, key, name, url, top=""):
    config = site.write(f"{name}.toml", f'key = "{key}.key"\nreplica = "{name}"\n{top}\n'
                                        f'[model]\nurl = "{url}"\n{SMALL}')
    return site.spawn(name, LEASH, "server", config)


class Alerts:
    """The rules wait for minutes. So each real scrape is taken to last for as many minutes as the
    caller says, with counters at their measured rates, and promtool runs packaging/alerts.yml."""

    def __init__(self, site, *targets):
        need(shutil.which("promtool"), "promtool is not installed")
        self.site, self.targets, self.series, self.steps, self.sums = site, targets, {}, 0, {}

    def scrape(self):
        samples = {}
        for target in self.targets:
            own, its = f'job="leash",instance="{target}"', metrics(target)
            samples[f"up{{{own}}}"] = int(bool(its))
            for name, value in its.items():
                if "_bucket" not in name:
                    samples[f"{name[:-1]},{own}}}" if "{" in name else f"{name}{{{own}}}"] = value
        return samples

    def lasts(self, minutes, measure_s=2):
        before, began = self.scrape(), now()
        time.sleep(measure_s)
        samples, seconds = self.scrape(), now() - began
        for step in range(self.steps, self.steps + round(minutes * 4)):
            for name, value in samples.items():
                if name.partition("{")[0].endswith("_total"):
                    rise = max(0, value - before.get(name, value)) * 15 / seconds
                    value = self.sums[name] = self.sums.get(name, 0) + rise
                self.series.setdefault(name, {})[step] = value
        self.steps += round(minutes * 4)

    def test(self, **checks):
        """What promtool got after the last scrape, for checks that expect nothing."""
        def text(values):
            return " ".join(f"{values[step]:.4f}" if step in values else "stale" if step -
                            1 in values else "_" for step in range(self.steps))

        test = {kind: [check | {"eval_time": f"{(self.steps - 1) * 15}s"}]
                for kind, check in checks.items()}
        test |= {"interval": "15s", "input_series": [{"series": name, "values": text(values)}
                                                     for name, values in self.series.items()]}
        file = self.site.write("rules.yml", json.dumps(
            {"rule_files": [str(ROOT / "packaging/alerts.yml")], "evaluation_interval": "15s",
             "tests": [test]}))
        done = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)
        said = done.stdout + done.stderr
        need(done.returncode == 0 or "got:" in said, f"promtool failed: {said[-400:]}")
        return said.partition("got:")[2]

    def firing(self, expression='ALERTS{alertstate="firing"}'):
        """The labels and `value` of each alert that fires after the last scrape."""
        got = self.test(promql_expr_test={"expr": expression, "exp_samples": []})
        return [dict(re.findall(r'(\w+)="([^"]*)"', labels)) | {"value": float(value)}
                for labels, value in re.findall(r"\{([^}]*)\} ([-+.\dE]+)", got)]

    def names(self, severity=""):
        """Without the alert for missed ticks, which any stall of the host raises."""
        return sorted({one["alertname"] + (f"({one['cause']})" if "cause" in one else "")
                       for one in self.firing() if severity in one["severity"]}
                      - {"LeashRobotMissedTicks"})
