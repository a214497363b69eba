"""A backfill that has failed goes on from the date that failed, with --retry and the same request id.

Its folder has a query and a MERGE of that query's rows. The first date's MERGE fails, and the cause is mended. The control is repeated while replaced outputs are
still kept, and the trial once they have been dropped, which by default takes a minute. A third job shows when that is.
"""
import datetime
import json

from plain import plain
from trial import eventually, verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def submit(folder, days, id):
        code, out, error = c.run("submit", folder, "--param", f"day={days}", "--request-id", id, "--retry", limit=180)
        assert code is not None
        return code, out + error

    for n in 1, 2:
        c.load("a", "scans", [n], f"day={day(n)}")

    def play(name, pause):
        c.must("sql", f"CREATE TABLE {name}_state AS SELECT 0::BIGINT AS k")
        c.must("sql", f"CREATE TABLE {name}_rates AS SELECT 'none' AS rate")
        (folder := c.root / name).mkdir()
        (folder / f"{name}_stage.sql").write_text("SELECT k FROM scans WHERE day = $day")
        (folder / "merge.sql").write_text(f"MERGE INTO {name}_state t USING (SELECT k * rate::INT AS k FROM {name}_stage, {name}_rates) s ON true WHEN MATCHED THEN UPDATE SET k = t.k + s.k")
        assert submit(folder, f"{day(1)}..{day(2)}", name)[0] == 1
        c.must("sql", f"UPDATE {name}_rates SET rate = '1'")
        pause()
        return submit(folder, f"{day(1)}..{day(2)}", name), c.sql(f"FROM {name}_state")[1]

    def drop_replaced():
        c.must("policy", "--replaced", "2s")
        for _ in range(2):  # The second round shows that the first is over.
            old = json.loads(c.must("submit", "--json", "--wait", "--name", "witness", "SELECT 1"))["id"]
            c.must("submit", "--wait", "--name", "witness", "SELECT 2")
            eventually(lambda old=old: c.run("get", old, "-")[0] == 3, "a replaced output was dropped")

    c.must("policy", "--replaced", "1h")
    control = play("control", lambda: None)
    assert control[1] == ["3"], control
    repeat, state = play("trial", drop_replaced)
verdict(state == ["3"], f"the table has {state} and not 3, and the repeat gave {repeat}")
