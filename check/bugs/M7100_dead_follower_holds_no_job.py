"""A follower is killed while its log goes on. Jobs must wait from the policy's idle-load on, until it has caught up or is retired."""
import os
import signal

from plain import plain
from shipping import following, lines
from trial import verdict

with plain("a/0") as c, following(c, "app") as f:

    def count():
        code, out, _ = c.answer_or_wait("SELECT count(*) FROM app WHERE k >= 0", lasting=3)
        return "waits" if code else int(out.split()[-1])

    def is_held():
        return "gave up a load" in c.run("sql", "--deadline", "3s", "SELECT count(*) FROM app", site="a")[2]

    c.must("policy", "--idle-load", "15s")
    (f.folder / "app.json").write_text(lines(range(100)))
    f.catch_up()
    os.killpg(f.process.pid, signal.SIGKILL)
    (f.folder / "app.json").write_text(lines(range(200)))
    c.until(is_held, 60)
    seen = [count()]
    f.start()
    f.catch_up()
    seen.append(count())
    f.retire()
    c.until(is_held, 25)  # longer than its last word lasts
    seen.append(count())
verdict(seen == ["waits", 200, 200], f"with the follower dead, back and retired, a job gives {seen}")
