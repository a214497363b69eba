# G18: A user's small requests take a node's own CPU time and memory without limit

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

security.md says that what a Postgres client runs on the node "has limits on CPU time and memory". Three things run in the node's own process, and have none.
A reader's `SET` of 500 kB took 60 s of CPU time, since its value is built by repeated concatenation, and `statement_timeout` did not end it (`pgwire/settings.go:247` and `:271`; also `pgwire/copy.go:71`).
A reader's 32 held cursors of 8 MB kept 350 MB for each connection, and connections are not counted. A loader's `BeginLoad` of 16 MB of empty sources took 750 MB, and the limit is 256 MB.
Each takes intent. Stop parsing a setting at `maxSetting`, give held rows and connections one budget for each user, and count a request's sources before decoding them.
The first is reproduced 3 of 3 times with G18_reader_burns_the_nodes_own_cpu.py; the others were measured once.

## The fix

Parsing a setting stops at its limit, and `COPY` builds its table's name in linear time. All of a user's connections to a node share 512 MiB for themselves, their prepared statements and their cursors' rows (`pgwire/budget.go`). A loader's request is weighed before it is decoded, and refused if it would grow more than eightfold, beyond a first 64 MiB (`service/codec.go`).

## What it cost

A user may have at most 512 Postgres connections to one node. A load's request is scanned once more, and if it is written in JSON it has the limit of any other request.

## The test

`TestOneUserHoldsOnlySoMuchOfANode` in `pgwire` and `TestALoadsRequestIsWeighedBeforeItIsDecoded` in `service`, which both failed with their limits taken out. The reproduction has the time of a long `SET`.

## Attempts to break it

An independent reader sent a real node some 30 statements of up to 1 MB under a `statement_timeout` of 2 s: long settings, names, lists, comments, strings, savepoints and `COPY`s. **A number with very many digits broke it** ([M202](M202.md)). No other took over 2 s of the node's CPU time, and its memory stayed under 170 MB.
The budgets for connections and for a load's request were not attacked again.
