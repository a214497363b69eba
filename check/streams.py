"""Judges a table that many shippers feed with small loads, and a nightly chain of statements over it. shippers.py has the clients.

Every row has the number of its lot, so a read shows which lots it has. A lot comes once, between its first try and its first confirmation.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from answers import Oracle
from history import History, earliest
from scorers import functions_give_one_value

TABLE, STATE, FOLLOWED = "pings", "ping_state", "app_log"
# A lot that `braid load` adds after its day's watermark is late, and a job need not wait for it.
ON_TIME, LATE, CORRECTION = "on time", "late", "correction"
LOT_ROWS = 1000
MISMATCH = "version mismatch"  # An earlier release's loader may outlive the upgrade.
QUERY = "SELECT meter, lot, count(*) AS n, sum(units) AS units, max(tag) AS tag FROM {table} WHERE {where} GROUP BY ALL"
CREATE = f"CREATE TABLE {STATE} AS SELECT 0::INT AS meter, 0::BIGINT AS n, '' AS tag, 0::INT AS night WHERE false"
# Each reads the one before it. A statement that ran twice, or not at all, would change the counts for good.
CHAIN = {
    "ping_stage": f"CREATE OR REPLACE TABLE ping_stage AS SELECT meter, tag FROM {TABLE} WHERE day = $day AND units > 0",
    "ping_sums": "CREATE OR REPLACE TABLE ping_sums AS SELECT meter, count(*) AS n, max(tag) AS tag FROM ping_stage GROUP BY meter",
    STATE: f"""MERGE INTO {STATE} t USING ping_sums s ON t.meter = s.meter
        WHEN MATCHED THEN UPDATE SET n = t.n + s.n, tag = s.tag, night = $night
        WHEN NOT MATCHED THEN INSERT VALUES (s.meter, s.n, s.tag, $night)
        WHEN NOT MATCHED BY SOURCE AND t.night < $night - 1 THEN DELETE""",
    "ping_report": f"CREATE OR REPLACE TABLE ping_report AS SELECT meter, n, tag, night FROM {STATE} WHERE n > 0",
}


@dataclass
class Lot:
    number: int
    site: str
    day: str
    kind: str
    may_come: float
    came: float
    may_go: float = math.inf
    went: float = math.inf


def lots(history: History) -> dict[int, Lot]:
    found = {}
    for plan in history.all("lot"):
        came = earliest(history.all("ship", lot=plan["lot"], exit=0), "ended")
        found[plan["lot"]] = Lot(plan["lot"], plan["site"], plan["day"], plan["kind"], plan["began"], came)
    for lot in found.values():
        drops = history.all("unship", lot=lot.number)
        ends = [(call["began"], call["ended"] if call["exit"] == 0 else math.inf) for call in drops]
        ends += [(other.may_come, other.came) for other in found.values() if replaces(other, lot)]
        lot.may_go, lot.went = (min((end[edge] for end in ends), default=math.inf) for edge in (0, 1))
    return found


def replaces(new: Lot, old: Lot) -> bool:
    return new.kind == CORRECTION and (new.site, new.day) == (old.site, old.day) and new.number > old.number


def differing(oracle: Oracle, file: str, want: str) -> int:
    """How many rows are in only one of a received file and a query."""
    got, want = f"FROM {oracle.read([file])}", f"SELECT COLUMNS(*)::VARCHAR FROM ({want})"
    [(count,)] = oracle.db.sql(f"SELECT count(*) FROM (({got} EXCEPT ALL {want}) UNION ALL ({want} EXCEPT ALL {got}))").fetchall()
    return count


def lot_faults(read: dict, seen: set[int], known: dict[int, Lot]) -> Iterator[str]:
    ask, inside = read["ask"], [lot for lot in known.values() if read["ask"]["first"] <= lot.day <= read["ask"]["last"]]
    yield from (f"has lot {number}, which is of no day that it reads" for number in seen - {lot.number for lot in inside})
    for lot in inside:
        is_replaced = any(replaces(known[number], lot) for number in seen & known.keys())
        is_dropped = lot.kind == LATE and lot.may_go < ask["finished"]
        if lot.number not in seen and not is_replaced and not is_dropped:
            if lot.came < ask["submitted"]:
                yield f"lacks lot {lot.number}, which {lot.site} had confirmed at {lot.came}"
            elif lot.kind == ON_TIME:
                yield f"lacks lot {lot.number}, which came before {lot.site} stated its watermark"
        elif lot.number in seen and is_replaced:
            yield f"has lot {lot.number} beside its correction"
        elif lot.number in seen and (lot.went < ask["submitted"] or lot.may_come > ask["finished"]):
            yield f"has lot {lot.number}, which was not in the table then"


def shipped_rows_count_once(history: History, oracle: Oracle) -> Iterator[str]:
    known = lots(history)
    for read in history.all("read pings", exit=0):
        seen = {number for (number,) in oracle.db.sql(f"SELECT DISTINCT lot::INT FROM {oracle.read([read['file']])}").fetchall()}
        name = f"job {read['ask']['job']}, submitted at {read['ask']['submitted']},"
        yield from (f"{name} {fault}" for fault in lot_faults(read, seen, known))
        want = QUERY.format(table=f"all_{TABLE}", where=f"lot IN ({', '.join(map(str, [0, *seen]))})")
        if wrong := differing(oracle, read["file"], want):
            yield f"{name} differs from its lots in {wrong} rows"


def sound_loads_succeed(history: History, _: Oracle) -> Iterator[str]:
    upgraded = max((entry["began"] for entry in history.all("upgraded")), default=0)
    for call in history.all("ship", exit=3):
        if call["began"] > upgraded or MISMATCH not in call["error"]:
            yield f"lot {call['lot']} was refused: {call['error']}"
    for spell in history.all("dark loads"):
        if spell["confirmed"] < spell["tried"]:
            yield f"{spell['site']} confirmed {spell['confirmed']} of {spell['tried']} loads while it was cut off"


def state_follows_its_nights(history: History, oracle: Oracle) -> Iterator[str]:
    """Plays the chain in DuckDB, on each day's lots that were on time. No other lot comes before that day's chain has ended."""
    if not (reads := history.all("read state", exit=0)):
        return
    on_time = ", ".join(str(lot.number) for lot in lots(history).values() if lot.kind == ON_TIME)
    oracle.db.execute(f"CREATE OR REPLACE VIEW {TABLE} AS FROM all_{TABLE} WHERE lot IN ({on_time}); DROP TABLE IF EXISTS {STATE}; {CREATE}")
    for night in history.all("chain ended"):
        for statement in CHAIN.values():
            oracle.db.execute(statement.replace("$day", f"'{night['day']}'").replace("$night", str(night["night"])))
        for read in (read for read in reads if read["ask"]["night"] == night["night"]):
            if wrong := differing(oracle, read["file"], f"FROM {read['ask']['table']}"):
                yield f"after night {night['night']}, {read['ask']['table']} by {read['ask']['how']} differs in {wrong} rows"


def no_step_outruns_its_input(history: History, _: Oracle) -> Iterator[str]:
    """A job may begin on rows that are not published yet, but must not finish unless they are."""
    for call in history.all("chain"):
        states = {job["table"]: job["state"] for job in call["got"]}
        for before, after in zip(CHAIN, list(CHAIN)[1:]):
            if states.get(after) == "finished" and states.get(before) in ("failed", "cancelled"):
                yield f"in night {call['night']}, {after} finished though {before} had {states[before]}"


def followed_lines_count_once(history: History, oracle: Oracle) -> Iterator[str]:
    def counts(read: dict) -> list[tuple]:
        return oracle.db.sql(f"SELECT site, n::INT, lines::INT, notes::INT FROM {oracle.read([read['file']])} ORDER BY site").fetchall()

    yield from (f"a follower at {call['site']} stopped: {call['error']}" for call in history.all("follow", exit=3))
    for read in history.all("count lines", exit=0):
        yield from (f"a job had {n} rows of {site}'s {lines} lines, with {notes} notes" for site, n, lines, notes in counts(read) if n != lines or notes != 1)
    for read in history.all("all lines"):
        if (got := {site: n for site, n, *_ in counts(read)}) != read["written"]:
            yield f"the followers loaded {got} of {read['written']} lines"


def rejected_lines_go_with_their_rows(history: History, oracle: Oracle) -> Iterator[str]:
    spoilt = {plan["lot"] for plan in history.all("lot", spoilt=True)}
    for read in history.all("count rejects", exit=0):
        lots = oracle.db.sql(f"SELECT lot::INT, n::INT, coalesce(rejected::INT, 0), total::INT FROM {oracle.read([read['file']])}").fetchall()
        for lot, *counts in lots:
            if counts != [LOT_ROWS, 2 * (lot in spoilt), LOT_ROWS * len(lots)]:
                yield f"of {len(lots)} lots at {read['began']}, lot {lot} has the rows, rejected lines and table's rows {counts}"


def reached(history: History) -> Iterator[str]:
    known = lots(history)
    yield from (f"lots shipped ({lot.kind})" for lot in known.values() if lot.came < math.inf)
    yield from ("shipped lots dropped by their load's id" for _ in history.all("unship", exit=0))
    yield from ("shippers killed" for _ in history.all("ship", exit=None))
    yield from ("loads confirmed at a dark site" for spell in history.all("dark loads") for _ in range(spell["confirmed"]))
    yield from ("followers killed" for _ in history.all("follow", exit=None))
    yield from (f"logs rotated ({entry['how']})" for entry in history.all("rotated"))
    yield from ("followed logs counted in full" for _ in history.all("all lines"))
    yield from ("counts of rejected lines" for _ in history.all("count rejects", exit=0))
    yield from ("jobs with Python functions" for _ in history.all("score", exit=0))
    yield from ("restores" for _ in history.all("restored", exit=0))
    yield from ("lots that an earlier release confirmed" for entry in history.all("upgraded") for _ in range(entry["confirmed"]))
    yield from ("folds" for entry in history.all("folded") for _ in range(entry["count"]))
    yield from (f"faults as a {fault['merge']} began" for fault in history.all("fault", landed=True) if "merge" in fault)
    yield from ("lots dropped an hour later" for _ in history.all("unship", exit=0, old=True))
    yield from ("lots repeated an hour later" for _ in history.all("ship", exit=0, old=True))
    for read in history.all("read pings", exit=0):
        yield "reads of shipped lots"
        yield from ["jobs that read a copy by key"] * read["ask"]["copied"]
        stated = history.all("through", day=read["ask"]["last"], exit=0)
        yield from ["jobs that waited for a watermark"] * any(call["began"] > read["ask"]["submitted"] for call in stated)
    yield from ("reads of a table that MERGE keeps" for _ in history.all("read state", exit=0))
    yield from ("chains cancelled and retried" for call in history.all("chain") if any(job["state"] == "cancelled" for job in call["got"]))


def write_chain(folder: Path, mark: str) -> None:
    folder.mkdir(parents=True)
    for name, statement in CHAIN.items():
        (folder / f"{name}.sql").write_text(mark + statement)


CHECKS = [shipped_rows_count_once, sound_loads_succeed, state_follows_its_nights, no_step_outruns_its_input, followed_lines_count_once]
CHECKS += [rejected_lines_go_with_their_rows, functions_give_one_value]
