# M2990: Seven groups of tests had been loosened

Kind: other promise
Status: fixed

## Who found it

The reviewer of 571efa79, who listed them as L30 to L36. A developer then went through each.

## What became of them

| What was loosened | Now |
|---|---|
| Nothing forbade wrong rows in four cases of M680 | The rule that told those cases apart is gone. `TestAJobDropsAProvisionalPinWholeForADelayedNotice` [replaces the test](../changed-tests/provisional-pins.md) |
| Two steps no longer guarded the rule for names, and the recorded check no longer showed that equal bytes release jobs | A name alone now pays for nothing, and equal bytes must have the same path ([why](../debts.md)). This entry's script shows both on real processes. The recorded check cannot, since under faults it does not know whether braid has read the bytes |
| A site of two nodes with one full disk may refuse loads | Kept. To accept the load would confirm rows on one disk, against promise 23. The allowance holds only while the check fills that disk ([checked](../changed-tests/second-check.md)) |
| B13's test excuses two seeds | Kept for those two, whose one reducer's rows exceed every disk ([checked](../changed-tests/second-sched.md)). [M410](M410.md) has the further seeds |
| A late drain by a real client | `TestALateCopyOfADrainDoesNotBeginItAgain` is back, as it was |
| A member that is added after a hung disk | The script of [H14](H14.md) does that, and CI now plays it |
| Damage just before a kill, and a growing log among new files | These are the bugs [M2307](M2307.md) and [M2365](M2365.md), each with its own tests |
| One ledger test has 15 minutes, and M318's 5 s are CPU time | Kept ([checked](../changed-tests/second-reader4.md), and [here](../changed-tests/third-fsql.md)). Neither test injects a fault, and both are bound by the CPU, so a limit by the wall clock would measure the machine's other work |
| The fuzzer's excuse for `alias()` | It now takes one unnamed column with both `alias()` and a table, as docs/sql.md says |
| Placement's limit of 1.2 | Eight meshes of ten must be within 1.03, and nine within 1.1. The first limit was never committed, and the last mesh's 1.13 is a matter of speed |
| The simulator reaches some rare paths less often | Not restored. They were still reached 45 and 15 times when last counted |

## What it cost

A few seconds of CI.

## The check

A second reader, a model, compared the table with the tests and the entries that it links, and ran none of them. Its claims hold: the drain's test is back, the replacement for M680 exists, `make reproduce` plays H14,
and the excuse for `alias()` and the placement's limits are as stated. The script shows that a name pays for nothing and that the same bytes at the same path do. It does not try equal bytes at another path.

"Fixed" does not mean that all is as strict as at first. **Still looser** are the allowance for a full disk, B13's two seeds, the 15 minutes, M318's CPU time, the last mesh's 1.2, the recorded check on equal bytes,
and the simulator's rare paths, which were once reached 122 and 45 times.
