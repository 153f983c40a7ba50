"""Tasks, training rows and a LeRobot dataset, as DuckDB reads them from a site's archive."""
import json
import shutil
import sys

import pytest

from rig import LEASH, ROOT, now, run, wait_for
from rig.orders import Desk, serve

QUERY = """
import duckdb, json, sys
duckdb.sql("SET enable_progress_bar = false")
print(json.dumps(duckdb.sql(sys.argv[1]).fetchall(), default=str))
"""


@pytest.fixture(scope="module")
def python():
    if not shutil.which("micromamba"):
        pytest.skip("this needs micromamba on the PATH")
    run(ROOT / "tools/conda-env", ROOT / "build-checks/tables",
        "python-duckdb=1.5.1", "pandas=3.0.6", "pyarrow=25.0.0", "pillow=12.3.0")
    return ROOT / "build-checks/tables/bin/python"


def test_tasks_have_their_site_outcome_and_drivers_and_become_episodes(python, site, open_desk):
    def ask(query):
        return json.loads(run(python, "-c", QUERY, query, cwd=site.folder))

    def reverses():
        desk.drive(desk.picture(timeout=30), -0.4, 0)
        return -0.02 * sum(min(tick[1], 0) for tick in robot.ticks(taken)) > 0.6

    site.keys("site", "--name", "leeds", "--relay", site.dialled[0], "--planned-slots", 4)
    serve(site)
    site.issue("robot-1", "robot")
    archive = site.archive()
    robot = site.robot("", log=archive.line + "\narchive_kb_s = 5000")
    Desk(site).give("record", 50, "--all")
    desk = open_desk(site, robot)
    robot.do("""task = robot.set_task('to "dock", é\\n4', name="-rescued")""")
    robot.drives()
    desk.take(why="at a kerb", timeout=30)
    taken = now()
    assert wait_for(reverses, 30)
    desk.hand_back(timeout=30)
    robot.drives(0.6)
    for step in ("robot.finish_task(task); robot.set_task('a')", "task = robot.insert_task('b')",
                 "robot.cancel_task(task)", "robot.set_task('c')"):
        for call in step.split("; "):
            robot.do(call)
            robot.do("time.sleep(0.1)")
        robot.drives()
    assert robot.exit() == 0
    run(sys.executable, ROOT / "examples/training_table.py", "set", "archive", "--steps", 3,
        "--leash", LEASH, cwd=site.folder)

    assert ask("SELECT instruction, outcome, models::VARCHAR[], persons::VARCHAR[] "
               "FROM 'set/tasks.csv' WHERE ended > started AND whole = 1 AND site = 'leeds'") == [
        ['to "dock", é\n4', "done", ["nav/1"], ["ana"]], ["a", "interrupted", ["nav/1"], []],
        ["b", "cancelled", ["nav/1"], []], ["a", "dropped", ["nav/1"], []],
        ["c", "dropped", ["nav/1"], []]]
    [[metres]] = ask("SELECT sum(metres) FROM 'set/tasks.csv'")
    assert metres == pytest.approx(robot.metres(), rel=0.05)
    site.leash("log", "export", "archive", "--track", "track.csv", "--csv", "ticks.csv")
    for table in "ticks.csv", "set/frames.jsonl", "track.csv":
        assert ask(f"SELECT DISTINCT site FROM '{table}'") == [["leeds"]]
    assert ask("SELECT DISTINCT typeof(y), typeof(w) FROM 'track.csv'") == [["DOUBLE", "DOUBLE"]]
    assert ask("SELECT Quote FROM sniff_csv('ticks.csv')") == [['"']]
    assert ask("SELECT driver, person, model_version, task_name, outcome, "
               "sign(median(action[3][1])) FROM 'set/table.jsonl' "
               "WHERE task_name != '' AND driver != 'nobody' GROUP BY ALL ORDER BY 1") == [
        ["model", "", "nav/1", "-rescued", "done", 1],
        ["person", "ana", "", "-rescued", "done", -1]]

    run(python, ROOT / "examples/lerobot_dataset.py", "set", "lerobot", cwd=site.folder)
    info = json.loads((site.folder / "lerobot/meta/info.json").read_text())
    stats = json.loads((site.folder / "lerobot/meta/stats.json").read_text())
    data, listed = "'lerobot/data/*/*.parquet'", "'lerobot/meta/episodes/*/*.parquet'"
    assert {row[0] for row in ask(f"DESCRIBE FROM {data}")} == set(info["features"]) == set(stats)
    episodes = ask(f"SELECT episode_index, count(*), min(index), max(index) + 1, [min(task)] "
                   f"FROM {data} JOIN 'lerobot/meta/tasks.parquet' USING (task_index) "
                   "WHERE abs(timestamp - frame_index / 10) < 1e-4 GROUP BY 1 ORDER BY 1")
    assert episodes == ask("SELECT episode_index, length, dataset_from_index, dataset_to_index, "
                           f"tasks FROM {listed}")
    assert (len(episodes), episodes[-1][3]) == (info["total_episodes"], info["total_frames"])
    assert ask(f"SELECT intervention, sign(median(action[1])) FROM {data} WHERE on_plan "
               "GROUP BY 1 ORDER BY 1") == [[False, 1], [True, -1]]
