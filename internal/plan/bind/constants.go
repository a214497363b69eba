package bind

const (
	// maxSteps bounds the queries and tables that are bound. A short text can ask for very
	// many, as each reader of a WITH entry binds it anew. Every TPC query needs fewer.
	maxSteps = 3000
	// maxItemLength, in bytes of SQL, stops select items that each read the one before twice.
	maxItemLength = 1 << 20
	// maxSetKeys is as many keys as the BIGINT of GROUPING() has bits for, with one to spare.
	maxSetKeys = 62
	// maxQuantiles of one list are found apart. Each adds a bracket of values to send; six, by judgement, allow the usual percentiles.
	maxQuantiles = 6
	// inlineRows is the guess at the rows of a VALUES list or a table function, which have no statistics.
	inlineRows = 100
	// manyRows are more than one reducer should take for the sake of an aggregate OVER (). At
	// five bytes each they are the half megabyte that package split finishes at one reducer.
	manyRows = 100_000
)
