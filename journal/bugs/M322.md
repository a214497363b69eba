# M322: Through a node whose clock is behind, a job finishes without a late site's rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who runs the recorded check found it on real processes, while looking into [M320](M320.md). A table had hourly partitions, and one site lacked the last. Through a node whose clock was three hours behind, a job finished at once.
That node took the last hours for the future, which an open filter does not need. A job's time came from the node that took its submission and from its driver, which are often one machine.

## The fix

Jobs go by the time on which most sites' clocks agree, if the machine's own differs from that by over 30 s (`ledger/now.go`, `keep/compare.go`). Where the sites do not agree, as two may not, up to five nodes of the site have a say.
If no time has most on its side, as with two machines in all, nobody can tell which is right. `now()` is then the machine's, and a job waits as the latest clock says, if that is at most a day ahead. The doctor reports the difference.

## What it cost

A node that takes or drives jobs asks the sites' leads for the time every ten minutes, and every five seconds while its clock is in doubt. That adds a round trip to such a submission, or 2 s if a site has just gone dark and the rest are no majority.
For its first ten seconds, a node takes no job until it has heard from most sites.

## The test

`check/bugs/M322_wrong_clock_changes_answers.py` runs a real node with a wrong clock, and failed without the fix. `TestJobsGoByTheTimeOfMostClocks` in `internal/storage/keep` has seven layouts. The tester's three scripts then passed.

## Attempts to break it

An independent tester saw a job wait for the late site through a real node that was three hours behind. But that node trusts its own clock for ten minutes if a client tries it while it is the only one up, as after a power cut.
With all nodes back, a job then finished without the late site's hour (M480).
