# Tests that made good a failed load by a name alone

Since [M630](../bugs/M630.md), a file of the same name from another folder needs a second sign. Six tests used such a file to end a hold. Their expectations are unchanged.

- The stories "the good file beside a rewritten one" and "the good file beside its namesake" in `cmd/braid/owed_test.go` now mend the file where it lies, and load it by its name.
- In "a failed load beside other rows of its date", in `cmd/braid/mistakes_test.go`, the bad file now has the row that its correction in another folder has.
- The same goes for `broken/day=2024-01-21/more.csv` in `cmd/braid/testdata/late.txtar`.
- `reload.txtar` has a file `fixed/day=1/a.jsonl` refused and never loads it. It now forgoes that file, and does so before the other refusals, so those must still be made good.
- In `TestAFailureDoesNotTakeOverFromOneThatOverlappedIt`, the slow command's notice now gives the path of the file that is then loaded, as a loader's does.

One client of the recorded check relied on the rule too. `load_again` in `check/loaders.py` races two loads, one of them from a copy of the folder, and repeated only the first. If a fault stopped the second before braid knew its bytes, only its names made it good.
It now repeats that command too, if it gave no definite answer. The judges, the faults and the random draws are the same, and the repeat is judged like any other copy.

## Verdict of someone who changed none of it

The stories, `late.txtar` and the ledger's test keep every expectation, and each still ends its hold by a load.
`reload.txtar` had become weaker: its new `forgo` also covered the earlier failure of a file beside its compressed twin, since no query came between them. One does now.
The extra repeat in `load_again` makes no random draw and changes no judge. It also runs if braid did know the copy's bytes, so that client no longer shows that the same bytes release jobs. The case "the same bytes" of M630's test does.

A second reader agrees, with one reservation. Two steps that must leave a load owed now also lack a second sign: the same name on the next day, in `mistakes_test.go`, and the north loaded twice, in `owed_test.go`.
So they still show the hold, but would probably no longer catch a mistake in the rule for names alone.
