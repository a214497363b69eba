"""Jobs go by the time of most clocks, also through a node whose own is three hours behind (M320, M321, M322 and M481).

Site b has loaded the hours that have ended, and site c lacks the last.
"""
import datetime, subprocess
from plain import plain, with_clock
from trial import BRAID, verdict

with plain("a/1", "b/1", "c/1") as c:
    now = datetime.datetime.now(datetime.UTC)
    for ago in range(4, 0, -1):
        for site in "bc" if ago > 1 else "b":
            hour = now - datetime.timedelta(hours=ago)
            c.load(site, "t", [1000 * ago + ord(site)], f"day={hour:%F}/hour={hour:%H}")
    command = with_clock(c, -3 / 24)
    c.stop("a/1")
    c.start("a/1", command)
    assert c.until(lambda: c.run("tables", site="a", limit=20)[0] == 0, 60)

    wrongs = []
    if (got := c.sql(f"SELECT epoch(now()) > {now.timestamp()}", site="a"))[1] != ["true"]:
        wrongs.append(f"now() is in the past: {got}")
    script = f'eval "$({BRAID} env --profile {c.root / "a.yaml"})" && psql -Atc "SELECT epoch(now()) > {now.timestamp()}"'
    if (got := subprocess.run(script, shell=True, text=True, capture_output=True, timeout=90)).stdout != "t\n":
        wrongs.append(f"now() is in the past for a Postgres client: {got.stdout} {got.stderr}")
    code, _, error = c.run("submit", "--wait", "--deadline", "8s", "SELECT count(*) FROM t", site="a")
    if code != 1 or "site c has not loaded" not in error:
        wrongs.append(f"a job did not wait for c until its deadline: {code}, {error}")
    c.must("submit", "--name", "due", "--deadline", "2h", f"SELECT count(*) FROM t WHERE day = '{hour:%F}' AND hour = {hour.hour}", site="a")
    c.stop("a/1")
    c.start("a/1")
    code, _, error = c.run("wait", "due", "--timeout", "15s", site="b")
    if code != 5:
        wrongs.append(f"a job that is due in two hours has ended: {code}, {error}")
    verdict(not wrongs, "; ".join(wrongs) or "the wrong clock changed neither now(), nor a wait, nor a deadline")
