"""Statements on one table take effect in the order of submission, and a write that has finished is never lost (promises 19c and 19e).

A statement waits for a late site. A later statement on its table finishes meanwhile, and then the site loads.
The table must end as if the two had run in order, less any that failed. In the control no site is late.
"""
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c, ThreadPoolExecutor(2) as pool:
    def waiting():
        return sum("waiting" in line.split()[:3] for line in c.must("jobs").splitlines())

    def play(day, first, second, outcomes, late=True):
        """Outcomes has the table's rows if both succeed, if only the first does, and if only the second does."""
        table, date = f"t{day}", f"2027-01-0{day}"
        c.must("sql", f"CREATE TABLE {table} PARTITIONED BY (day) AS SELECT k, day FROM scans WHERE day = '2027-01-01' LIMIT 0")
        first, second = (text.replace("TABLE", table).replace("DAY", f"'{date}'") for text in (first, second))
        c.load("a", "scans", [day * 10 + 1], f"day={date}")
        one = pool.submit(c.run, "sql", first, limit=300)
        assert c.until(lambda: waiting() == 1, 120)
        if not late:
            c.load("b", "scans", [day * 10 + 2], f"day={date}")
            one.result()
        two = pool.submit(c.run, "sql", second, limit=300)
        assert c.until(lambda: two.done() or waiting() == 2, 120)
        if late:
            c.load("b", "scans", [day * 10 + 2], f"day={date}")
        codes = one.result()[0], two.result()[0]
        assert None not in codes and 0 in codes, codes
        code, rows, error = c.sql(f"SELECT k FROM {table} ORDER BY k", limit=120)
        assert code == 0, error
        wanted = outcomes[0 if codes == (0, 0) else 1 + codes.index(0)]
        return [] if rows == wanted.split() else [f"after `{second}`, exit codes {codes}, the table has {rows} for {wanted.split()}"]

    c.load("a", "scans", [11], "day=2027-01-01")
    c.load("b", "scans", [12], "day=2027-01-01")
    night = "INSERT OVERWRITE TABLE PARTITION (day = DAY) SELECT k FROM scans WHERE day = DAY"
    correction = "INSERT OVERWRITE TABLE PARTITION (day = DAY) VALUES (99)"
    assert not play(2, night, correction, ["99", "21 22", "99"], late=False)
    wrong = play(3, night, correction, ["99", "31 32", "99"])
    wrong += play(4, night, "INSERT INTO TABLE VALUES (99, DAY)", ["41 42 99", "41 42", "99"])
    purge = "DELETE FROM TABLE WHERE k NOT IN (SELECT k FROM scans WHERE day = DAY)"
    wrong += play(5, purge, "INSERT INTO TABLE VALUES (99, DAY)", ["99", "", "99"])
    verdict(not wrong, "; ".join(wrong) or "each later write has stayed")
