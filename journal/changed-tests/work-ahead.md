# Tests that changed when work ahead stopped holding jobs back

| Test | Change | Why it is as strict |
|---|---|---|
| `waves`: `TestAHurriedWindowWhoseKeysRecurGetsOneBlockUntilItsDatesAreAllNew` | Became `TestEachEarlierDateOfAWindowIsSlicedOnce` | The block and the wait are deleted. Its two other cases remain, and now demand 19 slices and three open loads on every night, where they did on two |
| `waves`: `TestSmallDatesShareASlice` | Runs once, and not for two lengths of a run | A run's length is no longer an input. The bounds are the same |
| `slicer`: the two tests of jobs that get slices | Run on links of 16 Mbps, and not on loopback | No slice is made where links do not bind. Every assertion is the same. They now need the right to shape links, as their neighbour did |
| `sim`: `noteSlices` | Passes over a part with no reader | It only counts what was reached, and a real slice may have empty parts |

Checked by a second reader, against the diff: each row is true. The slicer's two tests no longer cover loopback, where the expected result is now that no slice is made; `TestNoSliceIsMadeWhileLinksDoNotBind` has that for the decider only.

`TestNoCommandShowsAMarkedValueOutside` of `lab/residency` also needs a slice, so it now runs on links of 8 Mbps. No assertion changed. Nobody else has checked that.

`awaitCopied` of `run/slicer` now rests for 5 s after a job that found a slice astray. Its assertions are the same. Nobody else has checked that.
