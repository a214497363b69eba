"""No job waits for ever: it fails with the reason at its deadline (promise 6c), and `status` says what it waits for (4a).

Of five sites any two may go dark. A wide output, whose manifest is a file, lies at two sites. A job has work at one, and is driven by the
other. Both are stopped, and a third site takes the job over. It should fail at its deadline. The control is the same with a narrow output.
"""
import hashlib
import json
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import files_under, verdict

SITES = "abcde"


def play(columns, limit):
    with plain(*(f"{site}/1" for site in SITES)) as c:
        assert c.until(lambda: "5 of 5 voters" in c.run("doctor")[1])
        submit = lambda *words, site: json.loads(c.must("submit", "--json", *words, site=site).splitlines()[0])["id"]
        c.load("a", "u", [1])
        selected = ", ".join(f"k + {n} AS c{hashlib.md5(str(n).encode()).hexdigest()}" for n in range(columns))
        wide = submit("--wait", "--name", "wide", f"SELECT {selected} FROM u", site="a")
        holders = lambda: [site for site in SITES if any(wide in str(path) for path in files_under(c.folder(f"{site}/1") / "data/store"))]
        assert c.until(lambda: len(holders()) == 2, 40), holders()
        driver, needed = holders()
        asker = next(site for site in SITES[1:] if site not in (driver, needed))

        for site in sorted(set(SITES) - {driver, needed}):  # as on a later night, they no longer have the manifest in memory
            c.stop(f"{site}/1")
            c.start(f"{site}/1")
        c.settle()
        c.load(needed, "t", range(30000))  # which is many minutes of work
        job = submit("--deadline", "25s", "SELECT count(*) FROM wide, t WHERE levenshtein(repeat(k::VARCHAR, 800), repeat('x', 4000)) > 0", site=driver)
        assert c.until(lambda: "running" in c.must("status", job, site=driver))
        c.stop(f"{driver}/1", f"{needed}/1")
        code = c.run("wait", job, site=asker, limit=limit)[0]
        said = c.run("status", job, site=asker)[1].splitlines()[0]
        return code == 1, f"with a deadline of 25 s, `wait` {f'is still waiting after {limit} s' if code is None else f'exits with {code}'}, and `status` says: {said}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [2, 400], [100, 60])
assert control[0], control
verdict(*seen)
