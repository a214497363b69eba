"""A seed's values stay as they are: \\x00ff is two bytes in a bytea[], as it is in a bytea, or the seed fails. It needs bin/tools/dbt."""
from plain import plain
from seeds import seeded
from trial import verdict

with plain("a/1") as c:
    rows = seeded(c, "bytea[]", "hex(v[1])", control=[r"[\x00\xff]"], listed=[r"[\x00ff]"])
    assert rows["control"] == ["00FF"], rows
    verdict(rows["listed"] in (None, ["00FF"]), rows)
