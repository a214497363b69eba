"""A Python function's nested values must come back unchanged, or fail the job.

NumPy's days inside a TIMESTAMP[] are read as microseconds, and a struct that is given as pairs loses a fraction. The control has microseconds.
"""
from handlers import call, python_cluster
from trial import verdict

TIMES, BODY, WANT = "(k BIGINT) RETURNS TIMESTAMP[]", "(k): return [np.array(['2027-01-01'], dtype='datetime64[%s]')] * len(k)", ["2027-01-01 00:00:00"] * 6

with python_cluster() as c:
    assert (control := call(c, TIMES, BODY % "us", "f(k)[1]::VARCHAR")) == WANT, control
    days = call(c, TIMES, BODY % "D", "f(k)[1]::VARCHAR")
    pairs = call(c, "(k BIGINT) RETURNS STRUCT(a BIGINT)", "(k): return [[('a', 1.5)]] * len(k)", "f(k).a")
verdict(days in (None, WANT) and pairs is None, f"1 January 2027 came back as {days}, and 1.5 as {pairs}")
