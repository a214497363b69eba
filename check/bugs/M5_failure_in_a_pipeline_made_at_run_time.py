"""A pipeline fails if any of its commands does, also one that a command line builds as it runs and gives to eval.

The first command dies at its third line, so a job that finishes has lost rows. The control has a first command that does not die.
"""
from trial import *


def run(t, name, *commands):
    """The lines of the output, or None if the job failed."""
    if t.at("a", "submit", "words", "--name", name, *commands, "--wait")[0] != 0:
        return None
    return t.rows(f"SELECT key, hex(value) FROM {name} ORDER BY ALL")


DIES = "awk 'NR == 3 {exit 3} {print}'"
with cluster("ab") as t:
    t.table("words", "SELECT 'w' || i AS w, i FROM range(100) r(i)", sites="a")
    EVAL = 'line="@ | sort > f; cat f"; eval "$line"'
    assert len(run(t, "whole", "--mapper", EVAL.replace("@", "cat"), "--reducer", "cat")) == 100
    rows = run(t, "short", "--mapper", EVAL.replace("@", DIES), "--reducer", "cat")
    verdict(rows is None, "the job failed" if rows is None else f"the job finished with {len(rows)} of 100 rows")
