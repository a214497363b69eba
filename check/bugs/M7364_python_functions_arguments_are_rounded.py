"""A Python function gets its arguments' values, or its query fails. It needs uv.

The function takes a BIGINT, and returns it. Once the loaded column has widened to DOUBLE, 6.6 reaches the function as 7, with no error.
Plain DuckDB refuses that call of a typed function. The control is the same query before the column widens.
"""
from handlers import call, python_cluster
from trial import verdict

ASKED = "(x BIGINT) RETURNS BIGINT", "(x): return x", "f(k) = k"

with python_cluster() as c:
    assert call(c, *ASKED) == ["true"] * 6
    c.load("a", "t", [6.6])
    code, rows, error = c.sql("SELECT k, f(k) FROM t WHERE k > 6", site="a", limit=120)
    assert code is not None, error
verdict(code != 0 or rows == ["6.6,6.6"], f"k and the value that the function got are {rows or error}")
