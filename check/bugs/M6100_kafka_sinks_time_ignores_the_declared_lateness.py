"""A table is declared with `--lateness 15m`, as docs/streams.md says, and Iceberg's Kafka Connect sink writes it.

Its newest record is two minutes past midnight, and the day's last ten minutes are still to come, well within the lateness.
A job on that day should wait. It finishes without them, and has no warning.
The control has the same commits from a writer that states no time.
"""
from kafka_sink import EVE, HOUR, MIDNIGHT, MINUTE, THE_DAY, Lake, commit, every, outcome, submit
from plain import plain
from trial import verdict

ON_TIME, LATE = every(MINUTE, EVE, MIDNIGHT - 10 * MINUTE), every(MINUTE, MIDNIGHT - 10 * MINUTE, MIDNIGHT)


def play(c, lake, name, sink):
    commit(table := lake.table(name), ON_TIME, sink)
    lake.attach(name, table)
    commit(table, [MIDNIGHT + MINUTE, MIDNIGHT + 2 * MINUTE], sink)
    early = outcome(c, job := submit(c, f"SELECT count(*) FROM {name} {THE_DAY}"))
    commit(table, LATE + every(MINUTE, MIDNIGHT + 3 * MINUTE, MIDNIGHT + HOUR), sink)
    commit(table, every(MINUTE, MIDNIGHT + HOUR, MIDNIGHT + 2 * HOUR), sink)
    return early, outcome(c, job, lasting=120)


with plain("a/1") as c:
    lake, whole = Lake(c), len(ON_TIME + LATE)
    early, control = play(c, lake, "control", None)
    assert isinstance(early, str) and control == whole, (early, control)
    early, got = play(c, lake, "scans", "scans")
    verdict(got == whole, f"the day has {whole} rows, and the job gave {got}")
