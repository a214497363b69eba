"""A load is "safe to repeat, so you can give it the same growing folder every night" (docs/loading.md).

A day is corrected from another folder, as the first example of docs/reloading.md shows. The next night's load of the growing folder, whose files have not changed,
is refused, and does not load the new day either. So is each later one. The control has no correction.
"""
from nightly import ago, parquet
from plain import plain, wait_out_midnight
from trial import verdict


def play(table, corrects):
    drop, fixed = c.root / table, c.root / f"{table}-corrected"
    parquet(drop / f"day={ago(2)}/part-0.parquet", "SELECT range AS k, 1 AS cents FROM range(100)")
    c.must("load", table, drop, site="a")
    if corrects:
        parquet(fixed / f"day={ago(2)}/part-0.parquet", "SELECT range AS k, 2 AS cents FROM range(100)")
        c.must("load", table, "--replace", fixed / f"day={ago(2)}", site="a")
    parquet(drop / f"day={ago(1)}/part-0.parquet", "SELECT range AS k, 5 AS cents FROM range(100, 200)")
    loaded = c.run("load", table, drop, site="a")
    code, out, error = c.answer_or_wait(f"SELECT sum(cents) AS cents FROM {table} WHERE day <= '{ago(1)}'", lasting=3)
    return code == 0 and out.split()[-1] == ("700" if corrects else "600"), (loaded, out, error)


wait_out_midnight()
with plain("a/1") as c:
    control = play("control", corrects=False)
    assert control[0], control
    right, seen = play("orders", corrects=True)
verdict(right, seen)
