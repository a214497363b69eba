"""drain.py LOADS [--faults]: one of four sites, all 240 ms apart, has so many small loads, and is drained."""

import datetime
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import Lab, now, say

A_DAY, ROWS, LOADERS = 288, 20, 16
SITES = {site: "nodes: 1, cores: 2, memory_mb: 1024" for site in "abcd"}
QUERY = "SELECT count(*) || '/' || sum(v) FROM t"
FAULTS = "kill: a/0, for: 3s", "cut: d, for: 5s", "kill: d/0, for: 3s"


def main(loads: int, with_faults: bool) -> None:
    want = f"{ROWS * loads}/{ROWS * sum(range(loads))}"
    with Lab(SITES, lambda a, b: (200, 240)) as lab:
        paths = []
        for i in range(loads):
            day = datetime.date(2026, 10, 1) + datetime.timedelta(i // A_DAY)
            rows = "".join(f"{row},{i}\n" for row in range(ROWS))
            paths.append(lab.write(f"files/day={day}/{i}.csv", "depot,v\n" + rows))
        lists = [lab.write(f"{i}.list", "".join(f"{path}\n" for path in paths[i::LOADERS])) for i in range(LOADERS)]
        with ThreadPoolExecutor(LOADERS) as pool:
            list(pool.map(partial(lab.burst, "d", "loads", "t"), lists))
        say("loaded", loads=loads)
        before = lab.usage()
        lab.profile("a", "drain")
        with ThreadPoolExecutor() as pool:
            drain = pool.submit(lab.at, "b", "drain", "d", "--to", "a")
            for fault in FAULTS if with_faults else ():
                time.sleep(8)
                lab.lab("event", fault)
                say(fault, drained=drain.done())
                lab.ask("b", QUERY, want)
            drain.result()
        say("drained", s=now() - before.at, link_mb=lab.since(before)["link_mb"])
        lab.at("a", "remove", "d")
        lab.ask("a", QUERY, want)
        say("the heir has every row once")


if __name__ == "__main__":
    main(int(sys.argv[1]), "--faults" in sys.argv)
