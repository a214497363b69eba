# A loader that is silent for too long

`TestALoadThatIsUpsetHalfWayCanBeRepeatedAsItsErrorSays` in `cmd/braid` failed in a full run of CI: a load that should have been refused succeeded.
The first guess was a regression, but it also failed at 0e9a68e2, and passed at three later commits. The test had two races, and the product was right in both.

- It stopped the loader while that waited for the answer to `BeginLoad`. If a ping was under way, the connection timed out as the loader woke, and it began another load. With the node paused 1.5 s longer, the old test failed four times of five.
- It let the loader go on once the command's announcement had been given up, which can be a look earlier than its load. Each of the three unforced failures had logged only one of the two.

The test now stops the loader at a lease on its file, after that call, and waits until both records are given up. Every assertion is as it was.

## The check

A second reader (a model) found it as strict. It only read the change, and ran nothing.
The loader must still fail with the same remedy, and the job must have each row once after the repeat. The limits are the same, and each new wait fails the test if its sign never comes.
The test no longer plays a loader that wakes inside `BeginLoad`, which has two right outcomes.

`TestAJobWaitsForALoadThatIsStillReadingItsFiles` now shares the code that takes the lease, which tries again while the file is open elsewhere. That is setup, and its assertions are unchanged.
