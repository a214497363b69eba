# Tests that changed with M220 to M224

- `TestAMemberWhoseLogHasLostItsEndDoesNotVote` and `TestADatabaseThatMisstatesItsPlaceInTheLogCostsTheSeat` now wait until the member has written its note before they kill it. The note is written a tenth of a second after
  the database, and both checks go by it ([M220](../bugs/M220.md)), so a busy machine could have failed them. They do the same damage and demand the same outcome.

## The verdict of an independent reader

It stands. Each test still fails when its check is taken out, which was run. The wait does leave out damage that reaches back less than a tenth of a second before the kill. The first version of the check caught that
by comparing the log with the database, but it is also what a sound member looks like after a crash, so no test can demand both. [M172](../bugs/M172.md) states that limit.
