# One budget for a user's requests and answers

## The problem

Testers took a node whose `memory` was 1 GiB past 2 GiB in four ways: [S2](bugs/S2.md), [S3](bugs/S3.md), [S4](bugs/S4.md) and [W5](bugs/W5.md).
HTTP and Postgres each had an account of their own. Each counted bytes after they existed, and only those that its author had thought of. Flight SQL and the dashboard had none for their answers.

## The rule

Work reserves its bytes from its user's budget before it reads or makes them (`internal/serve/budget`). `Gate.Admit` applies that to every route of HTTP, and Postgres's sessions take holds from the same budget.

- **A request** is received whole before it asks for room, and all but its first 512 KiB goes to disk. So its size is known, and a stalled client holds no place in a queue.
- **An answer** has no known size. Its route reserves a fixed amount, or what its latest answers took if that is more. The hold is corrected as the handler reads the ledger and writes.
- **Rows** have a known size, since the kernel spools them. Blocks for Postgres are now cut to 256 KiB, where 2,000 rows of 15 kB were one block of 30 MB.
- **The list of jobs** is searched once, and then read again and sent in pages of 2 MiB, all at one revision.

## Options

Only the last was built. The others failed on paper, against a night with a hundred loaders and 200 jobs under one token.

| Option | Why not |
|---|---|
| Count more, and go on closing the heaviest connection | Large loads that begin together would cut each other off for ever |
| One queue for each user | It deadlocks. A Postgres query holds room while it calls the API, and 200 watchers hold room until a loader has had its turn |
| Wait for room, and then read the request | HTTP/2 shares one window among a connection's calls, so the unread bytes of one that waits stop one that has room |
| Queues by size | A download of 2,400 parts and a lease's renewal are both small calls, and the renewal would wait behind it |
| **A queue and a small share for each kind of work** | The shares add to the limit, so a user who fills every kind at once holds more than 512 MiB |

One call of a kind always runs, whatever its size. So the largest load's request works as before, but alone.

A call of the API ends by itself and is safe to repeat. So others wait for it, and it is cut off if its client takes nothing for 10 s meanwhile.
A cursor may rightly stay open for hours. So there it is the newcomer that is refused, once none of that user's clients has taken rows for 10 s.
At first the API's calls counted towards that refusal too, which refused sound queries ([M3004](bugs/M3004.md)). Now cursors hold back calls, and calls do not hold back cursors.

The connections' account in `mesh/accounts.go` stays. It bounds what the HTTP server holds before any handler runs, which cannot wait, and so also the number of waiters.

## What else the search found

- gRPC's handler read a request's body without any limit, so a Flight SQL client could go on sending behind its ticket. It is now given only the first message.
- A request that stated too large a size was refused only when all of it had come. A Postgres message of over 1 MiB closed the connection with no error.
- Postgres did not count the names of prepared statements, a savepoint's name kept its whole message alive, and a message of many statements was answered in one buffer.
- A statement of 1 MiB takes some tens of megabytes while it is split into words.
- One user could open 4,096 connections, which is all of a node's descriptors under Linux's default limit.

## What it cost

A request of over 512 KiB is written to disk and read back, so it fails at a node whose disk is full, and the client tries another. A history of over 2 MiB is read twice.
One user gets 128 downloads of parts and 16 listings of each kind at a time from a node. A row of over 128 MiB is refused over Postgres and Flight SQL.

## What is left

The first answers of a route are made on its fixed estimate. If each is far larger, 16 listings can pass the budget together, until later calls have waited for them.
