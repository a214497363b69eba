"""Sites a and b load a day. Site b is cut off, and seals the day. Then an administrator drops that day at every site, to load it again, and a does so and seals it.
When b returns, its old seal is published although the rows that it vouched for are gone. A job on the day finishes with only a's rows, and b cannot load the day again.

"A drop removes the seals of those rows": the job should wait for b, or the drop should be refused. In the control, b seals before it is cut off.
"""
import datetime
import json

from plain import wait_out_midnight
from trial import cluster, eventually, verdict

wait_out_midnight()
earlier, day = (datetime.date.today() - datetime.timedelta(days=n) for n in (2, 1))

with cluster("abc") as t:
    def link(mbps):
        for other in "ac":
            t.event(f"link: [b, {other}], mbps: {mbps}")

    def rows(site, table, date, first):
        return t.file(f"{site}/{table}/day={date}/rows.csv", "k\n" + "".join(f"{k}\n" for k in range(first, first + 100))).parent

    def status(job):
        seen = json.loads(t.must("a", "status", job, "--json"))
        return seen["job"]["state"], seen["job"]["reason"] or seen["waiting"]

    for table in "control", "scans":
        t.must("a", "declare", table, "--sites", "a,b", "--seal-by", "day")
        for n, site in enumerate("ab"):
            t.must(site, "load", table, rows(site, table, earlier, 1000 * n))
            t.must(site, "seal", table, f"day={earlier}")
            t.must(site, "load", table, rows(site, table, day, 1000 * n + 100))
        t.must("a", "seal", table, f"day={day}")
    t.must("b", "seal", "control", f"day={day}")
    t.must("a", "tables")  # Every site now has published all that it has.
    link(0)
    t.must("b", "seal", "scans", f"day={day}", limit=200)
    dropped = {table: t.at("a", "drop", "--table", table, "--partition", f"day={day}", limit=200) for table in ("control", "scans")}
    print(dropped)
    if dropped["scans"][0] == 3:
        verdict(True, f"the drop was refused: {dropped['scans'][2]}")
    for table in dropped:
        assert dropped[table][0] == 0, dropped
        t.must("a", "load", table, rows("a", table, day, 200))
        t.must("a", "seal", table, f"day={day}")
    link(500)
    eventually(lambda: t.rows(f"SELECT count(*) FROM scans WHERE day = '{earlier}'") == ["200"], "site b is back")
    t.must("a", "tables")
    seen = {}
    for table in dropped:
        said = t.at("a", "submit", "--name", f"{table}_day", f"SELECT count(*) AS n FROM {table} WHERE day = '{day}'")
        eventually(lambda table=table: (s := status(f"{table}_day"))[0] in ("finished", "failed") or "site b has" in s[1] and "yet to" not in s[1], "the job ends or waits for b")
        state, why = status(f"{table}_day")
        answer = t.rows(f"FROM {table}_day") if state == "finished" else why
        seen[table] = state, answer, said[2], t.at("b", "load", table, rows("b", table, day, 1200))
    print(seen)
    assert seen["control"][0] != "finished" and seen["control"][3][0] == 0, seen["control"]
    verdict(seen["scans"][0] != "finished" and seen["scans"][3][0] == 0, f"the job: {seen['scans'][:3]}; b's new load of the day: {seen['scans'][3]}")
