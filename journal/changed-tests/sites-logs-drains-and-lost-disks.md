# Drains, removals and lost disks with a log at each site

| Test | Change | Why it is as strict |
|---|---|---|
| `TestASiteIsNotRemovedWhileItKeepsALoadersNotice` | Replaced by `TestASiteIsNotRemovedWhileItsLogHasACommandOrAFailure` | The ledger is again told nothing, and the removal is refused. It adds an open command, and the way out |
| `TestAnAnnouncementHoldsNoDrain…` | The refusal for an open command has moved to the test above | Only the site's log has that command, so package `membership` asks for it |
| `TestASitesRemovalAndItsFirstLoad…` | The removal races the load's commit, and no longer its beginning | That is now the load's first write to the ledger. Both orders are still played, and a later beginning is refused too |
| `TestAForgottenSiteHoldsNoRows…` | The site is removed first, as it always is. Its open load's commit is refused as invalid, and not as superseded | It still cannot commit |
| `TestARunningSliceHoldsNoRows` | The site gives its grant back before its removal | It also checks that the grant holds the removal |
| `TestWhatASiteOwedOutlivesItsRemovalByForce…` | Its second command has failed, where it was open. `TestASiteThatWasLoadingMayOweAnything…` has the open one | **Weaker in one case:** the ledger cannot name an open command's partitions, so jobs warn of the whole table, and only if the site had a grant |
| `TestAFailureWithoutADebt…`, an open announcement | The migration ends it, and not its loader's silence. A seal is refused for the failure | The same debts follow |
| `TestATableOfManyLoadsCanBeDropped` | The site gives its grant back before the counted drop | The budget is the same. The wait for a pause polls, and does not grow with the loads |
| `TestANodesKeyCannotLoadAsAnotherSite` | The thief rewrites its load's record to name the other site | No call takes a site from its caller any more. It also tries the other site's log |
| The three tests of `grace_test.go`, and those of `membership` that load | They load through a log | The same expectations |
| `TestAdviceForLostRows…`, `TestALoadWhoseListIsLost…`, `TestLoadingALostLoadsFilesAgain…`, L1, L2, L4, X7 | After all of a site's disks are erased, they run `braid forgo` there | **The operator has one more step,** since the site's log is gone too. `TestASiteThatHasLostItsLog…` shows that the answer would be short without it |
| C8 | It finds the load's record at version 1, and not 2 | The same bits are flipped |
| `TestAFullLedgerRefusesOnlyNewWork…` | Another site shows that the ledger has not heard of a refused first load's table | The loader's own site can now forgo that load. It also checks that the ledger hears once there is room |
| `TestOneOfTwoSitesConfirmsNoDropOfRowsAlone` | It drops one site's rows, and not the table | A whole table's drop is now refused outright while a site with a grant is down, so it would not reach the rule that the test is about |
| C5 | Its control also waits until the node that has returned has a copy of the site's log | The control is the case in which that node is back in time for its copies. The trial itself is unchanged |
| M2277, a limit | It loses the site's log too | The log now saves that one load, which would hide the limit. It still shows the same forgotten write |
