package tabledb

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
)

func TestALoadsRecordHasOnlyTheStartOfABound(t *testing.T) {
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
		{"account", "BIGINT", "4915112345678", "4917798765432", "4910000000000", "4919999999999"},
		{"small", "INTEGER", "-999", "0", "-999", "0"},
		{"round", "INTEGER", "-12000", "500000", "-12000", "500000"},
		{"debt", "DECIMAL(9,2)", "-85251.17", "-1234.56", "-85299.99", "-1230.00"},
		{"price", "DECIMAL(6,5)", "0.00123", "1.23456", "0.00123", "1.23999"},
		{"latitude", "DOUBLE", "1.23456e-07", "53.551086", "1.23000e-07", "53.599999"},
		{"any", "DOUBLE", "-inf", "1.7976931348623157e+308", "-inf", "1.7976931348623157e+308"},
		{"any", "FLOAT", "-3.4028235e+38", "nan", "-3.4028235e+38", "nan"},
		{"any", "SMALLINT", "-32768", "32701", "-32768", "32767"},
		{"id", "BIGINT", "-9007199254740001", "9007199254740993", "-9007199254740991", "9009999999999999"},
		{"dt", "INTEGER", "20260104", "20260105", "20260104", "20260105"},
		{"year", "INTEGER", "2026", "2027", "2026", "2027"},
		{"epoch_ms", "BIGINT", "1799020812345", "1799107199001", "1799020800000", "1799107199999"},
		{"epoch", "DOUBLE", "1799020812.25", "1799107100.5", "1799020800.00", "1799107199.9"},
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

func TestARoundedBoundStillBoundsItsValue(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		n := int64(r.Uint64()) >> r.IntN(64)
		for typ, text := range map[string]string{
			"BIGINT":        fmt.Sprint(n),
			"DECIMAL(38,4)": big.NewRat(n, 10_000).FloatString(4),
			"DOUBLE":        fmt.Sprint(float64(n) * math.Pow10(r.IntN(60)-30)),
		} {
			got := publicStats([]piece.Column{{Name: "k", Type: typ}}, splitlist.Summary{Stats: []piece.Stats{{Column: "k", Min: text, Max: text}}})[0]
			value := func(text string) *big.Rat { v, _ := new(big.Rat).SetString(text); return v }
			if low, high := value(got.Min), value(got.Max); low.Cmp(value(text)) > 0 || high.Cmp(value(text)) < 0 || typ == "BIGINT" && !(low.Num().IsInt64() && high.Num().IsInt64()) {
				t.Fatalf("the %s %s is recorded as from %s to %s", typ, text, got.Min, got.Max)
			}
		}
	}
}
