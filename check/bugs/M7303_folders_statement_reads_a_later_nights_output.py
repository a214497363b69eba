"""A folder's INSERT reads the run of a job that its name meant when the INSERT was submitted, or fails.

Each night submits the job `stage` and then a folder that inserts its rows. Three nights are submitted before their rows come. Apart from that, a first night is
cancelled, and is retried after the second. No day may be inserted twice. In the controls `stage` is a file of the folder.
"""
import datetime

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def set_up(name, inside):
        c.load("a", f"{name}_scans", [0], f"day={day(0)}")
        c.must("sql", f"CREATE TABLE {name}_facts (k BIGINT)")
        (folder := c.root / name).mkdir()
        (folder / "insert.sql").write_text(f"INSERT INTO {name}_facts SELECT k FROM {name}_stage")
        (stage := (folder if inside else c.root) / f"{name}_stage.sql").write_text(f"SELECT k FROM {name}_scans WHERE day = $day")

        def night(n, *flags):
            date = ["--param", f"day={day(n)}"]
            if not inside:
                c.run("submit", stage, *date, "--request-id", f"{name}-stage-{n}", "--retry")
            code = c.run("submit", folder, *date * inside, "--request-id", f"{name}-{n}", *flags, limit=180)[0]
            assert code is not None
            return code

        return folder, night

    def queued(name, inside):
        _, night = set_up(name, inside)
        for n in 1, 2, 3:
            assert night(n, "--wait=false") == 0
        for n in 1, 2, 3:
            c.load("a", f"{name}_scans", [n], f"day={day(n)}")
        night(3)
        return c.sql(f"SELECT k FROM {name}_facts ORDER BY k")[1]

    def retried(name, inside):
        folder, night = set_up(name, inside)
        assert night(1, "--wait=false") == 0
        c.must("cancel", folder)
        for n in 1, 2:
            c.load("a", f"{name}_scans", [n], f"day={day(n)}")
        assert night(2) == 0
        night(1, "--retry")
        return c.sql(f"SELECT k FROM {name}_facts ORDER BY k")[1]

    assert (seen := queued("one", inside=True)) == ["1", "2", "3"], seen
    assert (seen := retried("two", inside=True)) in (["2"], ["1", "2"]), seen
    seen = queued("three", inside=False), retried("four", inside=False)
verdict(all(len(set(days)) == len(days) for days in seen), f"the queued nights 1 to 3 inserted the days {seen[0]}, and the nights 2 and 1 inserted {seen[1]}")
