package tabledb

// This file widens the bounds in a load's record, which every site has, so that they name nobody. The load's own
// lists keep the exact ones. Numbers and dates stay exact, since waiting, retention and changes of type are judged by them.

import (
	"slices"
	"strings"
	"unicode/utf8"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
)

const leastUUID, greatestUUID = "00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff"

// publicStats gives a load's statistics with only the start of each text and UUID. They still bound every row.
func publicStats(columns []piece.Column, summary splitlist.Summary) []piece.Stats {
	types, inNames := map[string]string{}, map[string]bool{}
	for _, c := range columns {
		types[c.Name] = c.Type
	}
	for _, values := range summary.Values {
		for _, v := range values {
			inNames[v.Min] = true
		}
	}
	stats := slices.Clone(summary.Stats)
	for i := range stats {
		s := &stats[i]
		least, _ := piece.Revealed(s.Min)
		greatest, cut := piece.Revealed(s.Max)
		switch types[s.Column] {
		case "UUID":
			if cut {
				s.Min, s.Max = least+leastUUID[len(least):], greatest+greatestUUID[len(greatest):]
			}
		case "VARCHAR":
			if !inNames[s.Min] && !spellsADate(s.Column, s.Min) {
				s.Min = least
			}
			if cut && !inNames[s.Max] && !spellsADate(s.Column, s.Max) {
				above := greatest + string(utf8.MaxRune)
				s.Max, s.Inexact = above, s.Inexact || above < s.Max
			}
		}
	}
	return stats
}

// spellsADate reports whether a partition's name could have the text as its date, or as its month.
func spellsADate(column, text string) bool {
	if strings.Contains(text, "=") {
		return false
	}
	term := column + "=" + strings.ReplaceAll(text, "/", "%2F")
	_, alone := period.Parse(term)
	inYear, _ := period.Parse("year=2000/" + term)
	return alone || len(inYear.Columns()) > 1
}
