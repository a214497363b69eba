# X3: A loader of an older release is not refused, and its failed loads hold no job

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it, at 571efa79. The loader of 99beb76 loaded into newer nodes. When it failed on a truncated file, a job on that day finished with 3 for over 303.

The clients' protocol had no version, and the node dropped the fields of the old announcement.

## The fix

Each call names the wire version, and a node refuses any other (`service/version.go`). A Go client that names none is refused too. `nodes`, `doctor`, `forecast` and `backup` are exempt, since an upgrade needs them.
A refused loader may still announce its files, so its load holds the jobs on its partitions. If the node cannot read the announcement, it holds all jobs on the table. [who-belongs.md](../who-belongs.md) has the options.

Nodes from before wire version 14 make no such check of newer clients.

## What it cost

Clients must be upgraded whenever the wire version changes. A Go program that calls `api.NewBraidClient` itself must add `api.WithVersion`.

## The test

The tests in `internal/serve/service/version_test.go`, and `check/bugs/X3_*.py`. That was also played with the real programs of 571efa79 and 99beb76.
