# A loader that is silent for too long

`TestALoadThatIsUpsetHalfWayCanBeRepeatedAsItsErrorSays` in `cmd/braid` failed in a full run of CI: a load that should have been refused succeeded.
The first guess was a regression, but it also failed at 0e9a68e2, and passed at three later commits. The test had two races, and the product was right in both.

- It stopped the loader while that waited for the answer to `BeginLoad`. If a ping was under way, the connection timed out as the loader woke, and it began another load. With the node paused 1.5 s longer, the old test failed four times of five.
- It let the loader go on once the command's announcement had been given up, which can be a look earlier than its load. Each of the three unforced failures had logged only one of the two.

The test now stops the loader at a lease on its file, after that call, and waits until both records are given up. Every assertion is as it was.

Not yet checked.
