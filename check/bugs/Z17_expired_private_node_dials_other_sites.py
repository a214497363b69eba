"""Private nodes never dial another site (promise 99).

A private node comes back with a certificate that has expired, which is made here with the cluster's own key. It should get a new one through its
site's open node. Its calls of `connect` are traced. The control comes back with a valid certificate.
"""
import re
import subprocess
import time

from plain import plain
from trial import BRAID, verdict

with plain("a/1", "b/1") as c:
    must = c.must
    c.must = lambda *words, **more: must(*words, *["--private"] * (words[0] == "join"), **more)
    c.add("a/2")
    c.settle()

    def dials_of_b(expired):
        time.sleep(6)  # for it to remember its peers
        c.stop("a/2")
        if expired:
            own, signer = c.folder("a/2") / "node.crt", c.folder("a/1")
            request = subprocess.check_output(["openssl", "x509", "-x509toreq", "-in", own, "-key", own.with_suffix(".key"), "-copy_extensions", "copy"])
            subprocess.run(["openssl", "x509", "-req", "-out", own, "-CA", signer / "authority.crt", "-CAkey", signer / "authority.key",
                            "-copy_extensions", "copy", "-days", "0"], input=request, check=True, capture_output=True)
        assert c.until(lambda: not re.search(r"a/2 +up", c.run("nodes")[1]))
        time.sleep(1)
        c.start("a/2", ("strace", "-f", "--seccomp-bpf", "-e", "trace=connect", "-o", c.root / "trace", BRAID))
        assert c.until(lambda: re.search(r"a/2 +up", c.run("nodes")[1])), (c.folder("a/2") / "log").read_text()
        time.sleep(3)
        return (c.root / "trace").read_text().count(f"htons({c.nodes['b/1'].split(':')[1]})")

    assert dials_of_b(False) == 0, "the control failed"
    dials = dials_of_b(True)
verdict(dials == 0, f"the private node's calls of connect to site b: {dials}")
