package splitlist

// This file merges statistics. Jobs skip whole pages and loads by the merged bounds, so a bound
// that is too tight is a wrong answer. Bounds are text, as DuckDB prints values, and are merged
// here without DuckDB. Wherever the order of two values is in any doubt, the result is marked
// Inexact, and nothing is skipped by it.

import (
	"cmp"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/piece"
)

// A Summary sums up some splits.
type Summary struct {
	Rows  int64         `cbor:"Rows"`
	Stats []piece.Stats `cbor:"Stats"`
	// Values has, for each partition with a name, the bounds of the columns in that name.
	Values map[string][]piece.Stats `cbor:"Values"`
	// Rejected counts, by partition, the rows that are rejected lines.
	Rejected map[string]int64 `cbor:"420,keyasint,omitempty"`
}

func (s *Summary) addRejected(partition string, lines int64) {
	if lines == 0 {
		return
	} else if s.Rejected == nil {
		s.Rejected = map[string]int64{}
	}
	s.Rejected[partition] += lines
}

func rowsOf(splits []piece.Split) (rows int64) {
	for _, s := range splits {
		rows += s.Rows
	}
	return rows
}

func summarize(columns []piece.Column, splits []piece.Split) Summary {
	sum := Summary{Rows: rowsOf(splits), Stats: Merge(columns, splits), Values: map[string][]piece.Stats{}}
	byPartition := map[string][]piece.Split{}
	for _, s := range splits {
		sum.addRejected(s.Partition, s.Rejected())
		if s.Partition != "" && s.Rows > 0 {
			byPartition[s.Partition] = append(byPartition[s.Partition], s)
		}
	}
	for name, own := range byPartition {
		named := slices.DeleteFunc(slices.Clone(columns), func(c piece.Column) bool {
			return !strings.Contains("/"+strings.ToLower(name), "/"+strings.ToLower(c.Name)+"=")
		})
		sum.Values[name] = nil
		for _, s := range Merge(named, own) {
			if !s.Inexact && s.Nulls == 0 && s.Min == s.Max {
				sum.Values[name] = append(sum.Values[name], piece.Stats{Column: s.Column, Min: s.Min, Max: s.Max})
			}
		}
	}
	return sum
}

func mergeSummaries(columns []piece.Column, parts []Summary) Summary {
	sum := Summary{Values: map[string][]piece.Stats{}}
	var standIns []piece.Split
	for _, part := range parts {
		sum.Rows, standIns = sum.Rows+part.Rows, append(standIns, piece.Split{Rows: part.Rows, Stats: part.Stats})
		for name, lines := range part.Rejected {
			sum.addRejected(name, lines)
		}
		for name, values := range part.Values {
			if before, seen := sum.Values[name]; seen { // only what all its pages agree on is known
				values = slices.DeleteFunc(slices.Clone(values), func(v piece.Stats) bool {
					return !slices.ContainsFunc(before, func(b piece.Stats) bool { return b.Column == v.Column && b.Min == v.Min })
				})
			}
			sum.Values[name] = values
		}
	}
	sum.Stats = Merge(columns, standIns)
	return sum
}

// Merge sums up the statistics of some splits, or of things that stand for them. A column that none has is left out.
func Merge(columns []piece.Column, splits []piece.Split) []piece.Stats {
	merged := Sum(columns, splits).Stats
	for i, s := range merged {
		merged[i].Distinct = max(s.Distinct, int64(s.Sketch.Count()))
	}
	return merged
}

// Sum is a step towards Merge. Its result can stand for the splits at the start of a longer list, which then merges the same.
func Sum(columns []piece.Column, splits []piece.Split) (sum piece.Split) {
	tallies, byName := make([]tally, len(columns)), map[string]*tally{}
	for i, c := range columns {
		tallies[i] = tally{Stats: piece.Stats{Column: c.Name}, compare: orderOf(c.Type), isTime: piece.IsTimeType(c.Type)}
		byName[c.Name], byName[strings.ToLower(c.Name)] = &tallies[i], &tallies[i]
	}
	for _, split := range splits {
		for _, s := range split.Stats {
			t := byName[s.Column]
			if t == nil {
				t = byName[strings.ToLower(s.Column)]
			}
			if t != nil {
				t.add(s, split.Rows)
			}
		}
	}
	sum.Rows = rowsOf(splits)
	for _, t := range tallies {
		if t.found { // a split without statistics of the column most likely lacks it
			t.Inexact, t.Nulls = t.Inexact || t.rows != sum.Rows, t.Nulls+sum.Rows-t.rows
			if t.Second == t.Min && !t.Inexact {
				t.Second = "" // which says the same
			}
			sum.Stats = append(sum.Stats, t.Stats)
		}
	}
	return sum
}

// innerBounds gives Section.Inner. It leaves out a column in which a split has only NULLs, or has one value that
// not all the others have, since a filter can skip such a split for reasons that no range shows.
func innerBounds(columns []piece.Column, splits []piece.Split) (inner []piece.Stats) {
	byName := map[string][]*piece.Stats{}
	for _, split := range splits {
		for i, s := range split.Stats {
			if s.Nulls < split.Rows {
				byName[s.Column] = append(byName[s.Column], &split.Stats[i])
			}
		}
	}
	for _, c := range columns {
		all := byName[c.Name]
		if len(all) != len(splits) || len(all) == 0 {
			continue
		}
		t, single, alike := tally{Stats: piece.Stats{Column: c.Name, Min: all[0].Min, Max: all[0].Max}, compare: orderOf(c.Type)}, false, true
		for _, s := range all {
			single, alike = single || s.Min == s.Max, alike && s.Min == t.Min && s.Max == t.Max && (s.Nulls == 0) == (all[0].Nulls == 0)
			if t.less(t.Min, s.Min) {
				t.Min = s.Min
			}
			if t.less(s.Max, t.Max) {
				t.Max = s.Max
			}
		}
		if !t.Inexact && (alike || !single) {
			inner = append(inner, t.Stats)
		}
	}
	return inner
}

// A tally is one column's statistics so far.
type tally struct {
	piece.Stats
	compare          order
	rows             int64 // that they cover
	found, hasValues bool
	isTime           bool
}

func (t *tally) add(s piece.Stats, rows int64) {
	if !t.found {
		t.found, t.Sketch = true, s.Sketch
	}
	t.rows, t.Nulls, t.Bytes, t.Inexact, t.Sketch = t.rows+rows, t.Nulls+s.Nulls, t.Bytes+s.Bytes, t.Inexact || s.Inexact, t.Sketch.With(s.Sketch)
	if t.isTime && s.Nulls < rows {
		t.raiseSecond(s.SecondLatest(rows))
		if t.hasValues {
			t.raiseSecond(slices.MinFunc([]string{t.Max, s.Max}, t.roughOrder))
		}
	}
	switch {
	case s.Nulls >= rows:
		return
	case !t.hasValues:
		t.hasValues, t.Min, t.Max, t.Distinct = true, s.Min, s.Max, s.Distinct
		return
	}
	lower, higher := t.less(s.Min, t.Min), t.less(t.Max, s.Max)
	if lower && t.less(s.Max, t.Min) || higher && t.less(t.Max, s.Min) {
		t.Distinct += s.Distinct // the ranges are apart
	} else {
		t.Distinct = max(t.Distinct, s.Distinct)
	}
	if lower {
		t.Min = s.Min
	}
	if higher {
		t.Max = s.Max
	}
}

func (t *tally) raiseSecond(to string) {
	if to != "" && (t.Second == "" || t.roughOrder(t.Second, to) < 0) {
		t.Second = to
	}
}

// roughOrder serves where no split is skipped by the outcome.
func (t *tally) roughOrder(a, b string) int {
	order, _ := t.compare(a, b)
	return order
}

func (t *tally) less(a, b string) bool {
	if a == b {
		return false
	}
	order, sure := t.compare(a, b)
	t.Inexact = t.Inexact || !sure
	return order < 0
}

// An order compares two values of a type, as DuckDB prints them. If it is not sure, it guesses.
type order func(a, b string) (order int, sure bool)

var numberType = regexp.MustCompile(`^(U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\([\d,]+\))$`)

func orderOf(typ string) order {
	switch {
	case numberType.MatchString(typ):
		return compareNumbers
	case typ == "DATE", strings.HasPrefix(typ, "TIMESTAMP"):
		return func(a, b string) (int, bool) {
			return cmp.Or(cmp.Compare(yearOf(a), yearOf(b)), strings.Compare(a, b)), sortsAsText(a) && sortsAsText(b)
		}
	}
	sure := slices.Contains([]string{"VARCHAR", "BOOLEAN", "UUID", "TIME"}, typ)
	return func(a, b string) (int, bool) { return strings.Compare(a, b), sure }
}

func compareNumbers(a, b string) (order int, sure bool) {
	x, errX := strconv.ParseFloat(a, 64)
	y, errY := strconv.ParseFloat(b, 64)
	if errX != nil || errY != nil || math.IsNaN(x) || math.IsNaN(y) {
		return strings.Compare(a, b), false
	}
	if x != y { // rounding never swaps two numbers
		return cmp.Compare(x, y), true
	}
	if strings.ContainsAny(a+b, "eEpP") { // an exponent could ask for gigabytes of digits
		return 0, false
	}
	exactA, okA := new(big.Rat).SetString(a)
	exactB, okB := new(big.Rat).SetString(b)
	if !okA || !okB {
		return 0, false
	}
	return exactA.Cmp(exactB), true
}

// yearOf keeps the farthest year among merged bounds, even inexact ones, since they decide whether a column may widen.
func yearOf(instant string) float64 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(instant, "-"), "-")
	year, _ := strconv.ParseFloat(digits, 64) // which reads "infinity" too
	if strings.HasPrefix(instant, "-") || strings.Contains(instant, "BC") {
		return -year
	}
	return year
}

// sortsAsText is true of the infinities, and of dates and times in the years 1 to 9999. Time zones are always printed as UTC.
func sortsAsText(instant string) bool {
	return strings.TrimPrefix(instant, "-") == "infinity" || strings.IndexByte(instant, '-') == len("2027") && !strings.Contains(instant, "BC")
}
