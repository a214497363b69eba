# R35: A placement at 64 sites holds every job's lock for 31 s

Kind: crash or hang
Status: fixed

A review of scale found it, and [many-sites](../many-sites.md) has its cause and its fix. A large placement is solved outside the lock (`driver/solve.go`), so its length cannot end the node.
`BenchmarkManySites` in `internal/decide/place` was run again at 64 sites, once for each of its five cases, on shared cores. They took 0.28 to 0.59 s.
