# The tester of the fix of M3190

Nothing was run on real processes, since the tester's time ran out first. So the fix has been read, but nobody has yet tried to break it in this test. No bug was filed.

## What was read

Commit 563158bf, the script of M3190, and `TestALetterOutlivesTwoOfItsThreeNodes`.

By reading alone, a pointer holds jobs only while one of its keepers is down and fewer than two are up. So with three keepers, the fix adds no wait while all are up or only one is down.

## Leads, none of them tried

- A sound load's notice is delivered while the pointer's node is down. Then the site restarts, and two keepers stay down. The third has forgotten that it delivered, so jobs should wait until another returns or both are removed. M3190 records this cost, but here the window is the whole absence of the pointer's node, not 2 s.
- The same should happen with only one node down, if another keeper has been removed while the pointer remains.
- In a rolling upgrade, a lone keeper of the earlier release never declines a pointer, so that wait needs no restart. M3190 records this.
- `delivered` is kept by table, not by notice, and is also set when the ledger refuses a notice. So any later notice of that table through an emptied keeper, even a refused one, may end the wait for the failed load and give a wrong answer. M3190 records this for delivered notices, and also that two emptied keepers end the wait. Its script plays neither case.
