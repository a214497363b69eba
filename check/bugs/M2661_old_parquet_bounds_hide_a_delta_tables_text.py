"""A Delta table that was converted from an old Parquet file gives all its rows to a filter.

The file was written by parquet-mr 1.8.3 with its defaults, and has the cities Bonn, Lyon and Örebro. The control loads it.
"""
import base64

import deltalake
from plain import plain
from sources import attachable_folder
from trial import verdict

FILE = """
UEFSMRUAFUIVQiwVBhUAFQYVCBwYBEx5b24YB8OWcmVicm8WAAAAAAIAAAADBwQAAABCb25uBAAAAEx5b24HAAAAw5ZyZWJybxUCGSxIAW0VAgAVDCUCGARjaXR5JQAAFgYZHBkcJggc
FQwZNQYACBkYBGNpdHkVABYGFooBFooBJgg8GARMeW9uGAfDlnJlYnJvFgAAGRwVABUAFQIAAAAWigEWBgAZHBgRd3JpdGVyLm1vZGVsLm5hbWUYB2V4YW1wbGUAGElwYXJxdWV0LW1y
IHZlcnNpb24gMS44LjMgKGJ1aWxkIGFlZjcyMzBlMTE0MjE0YjdjYzk2MmE4ZjNmYzVhZWVkNmNlODA4MjgpAMkAAABQQVIx
"""

with plain("a/1") as c:
    (folder := attachable_folder(c) / "depots").mkdir()
    for path in folder / "old.parquet", c.root / "old.parquet":
        path.write_bytes(base64.b64decode(FILE))

    def in_lyon(table):
        return c.must("sql", "--format", "csv", f"SELECT count(*) FROM {table} WHERE city = 'Lyon'").splitlines()[1:]

    c.must("load", "control", c.root / "old.parquet")
    assert in_lyon("control") == ["1"]
    deltalake.convert_to_deltalake(folder)
    c.must("attach", "depots", folder)
    seen = in_lyon("depots")
    joined = c.must("sql", "--format", "csv", "SELECT count(*) FROM depots JOIN (VALUES ('Bonn'), ('Örebro')) AS wanted(city) USING (city)").splitlines()[1:]
    verdict(seen == ["1"] and joined == ["2"], (seen, joined))
