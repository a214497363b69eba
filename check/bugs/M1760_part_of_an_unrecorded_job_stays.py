"""A site that has just been cut off begins a small job beside a write that never applies, and restarts. The job's part must go (promise 24).

CONTROL=1 leaves the restart out.
"""

import os
import time

from trial import cluster, files_under, verdict

with cluster("abc", disk="1g") as c:

    def parts():
        return files_under(c.root / "disk", "store/kept/job-*/*")

    def links_of_a(mbps):
        for site in "bc":
            c.event(f"link: [a, {site}], mbps: {mbps}")

    c.must("a", "submit", "--wait", "--name", "first", "SELECT k, count(*) FROM other GROUP BY k")
    c.must("a", "drop", "first")
    earlier = {part.parent.name for part in parts()}
    links_of_a(0)
    code, _, _ = c.at("a", "submit", "--name", "lost", "--patience", "4s", "SELECT k, sum(k) FROM other GROUP BY k")
    made = [part for part in parts() if part.parent.name not in earlier]
    assert code != 0 and made, (code, made)
    if not os.environ.get("CONTROL"):
        c.event("kill: a, for: 2s")
    began = time.time()
    c.must("b", "policy", "--history", "700h")  # so the others have a leader, whose log lacks that write
    links_of_a(500)
    while parts() and time.time() < began + 90:
        time.sleep(1)
    assert "lost" not in c.must("a", "jobs"), "the write applied after all"
    verdict(not parts(), f"{len(parts())} files of no job are kept after {time.time() - began:.0f} s")
