"""A live CSV log gets one bad line, with an inch mark in a field that has no quotes. The follower takes that for the start of a quoted value, and loads
nothing after it for as long as the writer has the file open. It reports nothing, no job waits, and jobs finish without the later rows.

The line should fail its partition, so that jobs wait, or be quarantined so that the later rows are loaded. The script allows 90 s. The control's bad line has a field too many.
"""
import time

from plain import LACKS_INPUT, plain
from shipping import following
from trial import verdict


def play(c, table, bad, *flags):
    """Gives what became of the 50 good lines after the bad one."""
    with following(c, table, *flags, under="shop=1", suffix="csv") as f, (f.folder / "shop=1" / "app.csv").open("w", buffering=1) as log:
        log.write("k,note\n0,first\n")
        f.catch_up()
        log.write(bad + "\n" + "".join(f"{k},order {k}\n" for k in range(2, 52)))
        ends = time.time() + 90
        while True:
            code, rows, why = c.sql(f"SELECT count(*) FROM {table} WHERE k >= 2", limit=10)
            if code != 0 and LACKS_INPUT.search(why):
                return "jobs wait"
            if rows == ["50"] or code == 0 and time.time() > ends:
                return f"rows: {rows[0]}"
            assert time.time() < ends + 60, why
            time.sleep(1)


with plain("a/0") as c:
    quarantine = "--on-error", "quarantine", "--max-rejects", "5"
    control = play(c, "control", "1,pipe,5 long"), play(c, "control_quarantined", "1,pipe,5 long", *quarantine)
    assert control == ("jobs wait", "rows: 50"), control
    seen = play(c, "orders", '1,pipe 5" long'), play(c, "orders_quarantined", '1,pipe 5" long', *quarantine)
    verdict("rows: 0" not in seen, f"by default: {seen[0]}; with --on-error quarantine: {seen[1]}")
