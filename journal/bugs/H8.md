# H8: In a cluster of two sites, a finished output is lost with the site that has the ledger's majority

Kind: lost data
Status: open

## How it showed, and its cause

As reported at 99beb76.

The brief's third promise: finished output "survives any single site's loss". docs/ledger.md says the same of two sites: "its outputs must outlive the site that has the majority".
One site holds that majority, so the write that publishes is committed there alone, and success is reported before the other site's member has it. If the first site is then lost,
the parts are at the second site but no manifest names them. There the job is "still running" for ever. Every job that ends within about a round trip of the failure is lost in this way, and more if the other member lags.
Cause: `Ledger.Publish` (ledger/job_write.go:181) trusts etcd's commit, and `perSite` (ledger/voter/roll.go:94) gives one site most votes.
Fix: while one site has the majority, show a job as finished only once a member at another site has applied that revision. Loads and SQL tables need the same.
Evidence: reproduced with H8_two_sites_lose_one.py, which only cuts the link and wipes the site (3 of 199 outputs in the first run).
