"""A fault that passes by itself fails no job (promise 20).

For 25 s every read of site a's stored files fails with EIO, as when a disk array loses its paths. No byte changes. A job that was
submitted meanwhile must finish once they can be read, as it does if the site was dark. The control is that a retry of it finishes.
"""
import time
from trial import *

with cluster(nodes={"a": 2, "b": 1, "c": 1}) as c:
    c.table("t", "SELECT range AS k FROM range(1000)", sites="a")
    tracers, traced = [], []
    for config in (c.root / "disk").glob("*/nodes/a/*/node.yaml"):
        pid = subprocess.run(["pgrep", "-f", f"node --config {config}"], text=True, capture_output=True).stdout.split()[0]
        files = [word for path in files_under(config.parent / "data/store") if len(path.name) == 64 for word in ("-P", path)]
        assert files
        traced.append(pid)
        tracers.append(subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", pid, *files,
                                         "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]))
    try:
        threads = lambda: [status for pid in traced for status in Path(f"/proc/{pid}/task").glob("*/status")]
        eventually(lambda: all("TracerPid:\t0\n" not in status.read_text() for status in threads()), "strace had attached")
        c.must("b", "submit", "--name", "total", "SELECT sum(k + 0) FROM t")
        time.sleep(23)
        assert all(tracer.poll() is None for tracer in tracers), "strace could not attach"
    finally:
        for tracer in tracers:
            detach(tracer)
    code, _, error = c.at("b", "wait", "total", limit=90)
    if code == 1:
        time.sleep(30)  # for the nodes to try their files again
        c.must("b", "retry", "total")
        c.must("b", "wait", "total")
    assert code is None or c.must("b", "get", "total", "-").split()[-1] == "499500", "the control failed"
    verdict(code == 0, f"the job exited with {code}: {error[:200]}")
