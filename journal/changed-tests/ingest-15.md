# Tests that changed with the reads of a load

[The decision](../ingest-reads.md) has the reasons.

| Test | Change | Why it is as strict |
|---|---|---|
| `tabledb`: `TestTheIndexGivesTheVerdictThatAllOfAPartitionsFilesGive`, `TestASieveGivesTheVerdictThatAllOfTheMergedLoadsFilesGive` | The indexed side also runs `findDeparted`, as the product now does | The offers, the reference and the assertions are the same |
