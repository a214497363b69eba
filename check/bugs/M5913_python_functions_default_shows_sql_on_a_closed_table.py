"""A Python function's parameter may have a subquery as its default. Every user can then read that SQL, though it is on a table that is closed to them.

A macro that reads that table is hidden from them, and may have no such default. The function should be refused or hidden too.
"""
from guarding import add_user, function, with_python
from trial import verdict

READS = "(SELECT max(salary_band) FROM staff WHERE name = 'Ines Okoro')"

with with_python("a/1") as c:
    add_user(c, "bob")
    c.must("sql", "REVOKE SELECT ON FUTURE TABLE staff FROM PUBLIC")
    c.must("sql", "CREATE TABLE staff AS SELECT 'Ines Okoro' AS name, 7 AS salary_band")

    def shows():
        return any("salary_band" in "".join(c.run(*words, "--json", site="bob")[1:]) for words in (["tables"], ["jobs"]))

    c.must("sql", f"CREATE MACRO top_band() AS {READS}")
    assert not shows()
    function(c, f"capped(band INT, top INT DEFAULT {READS}) RETURNS INT", "def capped(band, top): return band")
    leaks = shows()
    verdict(not leaks, "bob sees the closed table's columns and the SQL on it" if leaks else "bob sees nothing of the closed table")
