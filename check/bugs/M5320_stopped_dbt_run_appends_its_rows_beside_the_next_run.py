"""A dbt run that is stopped while its model waits can be run again, and each row then counts once (promise 75). It needs bin/tools/dbt.

An append model waits for a day's seal. A scheduler ends dbt with SIGTERM, and starts it again. The first run's INSERT still waits in the cluster.
Once the day is sealed both are carried out, and dbt reports success. The control stops dbt with SIGINT, on which it cancels its statement.
"""
import signal

from client_sessions import *
from trial import eventually

MODEL = "{{ config(materialized='incremental', incremental_strategy='append') }} select day, k from scans where day = '{{ var('day') }}'"


def deliver(day):
    c.load("a", "scans", [day[-1]], f"day={day}")
    c.must("seal", "scans", f"day={day}", site="a")


def waiting():
    return {job["id"] for job in map(json.loads, c.must("jobs", "--active", "--json").splitlines()) if job["state"] == "waiting" and job.get("statement") == "INSERT"}


def night(day, how):
    """Gives what the second run said, and the count of the day's rows."""
    words = "run", "--vars", f"day: '{day}'"
    first = dbt.start(*words)
    eventually(waiting, "the first run's statement waited")
    earlier = waiting()
    first.send_signal(how)
    first.communicate()
    second = dbt.start(*words)
    c.until(lambda: waiting() - earlier or second.poll() is not None, 90)  # a fixed adapter may wait for the first statement instead
    deliver(day)
    told = dbt.outcomes(second)["daily"]
    eventually(lambda: not c.must("jobs", "--active", "--json"), "all jobs had ended")
    return told, run(f"SELECT count(*) FROM mart.daily WHERE day = '{day}'")[0][0]


with serving() as c:
    c.load("a", "scans", [1], "day=2027-01-01")
    c.must("declare", "scans", "--sites", "a", "--seal-by", "day")
    c.must("seal", "scans", "day=2027-01-01", site="a")
    dbt = Dbt(c.root / "p")
    dbt.write("models/daily.sql", MODEL)
    assert dbt("run", "--vars", "day: '2027-01-01'") == {"daily": "success"}, dbt.said
    control = night("2027-01-02", signal.SIGINT)
    assert control == ("success", 1), control
    told, count = night("2027-01-03", signal.SIGTERM)
verdict(count == 1 or told != "success" and count == 0, f"the second run said {told}, and the model has the day's one row {count} times")
