"""Sites a and c reach each other only through b, and jobs go round. A drain of a to c should do so too.
"""
import os
import signal
import subprocess

from trial import BRAID, cluster, verdict

with cluster("abc") as c:
    c.table("t", "SELECT range AS id FROM range(1000)", sites="a")
    c.event("link: [a, c], mbps: 0")
    assert c.rows("SELECT sum(id + 0) FROM t", site="c", limit=180) == ["499500"]
    # The drain says what it waits for. An obstacle that only the operator can remove is the sign.
    command = [BRAID, "lab", "exec", "b", "--", "timeout", "--foreground", "180", BRAID, "drain", "a", "--to", "c"]
    with subprocess.Popen(command, env=c.env, stderr=subprocess.PIPE, text=True, start_new_session=True) as drain:
        if obstacle := next((line for line in drain.stderr if "only over the direct link" in line), None):
            os.killpg(drain.pid, signal.SIGTERM)
    assert obstacle or drain.returncode == 0, drain.returncode
    if not obstacle:
        c.must("b", "remove", "a", limit=180)
        assert c.rows("SELECT sum(id + 1) FROM t", site="c", limit=180) == ["500500"]
verdict(not obstacle, obstacle or "the drain ended")
