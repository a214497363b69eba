"""A Python function that returns NumPy days for a TIMESTAMP gives every second row 1970-01-01, and the others another row's day.

`astype('datetime64[D]')` is NumPy's usual way to find the start of a day. Each row should get its own day, or the job should fail.
The control returns the same values in seconds.
"""
from handlers import call, python_cluster
from trial import verdict

SIGNATURE, SELECT = "(ts TIMESTAMP) RETURNS TIMESTAMP", "f(TIMESTAMP '2027-01-01 08:30:00' + INTERVAL (k) DAY)"
WANT = [f"2027-01-0{k + 1} 00:00:00" for k in range(6)]

with python_cluster() as c:
    assert (control := call(c, SIGNATURE, "(ts): return ts.to_numpy().astype('datetime64[D]').astype('datetime64[s]')", SELECT)) == WANT, control
    days = call(c, SIGNATURE, "(ts): return ts.to_numpy().astype('datetime64[D]')", SELECT)
verdict(days in (None, WANT), f"the first six days of 2027 came back as {days}")
