# Tests that changed with the reads of a load

[The decision](../ingest-reads.md) has the reasons.

| Test | Change | Why it is as strict |
|---|---|---|
| `tabledb`: `TestTheIndexGivesTheVerdictThatAllOfAPartitionsFilesGive`, `TestASieveGivesTheVerdictThatAllOfTheMergedLoadsFilesGive` | The indexed side also runs `findDeparted`, as the product now does | The offers, the reference and the assertions are the same |
| `ledger`: `TestANewFileIsComparedWithNoBatchsListAndALoadedOneIsFound` | It also sends a notice, which must read no list either | It only gains a step |
| `bench/ingest/run.py dark` | The shippers go on for 70 s after the return. They used to stop 5 s before it | That hid a wait of a minute |
