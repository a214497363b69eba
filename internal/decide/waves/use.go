package waves

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// This file learns by which columns jobs shuffle a table, and chooses the keys of its copies (journal/copies-making.md).

const (
	// fading is the time in which what a job did loses all but 1/e of its weight.
	fading = 7 * day
	// A key is chosen if jobs shuffle by it so many bytes for each byte that is loaded, and is given up below the lesser share.
	// Jobs combine their rows better at the homes, so the same jobs count for less once they read a copy.
	chosenShare, keptShare = 0.25, 0.06
	// leastValues let a key's ranges be spread evenly over the sites.
	leastValues = 256
	// mostChosen keys cover nearly all that more would.
	mostChosen = 2
	// Faded runs count as one from onceRuns, and as a habit from twiceRuns.
	onceRuns, twiceRuns = 0.5, 1.5
	// shortDays is the longest window that is copied for a job which has run only once.
	shortDays = 8
	// AllDays is the window of a job that reads rows without a date.
	AllDays = 1 << 20
	// mostShuffles and mostJoins bound a table's record.
	mostShuffles, mostJoins = 24, 16
)

// A Use is what jobs have done with one table of late. Its names are in lower case, and its amounts fade.
type Use struct {
	Table string `cbor:"1,keyasint"`
	// Faded is the time, in Unix seconds, as of which the amounts are.
	Faded int64 `cbor:"2,keyasint"`
	// Loaded is the bytes that came up to the table's Version, and Daily those of its last day then.
	Loaded  float32 `cbor:"3,keyasint"`
	Version int64   `cbor:"4,keyasint"`
	Daily   int64   `cbor:"5,keyasint"`
	// Clock is as in a History.
	Clock    string    `cbor:"6,keyasint,omitempty"`
	Shuffles []Shuffle `cbor:"7,keyasint,omitempty"`
	Joins    []Join    `cbor:"8,keyasint,omitempty"`
	Derived  []Derived `cbor:"9,keyasint,omitempty"`
}

// A Shuffle sums up the sides that had the same key and window. A copy by any one of its Columns would serve them.
type Shuffle struct {
	Columns []string `cbor:"1,keyasint"`
	// Days counts the dates that they read, back from the newest.
	Days int `cbor:"2,keyasint"`
	// Bytes leaves out those that were shuffled while the links did not bind.
	Bytes float32 `cbor:"3,keyasint,omitempty"`
	Runs  float32 `cbor:"4,keyasint"`
	// Named says that one of the jobs had a name, as scheduled ones do.
	Named bool `cbor:"5,keyasint,omitempty"`
}

// A Join says that one of the table's columns was compared with another table's.
type Join struct {
	Column string  `cbor:"1,keyasint"`
	With   Key     `cbor:"2,keyasint"`
	Runs   float32 `cbor:"3,keyasint"`
}

// A Key is a column of a table.
type Key struct {
	Table  string `cbor:"1,keyasint"`
	Column string `cbor:"2,keyasint"`
}

// DaysRead gives the Days of a side that reads some of a table's units.
// A window that has all of several dates is likely longer than the table is old, and will have one more next time.
func DaysRead(read, table []Unit, now time.Time) (days int) {
	end := endOfNewest(table, now)
	for _, u := range read {
		if !u.isDated() {
			return AllDays
		}
		days = max(days, 1, int((end-u.To)/day)+1)
	}
	if days > 1 && len(read) == len(table) {
		days++
	}
	return days
}

// At returns the use as it has faded by a time, without what no longer counts.
func (u Use) At(now time.Time) Use {
	left := float32(math.Exp(-float64(max(0, now.Unix()-u.Faded)) / fading))
	u.Faded, u.Loaded, u.Shuffles, u.Joins = max(u.Faded, now.Unix()), u.Loaded*left, slices.Clone(u.Shuffles), slices.Clone(u.Joins)
	for i := range u.Shuffles {
		u.Shuffles[i].Bytes, u.Shuffles[i].Runs = u.Shuffles[i].Bytes*left, u.Shuffles[i].Runs*left
	}
	for i := range u.Joins {
		u.Joins[i].Runs *= left
	}
	u.Shuffles = slices.DeleteFunc(u.Shuffles, func(s Shuffle) bool { return s.Runs < onceRuns/4 })
	u.Joins = slices.DeleteFunc(u.Joins, func(j Join) bool { return j.Runs < onceRuns/4 })
	u.Derived = fadeDerived(u.Derived, left)
	return u
}

// Plus adds the shuffles and joins of another, which must be as of about the same time.
func (u Use) Plus(more Use) Use {
	u.Table, u.Clock, u.Shuffles, u.Joins = more.Table, cmp.Or(more.Clock, u.Clock), slices.Clone(u.Shuffles), slices.Clone(u.Joins)
	for _, s := range more.Shuffles {
		if i := slices.IndexFunc(u.Shuffles, func(t Shuffle) bool { return s.Days == t.Days && slices.Equal(s.Columns, t.Columns) }); i >= 0 {
			t := &u.Shuffles[i]
			t.Bytes, t.Runs, t.Named = t.Bytes+s.Bytes, t.Runs+s.Runs, t.Named || s.Named
		} else {
			u.Shuffles = append(u.Shuffles, s)
		}
	}
	for _, j := range more.Joins {
		if i := slices.IndexFunc(u.Joins, func(k Join) bool { return j.Column == k.Column && j.With == k.With }); i >= 0 {
			u.Joins[i].Runs += j.Runs
		} else {
			u.Joins = append(u.Joins, j)
		}
	}
	slices.SortStableFunc(u.Shuffles, func(a, b Shuffle) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(b.Runs, a.Runs)) })
	slices.SortStableFunc(u.Joins, func(a, b Join) int { return cmp.Compare(b.Runs, a.Runs) })
	u.Shuffles, u.Joins = u.Shuffles[:min(len(u.Shuffles), mostShuffles)], u.Joins[:min(len(u.Joins), mostJoins)]
	u.Derived = sumDerived(u.Derived, more.Derived)
	return u
}

// Through returns the use with the loads up to a version of the table, which has these units. The first time, it counts one day's.
func (u Use) Through(version int64, units []Unit, now time.Time) Use {
	if u.Daily = dailyBytes(units, now); u.Version == 0 {
		u.Loaded = float32(u.Daily)
	} else {
		u.Loaded += float32(u.loadedSince(units))
	}
	u.Version = max(u.Version, version)
	return u
}

func (u Use) loadedSince(units []Unit) (bytes int64) {
	for _, unit := range units {
		if unit.Since > u.Version {
			bytes += unit.Bytes
		}
	}
	return bytes
}

// loadedToday is the bytes that arrived in the day before the time as of which the amounts are.
func (u Use) loadedToday(units []Unit) (bytes int64) {
	for _, unit := range units {
		if unit.Arrived.Unix() > u.Faded-day {
			bytes += unit.Bytes
		}
	}
	return bytes
}

// A Choice is a key that is worth a copy. Share is the bytes that jobs shuffle by it for each byte that is loaded.
type Choice struct {
	Column string
	Share  float64
}

// Choose picks keys, the best first. Each counts only the shuffles that those before it do not serve.
// Copied has the keys that the table is copied by now, which are not given up lightly. Values counts those of a column, or gives 0
// if it cannot be a key. Of columns that serve about the same shuffles, the one with more values is spread more evenly.
func (u Use) Choose(units []Unit, copied []string, values func(column string) int64) (chosen []Choice) {
	loaded := float64(u.Loaded) + float64(max(0, u.loadedSince(units)-u.Daily)) // tonight's jobs will read today's loads
	// However much has come today, it is no reason to give a copy up before tonight's jobs have had their chance to read it.
	beforeToday := min(loaded, float64(u.Loaded)+float64(u.loadedSince(units)-u.loadedToday(units)))
	left := slices.Clone(u.Shuffles)
	for len(chosen) < mostChosen {
		var best Choice
		var bestScore float64
		for _, s := range left {
			for _, column := range s.Columns {
				sum, least, runs, of := sumBy(left, column), chosenShare, float32(twiceRuns), loaded
				if slices.Contains(copied, column) {
					least, runs, of = keptShare, onceRuns, beforeToday
				} else if sum.Named {
					runs = onceRuns
				}
				share := float64(sum.Bytes) / max(of, 1)
				if share < least || sum.Runs < runs || sum.Bytes < 2*LeastBytes {
					continue
				}
				if count := values(column); count >= leastValues && share/least*math.Log(float64(count)) > bestScore {
					best, bestScore = Choice{column, share}, share/least*math.Log(float64(count))
				}
			}
		}
		if best.Column == "" {
			break
		}
		chosen, left = append(chosen, best), slices.DeleteFunc(left, func(s Shuffle) bool { return slices.Contains(s.Columns, best.Column) })
	}
	return chosen
}

func sumBy(shuffles []Shuffle, column string) (sum Shuffle) {
	for _, s := range shuffles {
		if slices.Contains(s.Columns, column) {
			sum.Bytes, sum.Runs, sum.Named = sum.Bytes+s.Bytes, sum.Runs+s.Runs, sum.Named || s.Named
		}
	}
	return sum
}

// Days is how many dates a copy by a column should hold, or 0 if no job has shown that. One long query does not have a year copied.
func (u Use) Days(column string) int {
	var runs float32
	for _, s := range slices.SortedFunc(slices.Values(u.Shuffles), func(a, b Shuffle) int { return cmp.Compare(b.Days, a.Days) }) {
		if !slices.Contains(s.Columns, column) {
			continue
		}
		if runs += s.Runs; runs >= twiceRuns || runs >= onceRuns && s.Days <= shortDays {
			return s.Days
		}
	}
	return 0
}

// SuitsCopy reports whether a copy serves a side at least as well as slices of its own. It does not if the side reads many dates
// and sends a small share of them. The side would then map all those rows each night, where its slices would hold their sums.
func SuitsCopy(days int, scanned, shuffled int64) bool {
	const fewDays, smallShare = 2, 16
	return days <= fewDays || shuffled*smallShare >= scanned
}
