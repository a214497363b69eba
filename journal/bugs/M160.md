# M160: A user can fill a node's memory with HTTP connections

Kind: security
Status: fixed

## How it showed, and its cause

security.md says that no user can fill a node's memory with connections. Only those of Postgres were counted. Once an HTTP connection had shown any token, nothing bounded it, and [G8](G8.md)'s flood took about 17 kB for each request whose answer was not taken.

## The fix

A user's HTTP connections to a node have a budget of 512 MiB (`mesh/accounts.go`). It counts 128 kB for each connection and each open request, up to 512 kB of a request's body, and an answer's bytes while they wait. Beyond it that user's heaviest connection is closed, and the client tries again.
Those are estimates. What a handler builds before it writes, such as a listing, is not counted.

## What it cost

One user can have some 4,000 requests open at a node, or 2,000 if each has a connection of its own, or 800 uploads. Each request and each write takes a lock that all of a node's users share.

## The test

`TestAUserWhoTakesNoAnswersIsCutOffAndOthersAreNot` in `mesh`, which failed without the budget.

## Attempts to break it

An independent reader put ordinary load on one node, as one user. One client watched a job 1,500 times at once for 55 s, and 1,000 clients did so once each; the node closed no connection.
A load of 288 MB, four downloads of it at once, three readers of the dashboard, and a load and a download at 250 kB/s all ran side by side to their ends.

By reading, the answers to pings were not counted. The server queues up to 10,000 for a caller who reads nothing, which is several times what a connection counted for. Each frame that may need a reply now counts until one is written.
`TestPingsCountUntilTheyAreAnswered` failed without that. The kernel's socket buffers are bounded by the kernel.
