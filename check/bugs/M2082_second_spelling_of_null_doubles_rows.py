"""A correction in dock=NULL must not count beside the rows that it corrects in dock=__HIVE_DEFAULT_PARTITION__."""
from trial import cluster, verdict

HIVE = "dock=__HIVE_DEFAULT_PARTITION__"

with cluster("a") as t:
    t.file("old/dock=9/a.csv", "n\n100\n")
    t.must("a", "load", "t", t.file(f"old/{HIVE}/a.csv", "n\n1\n").parent.parent)
    folder = t.file("new/dock=NULL/b.csv", "n\n2\n").parent
    if t.at("a", "load", "t", "--replace", folder)[0] != 0:
        t.must("a", "load", "t", "--replace", folder.rename(folder.with_name(HIVE)))
        t.must("a", "forgo", "t")  # Jobs wait for the refused folder, as its refusal says.
    total = t.rows("SELECT sum(n) FROM t WHERE dock IS NULL", limit=20)

    # In a text column the word is a value of its own.
    t.must("a", "load", "words", t.root / "files/old", "--type", "dock=VARCHAR")
    t.must("a", "load", "words", t.file("word/dock=NULL/b.csv", "n\n2\n"))
    word = t.rows("SELECT sum(n) FROM words WHERE dock = 'NULL'")
verdict(total == word == ["2"], (total, word))
