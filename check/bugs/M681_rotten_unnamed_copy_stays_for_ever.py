"""A third site has a copy of a part that no manifest names, as when a job syncs it just as it finishes. That copy rots, and must still be deleted (promise 23b).

The copy is put on the stopped node's disk, since the race is rare. CONTROL=1 leaves it sound.
"""
import json, os, time
from trial import *

with cluster("abc", disk="1g") as c:
    c.must("a", "submit", "--wait", "--name", "kept", "SELECT range AS id FROM range(5000)")
    [part] = json.loads(c.must("a", "get", "kept", c.root / "got", "--json"))["parts"]
    [third], [nodes] = set("abc") - set(part["sites"]), (c.root / "disk").glob("*/nodes")
    [sound] = nodes.glob(f"{part['sites'][0]}/0/data/store/kept/job-*/{part['file']['hash']}")
    c.event(f"kill: {third}, for: 4s")
    copy, data = nodes / third / "0/data/store/kept" / sound.parent.name / sound.name, bytearray(sound.read_bytes())
    data[len(data) // 2] ^= 0 if os.environ.get("CONTROL") else 0xFF
    copy.parent.mkdir(parents=True, exist_ok=True)
    copy.write_bytes(data)
    began = time.time()
    while len(copies := list(nodes.glob(f"*/0/data/store/kept/job-*/{sound.name}"))) > 2 and time.time() < began + 90:
        time.sleep(1)
    verdict(len(copies) == 2, f"{len(copies)} sites have the file after {time.time() - began:.0f} s")
