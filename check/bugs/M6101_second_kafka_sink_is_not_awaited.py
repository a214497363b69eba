"""Two Kafka Connect sinks write one Iceberg table, each from its own topic. One is twelve hours behind, and its own commits say so.

A job on that day should wait for it. It finishes without those hours if the other sink has made the newest commit.
In the control the same commits come in another order, so that the slow sink's is the newest.
"""
from kafka_sink import EVE, HOUR, MIDNIGHT, MINUTE, THE_DAY, Lake, commit, every, outcome, submit
from plain import plain
from trial import verdict

NOON, STEP = EVE + 12 * HOUR, 10 * MINUTE


def play(c, lake, name, order):
    table = lake.table(name)
    commits = {"quick": every(STEP, EVE, MIDNIGHT + HOUR), "slow": every(STEP, EVE + MINUTE, NOON)}
    for sink in order:
        commit(table, commits[sink], sink)
    lake.attach(name, table)
    early = outcome(c, job := submit(c, f"SELECT count(*) FROM {name} {THE_DAY}"))
    commit(table, every(STEP, NOON + MINUTE, MIDNIGHT + HOUR), "slow")
    return early, outcome(c, job, lasting=120)


with plain("a/1") as c:
    lake, whole = Lake(c), 2 * len(every(STEP, EVE, MIDNIGHT))
    early, control = play(c, lake, "control", ("quick", "slow"))
    assert isinstance(early, str) and control == whole, (early, control)
    early, got = play(c, lake, "scans", ("slow", "quick"))
    verdict(got == whole, f"the day has {whole} rows, and the job gave {got}")
