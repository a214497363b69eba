# BLOBs are ordered in Go

`TestWideMinimumsAndMaximumsAreNamed` wanted no asking for the maximum of a BLOB, since only DuckDB could order those. Go now does, so the case wants it.
A new case with a list takes its place.
