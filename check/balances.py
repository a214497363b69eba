"""SQL tables that statements change between rests, so that braid compacts them and moves them to a copy's homes, and their judge.

Each table has one client, which writes and reads in turns. So every read has one right answer, whatever braid does meanwhile.
"""

import re
import time
from collections.abc import Iterator
from typing import Any

from answers import Oracle
from folds import new_lines, strike
from history import COMPACT, UNFOLLOWED, History
from shippers import READS, await_read, day, ship
from streams import LATE, TABLE, differing
from writers import define

TABLES = ["balances_0", "balances_1", "balances_2"]
CREATE = "CREATE TABLE {table} AS SELECT 0::INT AS meter, 0::INT AS slot, '' AS tag, 0::BIGINT AS cents, 0::INT AS step WHERE false"
SOURCE = f"SELECT meter, max(tag) AS tag, sum(units)::BIGINT AS units FROM {TABLE} WHERE day = '{day(0)}' AND lot IN ({{lots}}) GROUP BY meter"
# An insert has some 400 kB, which is enough to be moved. Each of the others leaves deletion vectors.
STATEMENTS = {
    "insert": f"INSERT INTO {{table}} SELECT meter, slot::INT, md5(tag || slot || {{step}}), units, {{step}} FROM ({SOURCE}), range(12) slots(slot)",
    "merge": f"""MERGE INTO {{table}} t USING ({SOURCE}) s ON t.meter = s.meter
        WHEN MATCHED AND (t.slot + t.cents) % 9 = {{step}} % 9 THEN DELETE
        WHEN MATCHED AND t.slot % 5 = {{step}} % 5 THEN UPDATE SET cents = t.cents + s.units, step = {{step}}
        WHEN NOT MATCHED THEN INSERT VALUES (s.meter, 0, s.tag, s.units, {{step}})""",
    "update": "UPDATE {table} SET cents = cents + 1, step = {step} WHERE (meter + slot) % 11 = {step} % 11",
    "delete": "DELETE FROM {table} WHERE (meter + cents) % 13 = {step} % 13",
}
# The join reads a deletion vector beside the copy by key.
JOIN = f"SELECT meter, sum(cents + units)::BIGINT AS cents, max(t.tag) AS tag FROM {{table}} t JOIN ({SOURCE}) USING (meter) GROUP BY meter"
BEGUN = re.compile(r'msg="compacting a table" table=\S*balances\S* .*moves=(\w+)')
LONGEST_REST_S = 16  # A compaction is due after the policy's `replaced`, and a lead looks every 5 s.


def read(client: Any, table: str, how: str) -> dict:
    steps = client.lab.history().all("balance changed", table=table)
    lots = ", ".join(str(step["lot"]) for step in steps)
    sql = (JOIN if how == "join" else "FROM {table}").format(table=table, lots=lots)
    args = ["sql", UNFOLLOWED + sql] if how == "join" else [arg.format(table) for arg in READS[how]]
    ask = {"table": table, "steps": len(steps), "how": how, "sql": sql}
    return client.lab.printed("read balances", client.site(), args, ask)


def change(client: Any, table: str) -> None:
    lab, draw = client.lab, client.draw
    steps = lab.history().all("balance changed", table=table)
    kind = draw.choice(["insert", "merge", "merge", "merge", "update", "delete"]) if len(steps) > 1 else ["insert", "merge"][len(steps)]
    lot = ship(client, draw.choice(client.world.homes()), 0, LATE)["lot"]
    lots = [lot] if kind == "insert" else [lot, *(step["lot"] for step in steps)]
    sql = STATEMENTS[kind].format(table=table, step=len(steps), lots=", ".join(map(str, lots)))
    args = ["submit", UNFOLLOWED + sql, "--request-id", f"{table}-{len(steps)}", "--placement", draw.choice(["priced", "priced", "single", "hash"])]
    submitted = client.ask(*args, what="write")
    end = await_read(client, submitted["got"][0]["id"]) if submitted["exit"] == 0 else submitted
    if end["exit"] != 0:
        lab.record("gave up", submitted["began"], error=f"a statement on {table} did not finish: {end['error']}")
        client.shift.open = False
        return
    lab.record("balance changed", submitted["began"], table=table, kind=kind, lot=lot, sql=sql)
    until = lab.now() + draw.uniform(0, LONGEST_REST_S)
    while lab.now() < until and client.shift.open:
        read(client, table, draw.choice([*READS, "join"]))
        time.sleep(draw.uniform(0, 2))


def prepare(client: Any) -> None:
    for table in TABLES:
        define(client, CREATE.format(table=table))


def ambush(lab: Any, nemesis: Any, seconds: float) -> None:
    """Strikes the lead that begins a compaction, or another node, within moments of that. It waits twice as long if only moves begin."""
    began = lab.now()
    struck: set[str] = set()
    for node, text in new_lines(lab, lambda: lab.now() < began + seconds * (1 if "compaction" in struck else 2)):
        if found := BEGUN.search(text):
            struck.add(kind := "move" if found[1] == "true" else "compaction")
            strike(nemesis, nemesis.draw.choice([node, *lab.world.nodes()]), kind)


def audit(client: Any) -> None:
    for table in TABLES:
        for how in [*READS, "join"]:
            client.insist(lambda table=table, how=how: read(client, table, how))
    client.lab.call(client.site(), "jobs", "--limit", 0, what="list compactions")


def balances_follow_their_statements(history: History, oracle: Oracle) -> Iterator[str]:
    reads = history.all("read balances", exit=0)
    yield from (f"a read of {call['ask']['table']} failed: {call['error']}" for call in history.all("read balances") if call["exit"] in (1, 3))
    for table in {call["ask"]["table"] for call in reads}:
        oracle.db.execute(f"CREATE OR REPLACE VIEW {TABLE} AS FROM all_{TABLE}; DROP TABLE IF EXISTS {table}; {CREATE.format(table=table)}")
        for count, step in enumerate(history.all("balance changed", table=table), 1):
            oracle.db.execute(step["sql"])
            for call in (call for call in reads if (call["ask"]["table"], call["ask"]["steps"]) == (table, count)):
                if wrong := differing(oracle, call["file"], call["ask"]["sql"]):
                    yield f"after {count} statements, {table} by {call['ask']['how']} at {call['began']} differs in {wrong} rows"


def reached(history: History) -> Iterator[str]:
    yield from (f"statements on balances ({step['kind']})" for step in history.all("balance changed"))
    yield from (f"reads of balances ({call['ask']['how']})" for call in history.all("read balances", exit=0))
    moves = {job for trace in history.all("moves") for job in trace["jobs"]}
    for job in (job for call in history.all("list compactions") for job in call["got"]):
        if job["statement"] == COMPACT and job["table"] in TABLES:
            yield f"{'moves' if job['id'] in moves else 'compactions'} of balances that {job['state']}"


def moves(logs: list[str]) -> list[str]:
    return [job for text in logs for job in re.findall(r'msg="compacting a table" .* job=(\S+) moves=true', text)]


CREW = [[lambda client, table=table: change(client, table)] for table in TABLES]
