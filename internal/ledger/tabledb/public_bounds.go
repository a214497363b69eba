package tabledb

// This file widens the bounds in a load's record, which every site has, so that they name nobody. The load's own
// lists keep the exact ones. Dates stay exact, since waiting and retention are judged by them.

import (
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
)

const leastUUID, greatestUUID = "00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff"

// publicStats gives a load's statistics with only the start of each text, number and UUID. They still bound every row.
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
		switch typ := types[s.Column]; {
		case numeric(typ):
			if !inNames[s.Min] && !spellsADate(s.Column, s.Min) {
				s.Min = roundOutwards(s.Min, typ, strings.HasPrefix(s.Min, "-"))
			}
			if !inNames[s.Max] && !spellsADate(s.Column, s.Max) {
				s.Max = roundOutwards(s.Max, typ, !strings.HasPrefix(s.Max, "-"))
			}
		case typ == "UUID":
			if cut {
				s.Min, s.Max = least+leastUUID[len(least):], greatest+greatestUUID[len(greatest):]
			}
		case typ == "VARCHAR":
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

// numeral divides a number as DuckDB prints it into its sign and leading zeros, its significant digits, and its exponent.
var numeral = regexp.MustCompile(`^(-?[0.]*)([1-9][\d.]*)(e[-+]?\d+)?$`)

// roundOutwards keeps the first significant digits of a bound, and moves it away from zero or towards it. It still casts to its type.
func roundOutwards(bound, typ string, away bool) string {
	parts := numeral.FindStringSubmatch(bound)
	if parts == nil { // zero, an infinity or NaN
		return bound
	}
	before, digits, exponent := parts[1], parts[2], parts[3]
	start, isTime := quarterHourOf(bound, away)
	if !isTime {
		start, _ = piece.Revealed(strings.Replace(digits, ".", "", 1))
	}
	if strings.Trim(digits, "0.") == strings.Trim(start, "0") { // it is round already
		return bound
	}
	rounded, filler := []byte(digits), map[bool]string{false: "0", true: "9"}[away]
	for i, next := 0, start+strings.Repeat(filler, len(digits)); i < len(rounded); i++ {
		if rounded[i] != '.' {
			rounded[i], next = next[0], next[1:]
		}
	}
	digits = string(rounded)
	if exact, isInteger := new(big.Int).SetString(bound, 10); isInteger && away {
		digits = withinBitsOf(exact.Abs(exact), digits)
	}
	if _, err := strconv.ParseFloat(digits+exponent, map[bool]int{true: 32, false: 64}[typ == "FLOAT"]); err != nil { // past the greatest float
		return bound
	}
	return before + digits + exponent
}

// quarterHourOf gives the first or the last second of the quarter of an hour that a number is in, if that may be a Unix time
// of these decades in any unit. Three digits would span months, and a filter on it could no longer rule out an expired day.
func quarterHourOf(bound string, last bool) (seconds string, isTime bool) {
	const width, earliest, latest, quarter = 10, 1_000_000_000, 2_200_000_000, 900
	whole, _, _ := strings.Cut(bound, ".")
	at, err := strconv.ParseInt(whole[:min(width, len(whole))], 10, 64)
	if err != nil || at < earliest || at >= latest || (len(whole)-width)%3 != 0 {
		return "", false
	}
	if at -= at % quarter; last {
		at += quarter - 1
	}
	return strconv.FormatInt(max(at, earliest), 10), true
}

// withinBitsOf keeps a magnitude that was rounded up short of the next power of two. So any type that holds the exact one, a DOUBLE too, holds it.
func withinBitsOf(exact *big.Int, rounded string) string {
	if int(exact.TrailingZeroBits()) == exact.BitLen()-1 { // as the least value of a type is
		return exact.String()
	}
	limit := new(big.Int).Lsh(big.NewInt(1), uint(exact.BitLen()))
	if value, _ := new(big.Int).SetString(rounded, 10); value.Cmp(limit) >= 0 {
		return limit.Sub(limit, big.NewInt(1)).String()
	}
	return rounded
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
