"""In dbt, "if a node dies or restarts during a model's statements or between them, the model connects again and waits for the same job" (docs/analysts.md).

The node's machine dies, so nothing closes its connections. The job finishes at the other sites, and dbt must then end within 90 s.
In the control only the process dies. It all runs in a network namespace of its own. It needs bin/tools/dbt.
"""
import ctypes

assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET, before any thread
import os
import signal
import subprocess
from pathlib import Path

import yaml
from plain import plain
from trial import BRAID, verdict

ip = lambda words: subprocess.run(["ip", *words.split()], check=True)
for words in ("link set lo up", "rule add pref 100 lookup local", "rule del pref 0"):
    ip(words)

with plain("a/1", "b/1", "c/1") as c:
    (models := c.root / "p" / "models").mkdir(parents=True)
    (models.parent / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    (models.parent / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid}\n")
    (c.root / "all.yaml").write_text(yaml.safe_dump({**yaml.safe_load((c.root / "a.yaml").read_text()), "addresses": list(c.nodes.values())}))
    env = {**os.environ, "BRAID_PROFILE": str(c.root / "all.yaml"), "PYTHONDONTWRITEBYTECODE": "1", "DO_NOT_TRACK": "1", "PYTHONPATH": str(Path("adapters/dbt-braid").resolve())}

    def exit_code(name, silently):
        c.load("b", name, [1], "day=2026-12-01")
        c.load("c", name, [2], "day=2026-12-01")
        c.load("c", name, [10], "day=2026-12-02")
        (models / f"{name}_sum.sql").write_text("{{ config(materialized='table') }} select sum(k) as k from " + name + " where day = '2026-12-02'")
        dbt = subprocess.Popen([BRAID, "env", "--", Path("bin/tools/dbt").resolve(), "run", "-s", f"{name}_sum"], cwd=models.parent, env=env, stdout=subprocess.DEVNULL, start_new_session=True)
        try:
            assert c.until(lambda: "waiting" in c.must("jobs"), 180)
            for end in ("sport", "dport") if silently else ():
                ip(f"rule add pref 10 ipproto tcp {end} {c.nodes['a/1'].split(':')[1]} blackhole")
            c.stop("a/1")
            c.load("b", name, [20], "day=2026-12-02")
            assert c.until(lambda: c.sql(f"FROM {name}_sum", site="b")[1] == ["30"], 180)
            return dbt.wait(90)
        except subprocess.TimeoutExpired:
            return None
        finally:
            if dbt.poll() is None:
                os.killpg(dbt.pid, signal.SIGKILL)

    assert exit_code("control", silently=False) == 0
    c.start("a/1")
    c.settle()
    code = exit_code("silent", silently=True)
verdict(code == 0, "dbt still waits, 90 s after its model's job has finished" if code is None else f"dbt ended with {code}")
