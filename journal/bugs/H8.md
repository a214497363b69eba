# H8: In a cluster of two sites, a finished output is lost with the site that has the ledger's majority

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The brief's third promise: finished output "survives any single site's loss". docs/ledger.md says the same of two sites: "its outputs must outlive the site that has the majority".
One site holds that majority, so the write that publishes is committed there alone, and success is reported before the other site's member has it. If the first site is then lost,
the parts are at the second site but no manifest names them. There the job is "still running" for ever. Every job that ends within about a round trip of the failure is lost in this way, and more if the other member lags.
Cause: `Ledger.Publish` (ledger/job_write.go:181) trusts etcd's commit, and `perSite` (ledger/voter/roll.go:94) gives one site most votes.
Fix: while one site has the majority, show a job as finished only once a member at another site has applied that revision. Loads and SQL tables need the same.
Evidence: reproduced with H8_two_sites_lose_one.py, which only cuts the link and wipes the site (3 of 199 outputs in the first run).

## The fix

While one site has most of the votes, the write that finishes a job or a statement marks its record as unsettled. Users see such a job as running, and a plain `get`
waits. Once a member at another site has applied the write, the mark is taken off, by whoever waits for the job or else by a site's lead (`ledger/second_site.go`).
The mark is in the record so that a site which has restarted, and whose partner is gone, still knows what it may report. `load`, `attach`, `seal`, `revert`,
`declare` and `retain` wait for the second site before they answer (`service/second_site.go`). So do all other changes that a user makes, since [M170](M170.md).

## What it cost

In a cluster of two sites, a round trip and one more write for each job, and a round trip for each of those commands. While the site with few votes is dark,
statements and those commands are no longer confirmed; jobs waited for it already. A new field in the job's record, a new key prefix and a new call between members.
Nothing with three sites or more.

## The test

`TestAJobIsReportedFinishedOnlyOnceASecondSiteHasItsRecord`, `TestAWriteWaitsForTheSiteThatHasFewVotes` and `TestOneOfTwoSitesConfirmsNothingAlone`. Each failed without the fix.

## Attempts to break it

An independent reader found that a drop of a table's rows was confirmed by one site alone, so that the rows would be back in every answer after that site's loss. `drop --table` and `detach` now wait as `load`
does, and so are not confirmed while the other site is dark. `TestOneOfTwoSitesConfirmsNoDropOfRowsAlone` failed without that. Cancellations and changes of users and policies had the same fault, which is [M170](M170.md).

On a real cluster of two sites they also sealed eight partitions at once, tried to drain the second site's only node (which is refused), dropped rows across a cut of 20 s (which was confirmed when it ended),
and drained the site with the votes. Nothing hung for want of a second site. For a site that is being drained, see [M230](M230.md).
