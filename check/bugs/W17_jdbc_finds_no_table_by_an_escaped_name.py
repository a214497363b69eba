"""JDBC's DatabaseMetaData works (docs/analysts.md; promise 39a).

Its names are patterns, so a tool that wants one table escapes the underscores, with the sign that the driver names. It must get that table and its columns, as from Postgres.
The control leaves the underscore as a wildcard. It needs java and bin/tools/postgresql.jar.
"""
import json
import subprocess

from plain import plain
from trial import verdict

JAVA = """import java.sql.*;
public class Ask {
    public static void main(String[] a) throws Exception {
        DatabaseMetaData m = DriverManager.getConnection("jdbc:postgresql://" + a[0] + "/braid?sslmode=require", "x", a[1]).getMetaData();
        for (String escape : new String[] {"", m.getSearchStringEscape()}) {
            String name = "sea" + escape + "_legs", found = "";
            for (ResultSet r = m.getTables(null, "public", name, null); r.next(); ) found += " " + r.getString("TABLE_NAME");
            for (ResultSet r = m.getColumns(null, "public", name, "%"); r.next(); ) found += " " + r.getString("COLUMN_NAME");
            System.out.println("found:" + found);
        }
    }
}"""

with plain("a/1") as c:
    c.load("a", "sea_legs", [1])
    (c.root / "Ask.java").write_text(JAVA)
    control, got = subprocess.run(["java", "-cp", "bin/tools/postgresql.jar", c.root / "Ask.java", c.nodes["a/1"], json.loads(c.must("env", "--json"))["PGPASSWORD"]],
                                  text=True, stdout=subprocess.PIPE, check=True, timeout=120).stdout.splitlines()
    assert control == "found: sea_legs k", control
verdict(got == control, f"by the escaped name it printed {got!r}, and by the plain one {control!r}")
