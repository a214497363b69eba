"""The load of south/day=D/stock.csv fails on a bad row, and north/day=D/stock.csv is then loaded. Jobs must still wait for the south (M630).

Each depot lists the same 200 products once, with its own counts, so a third of the rows are equal by chance.
"""
import random, time
from concurrent.futures import ThreadPoolExecutor
from plain import plain
from trial import verdict

day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
with plain("a/0", "b/0", "c/0") as c, ThreadPoolExecutor(4) as pool:
    def play(t):
        draw = random.Random(t)
        for depot, bad, code in ("south", "1,2,3\n", 1), ("north", "", 0):
            (folder := c.root / t / depot / day).mkdir(parents=True)
            (folder / "stock.csv").write_text("product,pieces\n" + "".join(f"sku{n},{draw.randint(1, 3)}\n" for n in range(200)) + bad)
            assert c.run("load", t, folder, site="b")[0] == code
        return c.answer_or_wait(f"SELECT count(*) FROM {t}")

    seen = list(pool.map(play, ["t0", "t1", "t2", "t3"]))
    verdict(all(code and "gave up a load" in reason for code, _, reason in seen), seen)
