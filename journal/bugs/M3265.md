# M3265: A load that has nothing to load makes a repeated request warn that its table has changed

Kind: false warning
Status: fixed

## Who found it

The tester of the operator's tools, on real processes at dfaaaf3e, from a lead of an earlier tester.

## How it showed

A nightly script runs twice. The second time, `braid load` says "nothing to load", and `braid submit` under the same request id warns that "table scans has changed since; a new request id runs it afresh".
`braid jobs --stale` lists nothing. A repeat without that load does not warn, which is the control. It showed in every run. The exit code is 0, and the rows are right.

## The promise

A repeat of a sound night changes nothing. The warning is untrue, and tells the user to run the job again under a new id, which is not safe for every job.

## The cause

`hasChanged` (serve/service/outdated.go) compares the table's version with the pinned one. A load's announcement and its end raise the version, even if it adds nothing.

## The fix

A command's announcement and its end are now in its site's log, and make no version of the table. `hasChanged` also passes over the versions that only publish or fold loads which the job has read.

## The test

`check/bugs/M3265_idle_load_makes_a_repeated_request_warn.py`.
