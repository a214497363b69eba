"""A mapper of the form `crash > f; cat f` fails its job, also on a node that has no more rights than deploy/braid.service gives it.

The first command dies at the third of four rows. A node that may not use ptrace cannot see that, so it must refuse programs,
and the doctor must name it.
"""
import ctypes.util
import os
import shutil
import subprocess
import sys

from plain import plain
from trial import BRAID, verdict

USER = "61080"
AS_THE_UNIT = ["setpriv", "--reuid", USER, "--regid", USER, "--clear-groups", "--no-new-privs", "--bounding-set", "-all"]
# This runs its arguments under a filter that answers ptrace with EPERM.
WITHOUT_PTRACE = f"""
import ctypes, os, sys
seccomp = ctypes.CDLL({ctypes.util.find_library("seccomp")!r})
seccomp.seccomp_init.restype = ctypes.c_void_p
rules = ctypes.c_void_p(seccomp.seccomp_init(0x7FFF0000))
assert seccomp.seccomp_rule_add(rules, 0x50001, seccomp.seccomp_syscall_resolve_name(b"ptrace"), 0) == 0
assert seccomp.seccomp_load(rules) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""
CRASH = "awk 'NR == 3 {exit 3} {print}' > f; cat f"

with plain("a/1") as c:
    c.load("a", "t", [1, 2, 3, 4])
    config = c.folder("a/1") / "node.yaml"
    config.write_text(config.read_text() + "programs: true\n")
    os.chmod(program := shutil.copy(BRAID, c.root / "braid"), 0o755)

    def restart(*wrapper):
        c.stop("a/1")
        if USER in wrapper:
            subprocess.run(["chown", "-R", f"{USER}:{USER}", c.folder("a/1")], check=True)
        c.start("a/1", (*wrapper, program))
        assert c.until(lambda: c.sql("SELECT count(*) FROM t")[1] == ["4"]), (c.folder("a/1") / "log").read_text()

    def outcome(mapper):
        """The count of the output's rows, or why the job failed."""
        name = f"job{next(c.serial)}"
        code, _, error = c.run("submit", "t", "--name", name, "--mapper", mapper, "--reducer", "cat", "--wait")
        return error if code else c.sql(f"SELECT count(*) FROM {name}")[1][0]

    wrong = []
    for wrapper in [], AS_THE_UNIT:
        restart(*wrapper)
        c.settle()
        assert outcome("cat > f; cat f") == "4"
        if "exit status 3" not in (got := outcome(CRASH)):
            wrong.append(f"under {wrapper} it gave {got} of 4 rows")

    restart(sys.executable, "-c", WITHOUT_PTRACE, *AS_THE_UNIT)
    if "ptrace" not in (got := outcome(CRASH)):
        wrong.append(f"without ptrace it gave {got} of 4 rows")
    code, findings, _ = c.run("doctor", "--skip-jobs")
    if code == 0 or "programs fail at a/1" not in findings or "ptrace" not in findings:
        wrong.append(f"without ptrace the doctor says: {findings}")
verdict(not wrong, wrong or findings)
