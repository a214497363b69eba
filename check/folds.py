"""Lets hours pass under the shippers, so that braid folds their loads, and strikes the folds. streams.py judges the rows.

A fold needs a closed hour. So the whole cluster restarts with a binary whose clock is ahead, as if it had been down for that long.
"""

import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from ailments import EPOCH
from shippers import nights_ended, plan_lot, ship
from streams import CORRECTION, LATE, TABLE

HOURS = 3
LEAP_S = 64 * 60  # An hour, and the age at which a load may be folded.
AMBUSH_S = 45  # A lead looks for folds every 20 s.
FOLDED = "folded small loads into one"
MERGE = re.compile(r'msg="merge published loads" table=\S+ into=(\d)')
BLOWS = ["kill node", "kill node", "pause node", "pause node", "kill site", "cut site", "wipe node"]


def pass_an_hour(lab: Any, nemesis: Any) -> None:
    binary, passed = Path(lab.braid), len(lab.history().all("hour passed"))
    image, (old, new) = binary.read_bytes(), ((EPOCH + n * LEAP_S).to_bytes(4, "little") for n in (passed, passed + 1))
    if image.count(old) != 1:
        raise RuntimeError("the binary has no single clock to move")
    (draft := binary.with_suffix(".new")).write_bytes(image.replace(old, new))
    draft.chmod(0o755)
    time.sleep(1)  # A child that another thread was starting may still hold it open.
    draft.replace(binary)
    nemesis.inject(nemesis.make("kill all", 1))
    lab.record("hour passed", lab.now())


def new_lines(lab: Any, goes_on: Callable[[], bool]) -> Iterator[tuple[str, str]]:
    """Yields what each node logs from now on, within moments."""
    logs = {node: lab.root / "logs" / f"{node}.log" for node in lab.world.nodes()}
    seen = {node: log.stat().st_size for node, log in logs.items()}
    while goes_on():
        time.sleep(0.01)
        for node, log in logs.items():
            with log.open("rb") as lines:
                lines.seek(seen[node])
                seen[node] += len(new := lines.read())
            yield node, new.decode(errors="replace")


def ambush(lab: Any, nemesis: Any) -> None:
    """Strikes each site's lead once, within moments of its beginning a fold, and once as it takes a load out of one."""
    struck: set[tuple[str, str]] = set()
    until = lab.now() + AMBUSH_S
    for node, text in new_lines(lab, lambda: lab.now() < until + 10 * len(struck)):
        site, found = node.split("/")[0], MERGE.search(text)
        if found and (site, merge := "fold" if found[1] == "1" else "separation") not in struck:
            struck.add((site, merge))
            strike(nemesis, node, merge)


def strike(nemesis: Any, node: str, merge: str) -> None:
    kind = nemesis.draw.choice(BLOWS)
    fault = nemesis.make(kind, round(nemesis.draw.uniform(1.5, 9), 1), node if kind.endswith("node") else node.split("/")[0])
    if fault.verb == "wipe":
        nemesis.survey()
        fault = fault if nemesis.is_survivable(fault) else nemesis.make("kill node", fault.seconds, node)
    time.sleep(nemesis.draw.uniform(0, 0.4))
    nemesis.inject(fault, merge=merge)
    if fault.verb == "wipe":
        time.sleep(fault.seconds)


def revisit(client: Any) -> None:
    """Ships a lot, and repeats or drops one of its own from an earlier hour. Only a lot that had one try is dropped."""
    lab, site = client.lab, client.draw.choice(client.world.homes())
    lot, args = plan_lot(client, site, 0, LATE)
    client.ask(*args, site=site, what="ship", lot=lot, by=client.name)
    history = lab.history()
    hour = max((entry["began"] for entry in history.all("hour passed")), default=0)
    own = [call for call in history.all("ship", by=client.name, exit=0) if call["ended"] < hour and not history.all("unship", lot=call["lot"])]
    if own:
        call = client.draw.choice(own)
        if len(history.all("ship", lot=call["lot"])) == 1 and client.draw.random() < 0.5:
            client.ask("drop", "--table", TABLE, "--load", call["got"][0]["load"], what="unship", lot=call["lot"], old=True)
            ship(client, call["site"], 0, LATE)
        else:
            client.ask(*call["sent"], site=call["site"], what="ship", lot=call["lot"], old=True)
    time.sleep(client.draw.uniform(0.5, 3))


def correct_history(client: Any) -> None:
    """Corrects a day that no night will correct any more, and whose rows may be in a fold with other days'."""
    time.sleep(client.draw.uniform(5, 25))
    if (newest := nights_ended(client) - 2) > 0 and client.shift.open:
        ship(client, client.draw.choice(client.world.homes()), client.draw.randint(1, newest), CORRECTION)


CREW = [[revisit], [revisit], [correct_history]]
