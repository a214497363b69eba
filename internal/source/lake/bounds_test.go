package lake

import (
	"encoding/hex"
	"testing"
)

// A bound that is too tight loses rows in silence. The tests of package attach have the usual ones, from real writers.

func TestDeltasBoundsAreWidenedOrDropped(t *testing.T) {
	const none = "none"
	for _, c := range []struct{ typ, raw, low, high string }{
		{"BIGINT", `9007199254740993`, "9007199254740993", "9007199254740993"},
		{"BIGINT", `9.007199254740992e15`, none, none},
		{"DECIMAL(9,2)", `0.30000000000000004`, "0.30", "0.30"},
		{"DECIMAL(22,2)", `1.2345678901234567e+19`, none, none},
		{"DECIMAL(22,2)", `1e999999999`, none, none},
		{withZone, `"2027-01-04T01:00:00.123+02:00"`, "2027-01-03 23:00:00.123+00", "2027-01-03 23:00:00.123999+00"},
		{withZone, `"2027-01-04 01:00:00+00"`, "2027-01-04 01:00:00+00", "2027-01-04 01:00:00.000999+00"},
		{"TIMESTAMP", `"1969-12-31T23:59:59.999"`, "1969-12-31 23:59:59.998001", "1969-12-31 23:59:59.999999"},
		{"TIMESTAMP", `"1970-01-01T00:00:00"`, "1969-12-31 23:59:59.999001", "1970-01-01 00:00:00.000999"},
		{"DATE", `"+10000-01-01"`, none, none},
		{"VARCHAR", `"ab\ufffd"`, "ab", "ab" + above},
		{"VARCHAR", `"ab\ud83d"`, "ab", "ab" + above},
		{"VARCHAR", `null`, none, none},
	} {
		for outwards, want := range map[int64]string{-1: c.low, +1: c.high} {
			if got, ok := deltaBound([]byte(c.raw), c.typ, outwards); ok != (want != none) || ok && got != want {
				t.Errorf("%s %s, widened by %d, is %q (%v), want %q", c.typ, c.raw, outwards, got, ok, want)
			}
		}
	}
}

func TestIcebergsBoundsAreReadByTheirLength(t *testing.T) {
	for _, c := range []struct{ typ, hex, want string }{
		{"BIGINT", "feffffff", "-2"}, // it was an int
		{"BIGINT", "feffffff00000000", "4294967294"},
		{"TIMESTAMP", "01000000", "1970-01-02 00:00:00"}, // it was a date
		{"TIMESTAMP", "ffffffffffffffff", "1969-12-31 23:59:59.999999"},
		{"TIMESTAMP_NS", "0100000000000000", "1970-01-01 00:00:00.000000001"},
		{"TIME", "20a1070000000000", "00:00:00.5"},
		{"DECIMAL(9,2)", "ff", "-0.01"},
		{"DECIMAL(38,2)", "4b3b4ca85a86c47a098a223fffffffff", "999999999999999999999999999999999999.99"},
		{"DECIMAL(38,20)", "b4c4b357a5793b85f675ddc000000002", "-999999999999999999.99999999999999999998"},
		{"DATE", "ffffff7f", ""},
		{"INTEGER", "01", ""},
	} {
		data, _ := hex.DecodeString(c.hex)
		if got, ok := icebergBound(data, c.typ); ok != (c.want != "") || ok && got != c.want {
			t.Errorf("%s %s is %q (%v), want %q", c.typ, c.hex, got, ok, c.want)
		}
	}
}
