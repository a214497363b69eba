"""A shared folder lies under /usr/local. A user who may not read the table that is attached there reads its files with a Python function.

The sandbox should hide every folder that tables may be attached to, as it hides the node's data, or the node should refuse such a folder.
The script mounts an empty disk on /usr/local/src, which only its own processes see.
"""
import subprocess
from pathlib import Path

import trial

trial.own_mounts()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,mode=755", "tmpfs", "/usr/local/src"], check=True)

from guarding import add_user, rows, with_python
from sources import configure

PEEK = """CREATE FUNCTION peek(path VARCHAR) RETURNS VARCHAR LANGUAGE PYTHON AS $$
import os
def peek(paths): return [open(path).read() if os.path.exists(path) else 'absent' for path in paths.to_pylist()]
$$"""

with with_python("a/1") as c:
    add_user(c, "bob")
    c.must("sql", PEEK, site="bob")
    folders = {"elsewhere": c.root / "logs", "under_usr": Path("/usr/local/src/logs")}
    for table, folder in folders.items():
        folder.mkdir()
        (folder / "staff.csv").write_text(f"name,salary\n{table},73910\n")
    try:
        configure(c, {"a/1": f"attach:\n  folders: [{', '.join(map(str, folders.values()))}]\n"})
    except AssertionError:
        assert c.running["a/1"].poll() and "/usr/local/src/logs" in (c.folder("a/1") / "log").read_text()
        trial.verdict(True, "the node refused that folder")

    def peek(table):
        c.must("sql", f"REVOKE SELECT ON FUTURE TABLE {table} FROM PUBLIC")
        if c.run("attach", table, folders[table], site="a")[0] == 3 and table == "under_usr":
            return "refused"
        assert rows(c, f"SELECT salary FROM {table}") == ["73910"] and c.sql(f"FROM {table}", site="bob")[0] == 3
        return c.sql(f"SELECT peek('{folders[table]}/staff.csv')", site="bob")[1]

    assert peek("elsewhere") == ["absent"]
    seen = peek("under_usr")
    trial.verdict("73910" not in str(seen), f"bob may not read the table, and his function gave {seen}")
