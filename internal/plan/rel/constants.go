package rel

import "strings"

// These are all the figures from which sizes are guessed. None can change an answer. They were
// set by judgement and not fitted to data. The check on them is the bytes that the TPC queries
// send (journal/sending-less.md), and a running job corrects them by what its stages show.

const (
	// Unknown stands for the distinct values of a column without statistics. It is more than any table has rows.
	Unknown = 1e15
	// groupingSetsGrowth is the rows of all grouping sets over those of the finest. It holds if each set halves the one before.
	groupingSetsGrowth = 2
	// keyCorrelation is how many times fewer values a key of several columns may have than independent columns would.
	keyCorrelation = 10
	// rarestValue is how many times fewer rows the value in an equality may have than its column's average value.
	rarestValue = 50
	// A column's values are taken to lie at one site each if they seem to lie at fewer than mostSitesForAValue, and beside another's
	// if leastShareAtHome of those that they share do. Both allow for the error of a sketch.
	mostSitesForAValue, leastShareAtHome = 1.35, 0.7
	// leastOfRange is the least share of its even portion of the rows that a range of values is taken to hold.
	leastOfRange = 0.2
)

// Shares of the rows that pass a condition: the guess, and the least that would be no surprise.
var (
	unforeseen             = Size{0.3, 0.005} // a condition of which nothing is known
	passesNegation         = Size{0.8, 0.05}  // <>, NOT and NOT LIKE
	passesColumnComparison = Size{0.4, 0.1}   // one column less than another
	passesNotNull          = Size{1, 0.5}
	leastUnmatched         = Size{0.3, 0.01} // an anti join, however many partners there seem to be
)

// fewValued gives the most values that some functions take in practice, by the calendar.
var fewValued = map[string]float64{"year": 30, "quarter": 4, "month": 12, "day": 31, "hour": 24, "date_part": 100, "date_trunc": 2000}

// TypeWidth guesses the bytes on a link of a value without statistics.
func TypeWidth(typ string) float64 {
	switch {
	case typ == "BOOLEAN":
		return 0.2
	case IsFloat(typ):
		return 6
	case family(typ) != "":
		return 3
	case strings.HasSuffix(typ, "]"):
		return 64
	}
	return 12 + 4*float64(strings.Count(typ, ","))
}

// leastRowWidth is the fewest bytes that a row is guessed to take. A column that counts upwards takes almost none in its splits,
// but far more once its rows are filtered or sorted by another key, and every row must be sorted too (journal/kernel-cpu.md).
const leastRowWidth = 1
