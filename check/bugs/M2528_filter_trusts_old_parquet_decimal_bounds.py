"""An attached file gives the same rows as a loaded one (docs/files.md).

The file is data/fixed_length_decimal.parquet of github.com/apache/parquet-testing (Apache License 2.0). It was written by parquet-mr 1.8.2,
and has the decimals 1.00 to 24.00. The control loads it.
"""
import base64

from plain import plain
from sources import attachable_folder
from trial import verdict

FILE = """
UEFSMRUAFZwEFZwELBUwFQAVBhUIHBgLAAAAAAAAAAAACWAYCwAAAAAAAAAAAADIFgAAAAACAAAAMAEAAAAAAAAAAAAAZAAAAAAAAAAAAADIAAAAAAAAAAAAASwAAAAAAAAAAAABkAAA
AAAAAAAAAAH0AAAAAAAAAAAAAlgAAAAAAAAAAAACvAAAAAAAAAAAAAMgAAAAAAAAAAAAA4QAAAAAAAAAAAAD6AAAAAAAAAAAAARMAAAAAAAAAAAABLAAAAAAAAAAAAAFFAAAAAAAAAAA
AAV4AAAAAAAAAAAABdwAAAAAAAAAAAAGQAAAAAAAAAAAAAakAAAAAAAAAAAABwgAAAAAAAAAAAAHbAAAAAAAAAAAAAfQAAAAAAAAAAAACDQAAAAAAAAAAAAImAAAAAAAAAAAAAj8AAAA
AAAAAAAACWAVAhksSAxzcGFya19zY2hlbWEVAgAVDhUWFQIYBXZhbHVlJQoVBBUyABYwGRwZHCYIHBUOGTUIBgAZGAV2YWx1ZRUAFjAW/gQW/gQmCDwYCwAAAAAAAAAAAAlgGAsAAAAA
AAAAAAAAyBYAABkcFQAVABUCAAAAFv4EFjAAGRwYKW9yZy5hcGFjaGUuc3Bhcmsuc3FsLnBhcnF1ZXQucm93Lm1ldGFkYXRhGGJ7InR5cGUiOiJzdHJ1Y3QiLCJmaWVsZHMiOlt7Im5h
bWUiOiJ2YWx1ZSIsInR5cGUiOiJkZWNpbWFsKDI1LDIpIiwibnVsbGFibGUiOnRydWUsIm1ldGFkYXRhIjp7fX1dfQAYSXBhcnF1ZXQtbXIgdmVyc2lvbiAxLjguMiAoYnVpbGQgYzY1
MjI3ODg2MjllNTkwYTUzZWI3OTg3NGI5NWY2YzNmZjExZjE2YykAWgEAAFBBUjE=
"""

with plain("a/1") as c:
    (folder := attachable_folder(c) / "prices").mkdir()
    for path in folder / "old.parquet", c.root / "old.parquet":
        path.write_bytes(base64.b64decode(FILE))

    def cheap(table):
        return c.must("sql", "--format", "csv", f"SELECT count(*) FROM {table} WHERE value < 2").splitlines()[1:]

    c.must("load", "control", c.root / "old.parquet")
    assert cheap("control") == ["1"]
    c.must("attach", "prices", folder)
    seen = cheap("prices")
    verdict(seen == ["1"], seen)
