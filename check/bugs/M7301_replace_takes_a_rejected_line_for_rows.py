"""A replacement whose files have no rows is refused, and the old rows stay.

The new file has a header in the control, and a header and one bad line in the trial.
"""
from plain import plain
from trial import verdict

with plain("a/0") as c:
    def play(table, lines):
        (path := c.root / f"{table}.csv").write_text("id,kg\n" + "".join(f"{n},5\n" for n in range(5)))
        c.must("load", table, path, "--on-error", "quarantine")
        path.write_text("id,kg\n" + lines)
        code = c.run("load", table, path, "--on-error", "quarantine", "--replace")[0]
        assert code is not None
        c.run("forgo", table)
        return code, int(c.sql(f"SELECT count(*) FROM {table}")[1][0])

    code, left = play("control", "")
    assert code != 0 and left == 5, (code, left)
    code, left = play("depots", "ERROR: connection refused\n")
verdict(left == 5, f"the replacement exited with {code}, and the table has {left} of its 5 rows")
