# Tests that changed with M220 to M224

- `TestAMemberWhoseLogHasLostItsEndDoesNotVote` and `TestADatabaseThatMisstatesItsPlaceInTheLogCostsTheSeat` now wait until the member has written its note before they kill it. The note is written a tenth of a second after
  the database, and both checks go by it ([M220](../bugs/M220.md)), so a busy machine could have failed them. They do the same damage and demand the same outcome.
