"""M2752: `least` ignores COLLATE, unless the query also takes the least of two intervals."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    (path := c.root / "names.csv").write_text("k,name\n1,apple\n")
    c.must("load", "names", path, site="east")
    assert c.sql("SELECT name COLLATE nocase < 'Pear' FROM names")[1] == ["true"]
    code, rows, error = c.sql("SELECT least(name COLLATE nocase, 'Pear') FROM names")
    assert code in (0, 3), error
    verdict(code == 3 or rows == ["apple"], rows)
