"""A backup is taken while a job waits for a failed load. The load is then repeated, and later the backup is restored.

The restore forgets the repeat's rows, but the site's log remembers that the failure was made good. So the job, which the backup
has as waiting, finishes at once without those rows and without a warning, before the operator can redo anything. So does any new job.

The job must have all rows, or must wait as it did when the backup was taken.
"""
import json

from operating import restore, write
from plain import LACKS_INPUT, plain
from trial import eventually, verdict

QUERY = "SELECT count(*) FROM t WHERE day = '2027-01-05'"


def play(repeats):
    with plain("a/1", "b/1", "c/1") as c:
        def status():
            status = json.loads(c.must("status", "--json", job))
            return status["job"]["state"], status["job"]["reason"] or status["waiting"]

        def has_decided():
            state, reason = status()
            return state in ("finished", "failed") or LACKS_INPUT.search(reason)

        folder = write(c, "t/day=2027-01-05/first.csv", range(100)).parent
        c.must("load", "t", folder, site="c")
        write(c, "t/day=2027-01-05/second.csv", [*range(100, 199), "199,bad"])
        assert c.run("load", "t", folder, site="c")[0] == 1
        job = json.loads(c.must("submit", "--json", "--name", "total", QUERY).splitlines()[0])["id"]
        eventually(lambda: "gave up a load" in status()[1], "the job waited")
        c.must("backup", c.root / "nightly.backup")

        c.must("load", "t", write(c, "a/day=2027-01-06/other.csv", [7]).parent, site="a")  # the table moves on
        c.must("sql", "SELECT count(*) FROM t WHERE day = '2027-01-04'", "--allow-partial")
        if repeats:
            write(c, "t/day=2027-01-05/second.csv", range(100, 200))
            c.must("load", "t", folder, site="c")
            c.must("wait", job)
            assert c.sql("FROM total")[1] == ["200"]

        restore(c, "a/1", c.root / "nightly.backup")
        eventually(has_decided, "the job ended or named what it lacks")
        c.until(lambda: status()[0] == "finished", 20)
        return c.sql("FROM total")[1:] if status()[0] == "finished" else None


assert (seen := play(False)) is None, seen
seen = play(True)
verdict(seen is None or seen[0] == ["200"], f"the day has 200 rows, and after the restore the job that was waiting gave {seen}")
