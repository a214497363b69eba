"""A dbt seed's column of no stated type keeps its values, or the seed fails. The control has no fraction. It needs bin/tools/dbt.
"""
from plain import plain
from seeds import dbt
from trial import verdict

LARGE = str(2**53 + 1)

with plain("a/1") as c:
    dbt(c, {"seeds/control.csv": f"v\n{LARGE}\n1\n", "seeds/mixed.csv": f"v\n{LARGE}\n0.5\n"}, "seed")
    control, got = (c.answer_or_wait(f"SELECT max(v)::BIGINT FROM {table}") for table in ("control", "mixed"))
    assert LARGE in control[1], control
verdict(got[0] != 0 or LARGE in got[1], f"the seed has {LARGE}, and a job gave {got}")
