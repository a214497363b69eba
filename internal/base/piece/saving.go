package piece

// A Saving is one of the planner's ways to send less. A job may forgo some, so
// that their worth can be measured.
type Saving string

const (
	Copies      Saving = "copies"       // of a join's small input, to every site
	Sieves      Saving = "sieves"       // a join's rows, by the other input's keys
	EarlySums   Saving = "early-sums"   // below a join
	LateColumns Saving = "late-columns" // wide ones, only for the rows that match
	FullSums    Saving = "full-sums"    // partial sums come after the joins with small tables, and after all uses of dates
	TimeFilters Saving = "time-filters" // and after a filter on the days of a TIMESTAMP
	KeyOrder    Saving = "key-order"    // the column that is copied, or follows the sites, goes first
	CopiedJoins Saving = "copied-joins" // a shuffle of rows that lie in a copy by the key, in place of a broadcast
	Bars        Saving = "bars"         // for top-k and HAVING
	Findings    Saving = "findings"     // a small input's values, in the filters of scans
	Colocation  Saving = "colocation"   // rows whose key lies at one site stay there
	AtHome      Saving = "at-home"      // an output that needs no shuffle is written where its rows lie
)

// Savings lists them all.
var Savings = []Saving{Copies, Sieves, EarlySums, LateColumns, FullSums, TimeFilters, KeyOrder, CopiedJoins, Bars, Findings, AtHome, Colocation}

// Broadcasts are the savings that send some rows to every site.
var Broadcasts = []Saving{Copies, Sieves, LateColumns, Bars}
