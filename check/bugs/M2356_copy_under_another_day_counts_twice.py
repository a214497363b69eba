"""A day's file turns up under the next day: corrected and renamed in a loaded table, and unchanged in an attached one. Its rows should count once.

The control's corrected file is in its own day.
"""
from datetime import UTC, datetime, timedelta

from plain import plain
from sources import attachable_folder
from trial import verdict

days = [datetime.now(UTC).date() - timedelta(ago) for ago in (2, 1)]
rows = "k,v\n" + "".join(f"{k},{k * 7}\n" for k in range(100))
corrected = rows.replace("\n50,350\n", "\n50,351\n")

with plain("a/1") as c:
    shared = attachable_folder(c)

    def put(folder, day, name, text):
        (path := shared / folder / f"day={day}").mkdir(parents=True)
        (path / name).write_text(text)
        return path.parent

    c.must("load", "loaded", put("first", days[0], "scans.csv", rows))
    assert c.run("load", "loaded", put("control", days[0], "mended.csv", corrected))[0] == 3
    c.must("forgo", "loaded", f"day={days[0]}")
    assert c.run("load", "loaded", put("stray", days[1], "mended.csv", corrected), limit=180)[0] == 3
    c.must("attach", "attached", shared / "first")
    put("first", days[1], "scans.csv", rows)
    got = {table: c.answer_or_wait(f"SELECT count(*) FROM {table}") for table in ("loaded", "attached")}
verdict(not any("200" in out for _, out, _ in got.values()), got)
