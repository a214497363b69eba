"""An acknowledged job stays listed (promise 15), also in a cluster of two sites that loses the one with the ledger's votes.

Site a is cut off, accepts a job and is then lost with its disks. Either the submission should not succeed, or b should know of the job.
The control is that b knows of a job that was submitted before the cut.
"""
import json

from trial import *

with cluster("ab") as t:
    def submit(patience):
        code, out, error = t.at("a", "submit", "--json", "--patience", patience, "SELECT 42 AS n", limit=120)
        assert code == 0 or code == 5 and "only one site has the record" in error, (code, error)
        return json.loads(out.splitlines()[0])["id"] if code == 0 else None

    before = submit("1m")
    t.must("a", "wait", before)
    t.event("cut: a")
    during = submit("5s")
    t.event("wipe: a")
    t.must("b", "get", before, "-", "--unconfirmed")
    # A member that has the record refuses at once, since the job has not finished.
    code, _, said = t.at("b", "get", during, "-", "--unconfirmed", "--patience", "5s", limit=120) if during else (3, "", "it was not acknowledged")
    verdict(code == 3 and "not found" not in said, f"b was asked for the job that a accepted while it was cut off: {said}")
