"""A load meets a crashed job's _temporary. The spool is emptied, the next hour's job writes to it, and the same command succeeds.
The crashed job's rows are missing, so a job should wait. The twin, in which the crashed job is run again, must be released.
"""
import shutil
import time

from plain import plain
from trial import verdict

with plain("a/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))

    def total_after(table, value):
        spool = c.root / table / day
        for name, rows, code in ("_temporary/0/_temporary/attempt_0/part-0-a.csv", 10, 1), ("part-0-b.csv", value, 0):
            shutil.rmtree(spool, ignore_errors=True)
            (spool / name).parent.mkdir(parents=True)
            (spool / name).write_text(f"k\n{rows}\n")
            done = c.run("load", table, spool)
            assert done[0] == code, done
        return c.answer_or_wait(f"SELECT sum(k) FROM {table}")

    twin = total_after("rerun", 10)
    assert twin[0] == 0 and twin[1].splitlines()[1:] == ["10"], twin
    job = total_after("next_hour", 100)
    verdict(job[0] != 0, job)
