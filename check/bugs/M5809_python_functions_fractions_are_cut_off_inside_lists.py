"""A Python function's 0.75 becomes 0 if its type is a list or a struct of integers, or a UBIGINT.

For a plain BIGINT the job fails, which is the control. It should fail for these too, or round as a cast does.
"""
from handlers import call, python_cluster
from trial import verdict

ROUNDED = [str(k + 1) for k in range(6)]


def returning(c, kind, value, select):
    return call(c, f"(k BIGINT) RETURNS {kind}", f"(k): return [{value} for v in k.to_pylist()]", select)


with python_cluster() as c:
    assert returning(c, "BIGINT[]", "[v + 1]", "f(k)[1]") == ROUNDED
    assert returning(c, "BIGINT", "v + 0.75", "f(k)") in (None, ROUNDED)
    seen = {kind: returning(c, kind, value, select) for kind, value, select in [
        ("BIGINT[]", "[v + 0.75]", "f(k)[1]"), ("STRUCT(n BIGINT)", "{'n': v + 0.75}", "f(k).n"), ("UBIGINT", "v + 0.75", "f(k)")]}
verdict(all(rows in (None, ROUNDED) for rows in seen.values()), f"0.75, 1.75 and so on came back as {seen}")
