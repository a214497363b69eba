package tabledb

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
)

func TestALoadsRecordHasOnlyTheStartOfATextsBounds(t *testing.T) {
	const last = "\U0010FFFF"
	for _, c := range []struct{ column, typ, least, greatest, low, high string }{
		{"email", "VARCHAR", "anna@example.org", "zoe@example.org", "ann", "zoe" + last},
		{"name", "VARCHAR", "Ängström", "Żółw", "Äng", "Żół" + last},
		{"phone", "VARCHAR", "01511234567", "4915112345678", "015", "491" + last},
		{"path", "VARCHAR", "2026-01-04/anna", "zoe/day=2026-01-04", "202", "zoe" + last},
		{"year", "VARCHAR", "anna@example.org", "zoe@example.org", "ann", "zoe" + last},
		{"country", "VARCHAR", "", "USA", "", "USA"},
		{"depot", "VARCHAR", "hamburg", "hamburg", "hamburg", "hamburg"}, // a partition is named so
		{"booked", "VARCHAR", "2026-01-04", "2026-01-05 10:00:00", "2026-01-04", "2026-01-05 10:00:00"},
		{"dt", "VARCHAR", "20260104", "20260105", "20260104", "20260105"},
		{"id", "UUID", "12345678-1234-1234-1234-123456789abc", "abcdef78-1234-1234-1234-123456789abc", "123" + leastUUID[3:], "abc" + greatestUUID[3:]},
		{"nulls", "UUID", "", "", "", ""},
		{"grams", "BIGINT", "10000", "99999", "10000", "99999"},
	} {
		got := publicStats([]piece.Column{{Name: c.column, Type: c.typ}}, splitlist.Summary{
			Stats:  []piece.Stats{{Column: c.column, Min: c.least, Max: c.greatest}},
			Values: map[string][]piece.Stats{"depot=hamburg": {{Column: "depot", Min: "hamburg", Max: "hamburg"}}},
		})[0]
		if got.Min != c.low || got.Max != c.high || got.Inexact {
			t.Errorf("%s from %q to %q is recorded as %+v", c.column, c.least, c.greatest, got)
		}
	}
	beyond := splitlist.Summary{Stats: []piece.Stats{{Column: "k", Max: "abc" + last + "d"}}}
	if got := publicStats([]piece.Column{{Name: "k", Type: "VARCHAR"}}, beyond)[0]; !got.Inexact {
		t.Errorf("%+v is taken for a bound, though a row lies beyond it", got)
	}
}
