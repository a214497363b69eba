"""Jobs that call Python functions while their environment is replaced, and the judge of their rows.

One function gives other values whenever it runs again, and is the key of a rollup. The other gives the number of its environment.
"""

import time
from collections.abc import Iterator
from typing import Any

from answers import Oracle
from history import ADD_ENVIRONMENT, UNFOLLOWED, History

FUNCTIONS = {
    "dice": "import random\ndef dice(ids): return [random.randrange(3000) for _ in ids]",
    "stamp": "number = int(open('number.txt').read())\ndef stamp(ids): return [number] * len(ids)",
}
QUERY = "SELECT dice(id) AS k, stamp(id) AS number, count(*) AS n, sum(id) AS ids FROM trips GROUP BY ALL"


def add_environment(client: Any) -> None:
    number = len(client.lab.history().all("environment", exit=0)) + 1
    (file := client.world.folder / "environments" / str(number) / "number.txt").parent.mkdir(parents=True, exist_ok=True)
    file.write_text(str(number))
    client.ask("environment", "add", "default", "--replace", "--file", file, kill_after=90, number=number)
    time.sleep(client.draw.uniform(10, 30) * (number > 1))


def prepare(client: Any) -> None:
    add_environment(client)
    for name, code in FUNCTIONS.items():
        client.ask("sql", f"{UNFOLLOWED}CREATE OR REPLACE FUNCTION {name}(id BIGINT) RETURNS INT LANGUAGE PYTHON AS $${code}$$", what="write")


def score(client: Any) -> None:
    client.lab.printed("score", client.site(), ["sql", UNFOLLOWED + QUERY], {})
    time.sleep(0.3)


def functions_give_one_value(history: History, oracle: Oracle) -> Iterator[str]:
    adds = history.all("environment")
    for listing in history.all("jobs", exit=0):
        count = sum(job.get("statement") == ADD_ENVIRONMENT for job in listing["got"])
        least, most = sum(add["exit"] == 0 and add["ended"] < listing["began"] for add in adds), sum(add["began"] < listing["ended"] for add in adds)
        if not least <= count <= most:
            yield f"{count} jobs had added an environment by {listing['began']}, and {least} to {most} commands had"
    yield from (f"a job with Python functions failed: {call['error']}" for call in history.all("score") if call["exit"] in (1, 3))
    for call in history.all("score", exit=0):
        rows = oracle.read([call["file"]])
        got = oracle.db.sql(f"SELECT sum(n::BIGINT), sum(ids::HUGEINT), count(*) - count(DISTINCT k) FROM {rows}").fetchall()
        if got != (want := oracle.db.sql("SELECT count(*), sum(id), 0 FROM all_trips").fetchall()):
            yield f"the job at {call['began']} has rows, ids and repeated keys of {got}, and not {want}"
        numbers = [number for (number,) in oracle.db.sql(f"SELECT DISTINCT number::INT FROM {rows}").fetchall()]
        oldest = max((add["number"] for add in adds if add["exit"] == 0 and add["ended"] < call["began"]), default=0)
        if len(numbers) != 1 or numbers[0] < oldest:
            yield f"the job at {call['began']} ran in the environments {numbers}, after {oldest} was confirmed"


CREW = [[score], [add_environment]]
