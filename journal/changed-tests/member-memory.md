# A member's memory is watched

`TestBugM734` has moved into `internal/ledger/voter` as `TestAMemberWhosePagesLeadInACircleIsStoppedAndGivesUpItsSeat` ([M734](../bugs/M734.md)).
Its damage and its limit of 1 GiB are unchanged. It also demands that the member asks to be replaced.

## An independent reader's verdict

A model that did not write the change compared this list with the differences. The test is stricter than it was, and nothing else changed.
