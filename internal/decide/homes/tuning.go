package homes

import "braid/internal/decide/sample"

// These are all of the package's constants. Their source is journal/slices-homes.md, unless they were chosen by hand.
const (
	// A range of the first slice should keep a usual link busy for rangeSeconds, but has at least leastRange bytes. Source: by hand.
	rangeSeconds, leastRange = 2, 128 << 10
	// keptPerNew is the bytes that a job is expected to read from slices for each byte of its last load.
	// It is what a rollup of 24 hourly loads was computed to have.
	keptPerNew = 12
	// A slice's keys get at most rangesPerSite ranges for each site. More would balance the links better, but each is
	// a group in every later slice, however small.
	rangesPerSite = 3
	// mostRanges bounds a family's record in the ledger.
	mostRanges = 64
	// mostCopyRanges keeps the homes of two days of hourly loads at seven sites, if each load has new keys. Rows of
	// the same keys that come later, or in another table, then still find them.
	mostCopyRanges = 400
	// A copy's first slice has about an hour of what jobs will read, so it is divided as if it were copiesFiner times as large.
	// More would give every later slice parts of a few kilobytes. Source: by hand.
	copiesFiner = 4
	// Keys that have no homes get their own once they have a crowdedShare-th of a slice's bytes. Source: by hand.
	crowdedShare = 3
	// All homes are chosen afresh for a slice with outgrownRows times the rows that they have, or among outgrownSites times the
	// sites. The older slices must then move in each job that reads them, so this must be rare. Source: by hand.
	outgrownRows, outgrownSites = 4, 2
	// Beyond a sample's last key there may be as many bytes as unseenMarks marks stand for. More has a chance of 1 in 3,000.
	unseenMarks = 8
	// Homes count on linkShare of a link's typical rate. They last for many nights, over which it swings, and the jobs that no
	// slice serves use it too. Source: homes-by-cores.md.
	linkShare = 0.5
	// freeProcessors is a factor on the processors' time that leaves only the links to count.
	freeProcessors = 1e-6
	// A family gets a new grid from a slice that has an offGridShare-th of its bounds elsewhere, and at least leastOffGrid. Source: by hand.
	offGridShare, leastOffGrid = 3, 4
	// A grid that has finestGrid times that slice's bounds begins again from those. Source: by hand.
	finestGrid = 4
	// mostGridBytes bounds a grid's keys, which cross every link whenever it changes.
	mostGridBytes = 32 << 10
)

// A slice keeps to its grid unless it would have under half or over two and a half times as many parts by itself.
// A job's groups are its tasks, so they stay nearer to their even size. Source: by hand.
var sliceSlack, readerSlack = sample.Slack{AtSeam: 1, Anywhere: 2.5}, sample.Slack{AtSeam: 1.4, Anywhere: 2}

// slowdowns are the ratios of the processors' least time to the links' among which solveInTurn chooses. Source: homes-by-cores.md.
var slowdowns = []float64{0.3, 0.45, 0.67, 1, 1.5, 2.25, 3.5, 6}
