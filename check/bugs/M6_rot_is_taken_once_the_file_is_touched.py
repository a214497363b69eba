"""A data file that has rotted since braid read it changes no answer, even after a chmod or a copy has given it new times.

A data file of a Delta table never changes under its name. The controls are the same rot with the old times, before and after the site restarts.
"""
import mmap, struct, time
import deltalake, pyarrow
from trial import *

MARK = 7_000_000_123

with cluster("a", nodes=2, disk="1g") as c:
    shared = c.root / "disk" / "shared"
    rows = pyarrow.table({"amount": [*range(1000), MARK, 9_000_000_000]})
    deltalake.write_deltalake(shared / "delta", rows, writer_properties=deltalake.WriterProperties(compression="UNCOMPRESSED"))
    for config in (c.root / "disk").glob("*/nodes/a/*/node.yaml"):
        config.write_text(config.read_text() + f"\nattach:\n  folders: [{shared}]\n")
    c.event("kill: a, for: 1s")
    time.sleep(4)
    want, got = [str(sum(rows["amount"].to_pylist()))], {}
    c.must("a", "attach", "delta", shared / "delta")
    assert c.rows("SELECT sum(amount) FROM delta") == want
    [path] = (shared / "delta").glob("*.parquet")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        data[data.find(struct.pack("<q", MARK))] ^= 0x40
    steps = {
        "rot": lambda: None,
        "restart": lambda: (c.event("kill: a, for: 1s"), time.sleep(4)),
        "attach": lambda: c.at("a", "attach", "delta", shared / "delta"),
        "chmod": lambda: path.chmod(0o664),
        "attach after chmod": lambda: c.at("a", "attach", "delta", shared / "delta"),
    }
    for i, (name, step) in enumerate(steps.items()):
        step()
        code, out, error = c.at("a", "sql", "--format", "csv", f"SELECT sum(amount + {i} - {i}) FROM delta")
        got[name] = out.splitlines()[1:] if code == 0 else None
        print(name, code, got[name], error[-250:], flush=True)
    verdict(all(answer in (None, want) for answer in got.values()), f"the sums are {got}, and were {want}")
