# G8: A stranger takes a gigabyte of a node's memory with a megabyte of traffic

Kind: security
Status: open

## How it showed, and its cause

As reported at 99beb76.

security.md says that a stranger "changes nothing", and admits only that one can "spend a node's time on handshakes".
The join handler needs no token, and waits for a request's body for ever. On each HTTP/2 connection a stranger can begin 250 such requests, whose repeated
headers cost a byte each to send and 60 kB a request to keep. Fifty connections and 1.1 MB of traffic grew a node by 927 MiB, all still held after 70 s of silence.
Nothing bounds the connections, so anyone who reaches the port can run any node out of memory, the ledger's voters included.
The cause is `mesh/http.go:47`, which has no limit on the time to read a body or write an answer, and `membership/join.go:82`, whose rate limit comes after the body.
Give every request that has not shown a token a deadline for reading and writing, bound how many are under way, and lower `MaxHeaderBytes`.
Reproduced 3 of 3 times with G8_silent_stranger_fills_a_nodes_memory.py.
