"""Tells a search that a node recorded after its repeat, which the documents allow, from a repeat that failed to pay."""

import re
from dataclasses import dataclass

from history import History, earliest

# A waiting job's advice on a debt of nothing but unsearched paths.
ADVICE = re.compile(
    r"at site (?P<site>\S+), loader (?P<loader>\S+) owes (?P<count>\d+) unsearched paths?"
    r"(?: of (?P<partition>[^,;]+))?, (?:such as )?(?P<path>[^;]+);"
)
RECOVERY = 10  # Seconds after a fault in which a node may still hold a notice back.


@dataclass
class LateSearch:
    repeat: dict  # The call that succeeded too soon to pay for it.
    forgo: list[str]  # The advice's own command names all that the loader owes, and so other clients' debts too.


def late_search(history: History, status: dict) -> LateSearch | None:
    """Gives the debt that a status names, unless the last repeat of its load had no excuse for leaving it."""
    if not (debt := named_debt(status)):
        return None
    calls = [call for call in history.entries if call.get("site") == debt["site"] and "sent" in call]
    loads = [call for call in calls if call["sent"][0] == "load" and call["sent"][2:3] == [debt["path"]]]
    if not loads or (last := loads[-1])["exit"] != 0 or status["began"] < last["ended"]:
        return None
    tries = [call for call in loads if all(call.get(key) == last.get(key) for key in ("lot", "step"))]
    broken = [call for call in tries if call["exit"] not in (0, 3)]
    # Each broken try leaves one search, and each repeat that could know of the debt must have paid for one.
    if len(broken) - len(informed_repeats(history, debt, tries)) < int(debt["count"]):
        return None
    since = tries[-2]["began"] - RECOVERY
    if history.calm(since, last["ended"]) >= last["ended"] - since:
        return None
    partitions = [debt["partition"]] if debt["partition"] else []
    return LateSearch(last, ["forgo", last["sent"][1], *partitions, "--loader", debt["loader"]])


def named_debt(status: dict) -> re.Match | None:
    return ADVICE.search(" ".join(seen["remedy"] for seen in status["got"]))


def informed_repeats(history: History, debt: re.Match, tries: list[dict]) -> list[dict]:
    """The successes that began after a status had shown the debt, or that told of it themselves."""
    statuses = [status for status in history.all("status") if status["began"] > tries[0]["began"]]
    shown = [s for s in statuses if (its := named_debt(s)) and its.group("site", "path") == debt.group("site", "path")]
    known = earliest(shown, "ended")

    def tells(call: dict) -> bool:
        return any(f"{debt['path']};" in note for line in call["got"] for note in line.get("notes", []))

    return [call for call in tries if call["exit"] == 0 and (call["began"] > known or tells(call))]
