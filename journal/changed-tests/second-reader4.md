# Tests that were changed after a second reading of the scheduler

- **The context of the ledger's test fixture** lasts 15 minutes and not 2. It spans a whole test, set-up included, and only ends one that hangs: no test expects it to expire, and the ledger never reads its deadline.
  `TestOneWriteReplacesRevertsOrDropsAnyNumberOfLoads` needs 35 s of a core under the race detector, mostly to encode, compress and compare records of 1,500 columns. Beside four busy loops on one core it failed
  with that context's "deadline exceeded", and with the longer one it passes there. Its loads, their sizes and its checks are unchanged, and so are the ledger's own limits on each try.
- **The reproduction of [B13](../bugs/B13.md)** excuses fewer failures than it did, and none that it did not ([why](second-sched.md)).

## The verdict of an independent reader

- **The longer context was too wide, and has been narrowed.** The fixture also serves the tests that lose answers and commits, and their limit must not be raised. All have their 2 minutes again, but for the one test that is named above.
  For that one the change stands, though its limit is looser: it injects no fault, checks no time, and has the same loads and checks. Under the race detector on shared cores it took 47 s, and no other took over 16 s.
- **The reproduction of B13 stands,** by reading. Its seeds and margins are the same, and the only change is a further condition on the excuse, so it passes nothing that it failed before.
