# G8: A stranger takes a gigabyte of a node's memory with a megabyte of traffic

Kind: security
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

security.md says that a stranger "changes nothing", and admits only that one can "spend a node's time on handshakes".
The join handler needs no token, and waits for a request's body for ever. On each HTTP/2 connection a stranger can begin 250 such requests, whose repeated
headers cost a byte each to send and 60 kB a request to keep. Fifty connections and 1.1 MB of traffic grew a node by 927 MiB, all still held after 70 s of silence.
Nothing bounds the connections, so anyone who reaches the port can run any node out of memory, the ledger's voters included.
The cause is `mesh/http.go:47`, which has no limit on the time to read a body or write an answer, and `membership/join.go:82`, whose rate limit comes after the body.
Give every request that has not shown a token a deadline for reading and writing, bound how many are under way, and lower `MaxHeaderBytes`.
Reproduced 3 of 3 times with G8_silent_stranger_fills_a_nodes_memory.py.

## The fix

A connection is a stranger's until it has shown a node's certificate or a user's token (`mesh/strangers.go`). It may stay for 45 s. A node keeps 4,096 handshakes, and 512 strangers' connections of HTTP or Postgres with 1,024 requests. Beyond that it closes the oldest, or the one with the most requests. A public request's headers may have 8 kB, and a connection 100 streams.

## What it cost

If over 512 nodes join through one node at the same moment, some must try again. A client with over 100 calls under way opens another connection.

## The test

`TestStrangersRequestsAreBoundedAndAUsersAreNot` and `TestTheOldestOfTooManyStrangersIsCutOff` in `mesh`, which both failed with the limits taken out.

## Attempts to break it

An independent reader found that one address could push out a user who was logging in, with 512 connections of one byte each. The oldest of the address that has the most is now closed; `TestOneStrangerCannotCrowdOutAUserWhoIsLoggingIn` failed without that.
By reading: nodes that start show certificates, so they count only against the 4,096 handshakes. A node already held at most some 300 joins, and told the rest to try again.

A second reader found that requests were counted only while they were in a handler. A stranger who grants no window for the answers makes the server hold each after its handler has returned, and some, such as those with oversized headers, never reach one.
So the limit was really 100 requests on each of 512 connections. Nor were bodies counted, or the messages of a handshake. Each connection is now weighed where it is read: by its bytes, and 32 kB for each request that it begins (`http2Conn`).
Over 64 MiB in all, or 16 MiB for handshakes, the heaviest is closed. Such a flood grew a real node by 854 MiB before, and by 96 MiB after. `TestStrangersWhoTakeNoAnswersAreCutOff` failed without that.

A third reader had 1,000 clients of one user connect at the same moment. All were served, and the node closed none of their connections.
