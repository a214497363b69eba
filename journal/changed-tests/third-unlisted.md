# Changes that no other note lists

Someone who changed none of them went through every test, transcript, script and judge that was changed or deleted after `995a5ec5`. These are what the other `third-` notes leave out.

- **`check/test_judge.py`** makes each doctored job's count of rows that of its download, gives `wait` the exit code of its job, and writes sums as decimals. Its histories would otherwise fail the new judges for reasons that they are not about. One case now expects a second judge to fail as well.
- **`TestAListingThatMetASwapIsNotTaken`** lists `/here` for `here`, since a folder and a store are now listed differently. Stores have a test of their own.
- **`TestAttachedFilesAreReadAsStrictlyAsLoadedOnes`** and **`TestFilesOfATableWithALogAreRefused`** gained Spark's streaming folders. What they expect of the other formats is the same.
- **`BenchmarkText`** passes one more field, and checks nothing.
- **The reproduction of M295** was deleted. `repeats.txtar` had its case only with dates, whereas it dropped a partition that is none.
- **`make reproduce`** gained the ranges of [B13](third-fit.md), and lost nothing.

## Verdict of someone who changed none of them

Only M295's test was weaker, since braid treats dates apart there. The reader put its case back, as `of_undated`. The rest let nothing pass that failed before.

A second reader checked `of_undated` against the reproduction at `995a5ec5`: it has the same steps, and demands exact exit codes, so it is at least as strict.

## The search for the nodes' logs in `check/bugs/trial.py`

G4's reproduction broke once in CI, before its verdict, because a node deleted a temporary folder while a recursive glob was looking for the logs. `logs` now walks the same folders for the same names, and passes over a folder that has gone.
No check changed. A later reader found it as strict: the pattern is matched from the right, so it finds the logs that the glob found.
