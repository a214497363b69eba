# Second readings, and a test that raced a move

The reader is a model that wrote none of the changes that it reads.

## Changed by this reader

`TestAStateTableMovesToTheHomesOfItsKeysCopy` failed in 2 of 19 runs on crowded cores. In both, the parts that its join read were those from before the move, and in the 17 others those from after it.
It waited for `braid explain` to say that the table is read as a copy, which that says before a move too. It now also waits for the move's job to finish, and so fails if there is none. Its assertions and its limit on bytes are the same.

`TestALoadOfVeryManyFilesCanBeAnnounced` is unchanged. Its call had 15 s whatever it held, and now has 10 ms more for each file, as the beginning and the commit of a load do.

The recorded check's judge failed seed 84004 for two jobs without an id. A folder lists so each statement whose submission had no answer, and exits with 5. The judge knew that of the other folders, but not of the shippers' chain.
It now passes over those entries only if the chain exited with 5. A doctored history with a refusal still fails, and the chain must still end.

It failed seed 84005 for five jobs that nobody had submitted, and that had no output. Each was the record of one `braid environment add`, which no earlier run had come far enough to list.
Such jobs are now counted: there must be no fewer than the confirmed commands, and no more than the tried ones. The kept record passes that.

## Second readings of the others' changes

| Page | Verdict |
|---|---|
| [cold-15.md](cold-15.md) | The test of placement by room is stricter: the old one stays as it was, and the new one shows that it fails without its rule. `TestChaosWithOutlines` checks the same seeds and more. **Its demand on coverage is weaker,** since a branch may now be ten times as rare and pass |
| [ingest-15.md](ingest-15.md) | As strict, by the diff. Neither test sets `Offer.shared`, so its author added one that does |
| [answers-15.md](answers-15.md) | The Go tests and the two reproductions are as the page says, by the diff. The adapter's tests of backups went with the backups, and their successors demand the old rows after a failed hook and after a kill. As before, a kill is only imitated. `secondDayOfASnapshot` follows a narrower promise, since a new table's second snapshot now needs a flag. M2942's 60 s only bound a wait for a deletion |
| The tests of the finds on 250 machines, not listed | The three are new, and each fails without its rule, by reading. That of the search for slices checks only the time's formula, and no job meets a slow voter |
| The fixture of the tests of slices, not listed | It only gains a read, by which site b's voter catches up |
| `TestAWideningByValuesSeesEverySitesUnpublishedLoads` | It still demands the refusal, whose words now have a rounded bound |

Other models read this page's three changes by their diffs, and found them as strict. The count of environments assumes a run that is shorter than the policy's `history`.
