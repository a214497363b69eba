# Tests that were changed with the fix of M319

## `TestANoticeThatWasLongOnItsWayDoesNotMakeGoodALaterCommand` and `TestBugM319`

Both were tests of `internal/ledger`. They played a paused node by giving the ledger a later beginning in a command's later notices, as such a node worked it out. Since [M319](../bugs/M319.md) every request carries the same time,
so the ledger is never given two, and no longer has a rule for that.

`TestASuccessThatIsReadLateDoesNotMakeGoodALaterCommand` in `internal/serve/service` replaces both. It sends the late request to a real service, and expects what they did: the later command is still owed.
Its case "its announcement is open" is the first test, "its announcement has ended" is the second, and the third is new. All three fail if the node takes the time at which it reads the request.

## `TestASuccessThatWaitsForASlowNodeDoesNotMakeGoodALaterTry` and `TestALoadOfVeryManyFilesCanBeAnnounced`

They now put the command's time into the request, where they passed it to the client. They expect what they did.

## `TestADateThatLooksAheadDoesNotHideASkippedNight`

Its case "an old cohort is not owed for that" expected no wait, but its table had no cohorts. It was a forecast that lacked a night, so the case expected the short answer of [M393](../bugs/M393.md). It now expects the wait, as "that was weeks ago".
What it meant to guard is in `TestASoundTableWithTwoDatesWaitsByNeither`, as "c has no old cohort, and a is a day ahead", on a table of real cohorts.

## `TestAJobWaitsForADeclaredSiteWhoseFirstLoadFailedInTheDark`

Its set-up was wrong, with or without these fixes. It paused two sites and at once loaded at the third, and then expected the ledger to know nothing of that load. Sometimes the ledger did have the load's announcement,
by reading because the write lay in a paused voter's socket until that woke. The job then rightly waited, but for an open load, and the test waited in vain for other words.
That happened in 1 of 6 runs before the fix of M319, and in 3 of 7 that ran to a verdict after it.

The two sites are now killed and restarted, so no write can wait for them. Every expectation is as it was, and 10 of 10 runs passed. The two other tests that use `failInTheDark` still pause.

## Verdict of someone who changed none of them

All are as strict. The ledger can no longer be given what the two old tests gave it. With the service changed to take the time at which it reads a request, all three cases of their replacement failed, and without that change they passed.
The case of the old cohort expected a short answer, and a table of real cohorts now guards what it meant to.

To kill where the test paused is another fault, but the old test demanded that a write be lost which a paused voter may rightly keep. The new one makes sure of the state that it is about, and expects the same. That was judged by reading.
