# A large notice on a slow machine

`TestALoadOfVeryManyFilesCanBeAnnounced` failed in CI, under the race detector on a crowded machine. Recording its 500,000 files took over 3 s,
so the site kept the notice in its outbox, as it is designed to. The test's outboxes deliver nothing until they are run, and it read the ledger at once.

It now runs them and calls `outbox.Flush`, as every job does before it relies on a site. Its workload and its assertion are the same.
