"""Two sites load one file while they are cut off from each other. A job with --allow-partial counts it twice, and so does one that waits until a load is dropped."""
import json
import re

from trial import cluster, eventually, verdict

with cluster("abc") as t:
    def link(mbps):
        for other in "ac":
            t.event(f"link: [b, {other}], mbps: {mbps}")

    def status(job):
        return " ".join(t.at("a", "status", job)[1:])

    def is_finished(job):
        return json.loads(t.must("a", "status", job, "--json"))["job"]["state"] == "finished"

    for n, site in enumerate("ab"):
        t.must(site, "load", "scans", t.file(f"{site}/first.csv", f"k\n{n}\n"))
    link(0)
    for site in "ab":
        t.must(site, "load", "scans", t.file(f"{site}/both.csv", "k\n" + "".join(f"{k}\n" for k in range(100, 200))), limit=200)
    t.must("a", "submit", "--name", "plain", "--request-id", "plain", "SELECT count(*) AS n FROM scans")
    link(500)
    eventually(lambda: "has the same bytes as" in status("plain"), "the plain job names the file")
    eventually(lambda: t.at("a", "doctor", "--skip-jobs")[1].count("out of reach") == 0, "site b is back")
    t.must("a", "submit", "--allow-partial", "--name", "partial", "--request-id", "partial", "SELECT count(k) AS n FROM scans")
    eventually(lambda: is_finished("partial") or "has the same bytes as" in status("partial"), "the partial job ends or waits")

    t.must("b", *re.search(r"`braid (drop [^`]*)`", status("plain"))[1].split())
    t.must("b", "forgo", "scans")
    eventually(lambda: is_finished("plain") and is_finished("partial"), "both jobs finish")
    seen = [t.rows(f"FROM {job}") for job in ("plain", "partial")]
    verdict(seen == [["102"], ["102"]], seen)
