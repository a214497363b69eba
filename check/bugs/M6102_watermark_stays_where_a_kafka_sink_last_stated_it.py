"""An Iceberg table was once written by the Kafka Connect sink, and has been written by Flink since. The sink's snapshot has expired.

Under any other writer, a site's watermark is "the time of the newest rows, less --lateness" (docs/streams.md). It stays at the sink's
last time, so every later job waits. In the control the first commit is by that other writer too.
"""
from kafka_sink import DAY, EVE, HOUR, MIDNIGHT, MINUTE, THE_DAY, Lake, commit, every, outcome, submit
from plain import plain
from trial import verdict

STEP, SWITCH = 10 * MINUTE, EVE - 5 * DAY


def play(c, lake, name, sink):
    commit(table := lake.table(name), every(STEP, SWITCH - DAY, SWITCH), sink)
    first = table.current_snapshot().snapshot_id
    lake.attach(name, table)
    for start in every(DAY, SWITCH, MIDNIGHT):
        commit(table, every(STEP, start, start + DAY))
    for start in every(HOUR, MIDNIGHT, MIDNIGHT + 6 * HOUR):
        commit(table, every(STEP, start, start + HOUR))
    table.maintenance.expire_snapshots().by_id(first).commit()
    c.must("attach", name, table.location().removeprefix("file://"), "--trust-newest")
    return outcome(c, submit(c, f"SELECT count(*) FROM {name} {THE_DAY}"), lasting=30)


with plain("a/1") as c:
    lake, whole = Lake(c), len(every(STEP, EVE, MIDNIGHT))
    assert (control := play(c, lake, "control", None)) == whole, control
    got = play(c, lake, "scans", "scans")
    verdict(got == whole, f"the day has {whole} rows, and later ones have come for six hours; the job gave {got!r}")
