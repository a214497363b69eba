"""A job goes back to waiting for site b's failed load. Meanwhile a load fails at site c, which is cut off. The job never asks c again."""
import json
import time

from trial import cluster, verdict

with cluster("abc") as t:
    def link(site, mbps):
        for other in "abc".replace(site, ""):
            t.event(f"link: [{site}, {other}], mbps: {mbps}")

    def status(job):
        return " ".join(t.at("a", "status", job)[1:])

    def state(job):
        return json.loads(t.must("a", "status", job, "--json"))["job"]["state"]

    def until(wanted):
        end = time.time() + 200
        while not wanted():
            assert time.time() < end, (status("early"), status("control"))
            time.sleep(0.3)

    def submit(job):
        t.must("a", "submit", "--name", job, "--request-id", job, "SELECT list(k ORDER BY k) AS seen FROM scans")

    def fail_while_cut_off(site, value):
        link(site, 0)
        code, _, error = t.at(site, "load", "scans", t.file(f"{site}/late_{site}.csv", f"k\n{value}\n1,2\n").parent, limit=200)
        assert code != 0 and f"late_{site}.csv" in error, (code, error)

    for n, site in enumerate("abc"):
        t.must(site, "load", "scans", t.file(f"{site}/first.csv", f"k\n{n}\n").parent)
    until(lambda: t.at("a", "doctor", "--skip-jobs")[0] == 0)

    fail_while_cut_off("b", 11)
    submit("early")
    until(lambda: any(line.split()[:2] == ["c", "map"] and "1/1" in line for line in status("early").splitlines()))
    link("b", 500)
    until(lambda: "late_b.csv" in status("early"))
    # The control waits for the same load, but has never been pinned.
    submit("control")
    until(lambda: "late_b.csv" in status("control"))
    until(lambda: t.at("a", "nodes")[1].count("voter") == 3)

    fail_while_cut_off("c", 12)
    assert state("early") == state("control") == "waiting"
    t.must("b", "load", "scans", t.file("b/late_b.csv", "k\n11\n").parent)
    until(lambda: all("stage 1" in status(job) for job in ("early", "control")))
    link("c", 500)
    until(lambda: "late_c.csv" in status("control"))
    until(lambda: "late_c.csv" in status("early") or state("early") == "finished")
    verdict(state("early") != "finished", t.at("a", "get", "early", "-"))
