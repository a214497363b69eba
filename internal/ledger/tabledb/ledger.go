package tabledb

const (
	// A table's mirror takes about 4 KB for each load. Most tables have few, and a node that
	// lists the tables needs them all.
	CachedTables = 4096
	cachedSums   = 4096
	cachedProofs = 1 << 16
)
