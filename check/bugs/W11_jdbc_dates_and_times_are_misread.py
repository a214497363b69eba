"""JDBC's prepared statements work (docs/analysts.md): a date or a time as a parameter means what it does in Postgres.

setDate sends "2026-12-02 +09", which must select from that midnight in a TIMESTAMPTZ column. A time before the year 1 ends in " BC", and must not
be taken for one of our era; there an error would do. The controls use setTimestamp, and a time of our era. It needs java and bin/tools/postgresql.jar.
"""
import json
import subprocess

from plain import plain
from trial import duck, verdict

JAVA = """import java.sql.*; import java.time.*;
public class Ask {
    public static void main(String[] a) throws Exception {
        Connection c = DriverManager.getConnection("jdbc:postgresql://" + a[0] + "/braid?sslmode=require", "x", a[1]);
        for (int i = 0; i < 4; i++) try (PreparedStatement p = c.prepareStatement("SELECT count(*) FROM t WHERE seen >= ?")) {
            if (i == 0) p.setTimestamp(1, Timestamp.valueOf("2026-12-02 00:00:00"));
            if (i == 1) p.setObject(1, LocalDateTime.of(1000, 1, 1, 0, 0));
            if (i == 2) p.setDate(1, Date.valueOf("2026-12-02"));
            if (i == 3) p.setObject(1, LocalDateTime.of(-4000, 1, 1, 0, 0));
            ResultSet r = p.executeQuery();
            r.next();
            System.out.println(r.getLong(1));
        } catch (SQLException e) { System.out.println("error"); System.err.println(e.getMessage()); }
    }
}"""

with plain("a/1") as c:
    duck(f"COPY (SELECT TIMESTAMPTZ '2026-12-01 00:00:00+00' + INTERVAL (i) HOUR AS seen FROM range(24) r(i)) TO '{c.root}/t.parquet'")
    c.must("load", "t", c.root / "t.parquet")
    (c.root / "Ask.java").write_text(JAVA)
    counts = subprocess.run(["java", "-Duser.timezone=Asia/Tokyo", "-cp", "bin/tools/postgresql.jar", c.root / "Ask.java", c.nodes["a/1"], json.loads(c.must("env", "--json"))["PGPASSWORD"]],
                            text=True, stdout=subprocess.PIPE, check=True, timeout=120).stdout.split()
    assert counts[:2] == ["9", "24"], counts
verdict(counts[2] == "9" and counts[3] in ("24", "error"), f"setDate gave {counts[2]} for 9, and a time BC gave {counts[3]} for 24")
