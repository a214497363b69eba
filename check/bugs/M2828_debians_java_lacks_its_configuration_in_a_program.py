"""A command sees the node's installed software (docs/programs.md). Needs Debian's JDK.

The control is the same class, without a hash.
"""
import subprocess

from plain import plain
from trial import verdict

SOURCE = """public class Keys {
    public static void main(String[] words) throws Exception {
        var lines = new java.io.BufferedReader(new java.io.InputStreamReader(System.in));
        for (String line; (line = lines.readLine()) != null;)
            System.out.println(words.length == 0 ? line : java.util.UUID.nameUUIDFromBytes(line.getBytes()).toString());
    }
}"""
JAVA = "java -Xmx64m -XX:+UseSerialGC -XX:ActiveProcessorCount=1 Keys"

with plain("a/1") as c:
    c.stop("a/1")
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write("\nprograms: true\n")
    c.start("a/1")
    c.settle()
    c.load("a", "notes", ["gate"])
    (c.root / "Keys.java").write_text(SOURCE)
    subprocess.run(["javac", "Keys.java"], cwd=c.root, check=True)
    subprocess.run([*JAVA.split(), "hash"], cwd=c.root, input=b"gate", capture_output=True, check=True)
    submit = ["submit", "notes", "--wait", "--file", c.root / "Keys.class", "--reducer", "cat", "--mapper"]
    c.must(*submit, JAVA, limit=180)
    code, _, error = c.run(*submit, JAVA + " hash", limit=180)
    assert code == 0 or "java.security" in error, error
verdict(code == 0, error[:240])
