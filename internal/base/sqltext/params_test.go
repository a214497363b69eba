package sqltext

import (
	"strings"
	"testing"
)

func TestTypedValuesTakeTheTypeThatTheirUserMeans(t *testing.T) {
	values := map[string]string{"n": "1067", "x": "1.5", "day": "2027-01-04", "text": "'12'", "unset": "", "big": "1e+16"}
	for sql, want := range map[string]string{
		"month = $n":                       "month = (1067)",
		"kg = $x AND day = $day AND $text": "kg = (1.5) AND day = ('2027-01-04') AND ('12')",
		"j->>'$.day' = '$other' -- '$day'": "j->>'$.day' = '$other' -- '$day'",
		"id = $big":                        "id = (1e+16)",
		"day = '$day'":                     "error: the SQL has $day inside quotes",
		"path LIKE '%${day}%'":             "error: the SQL has $day inside quotes",
		"day = $unset":                     "error: $unset has no value",
		"day = $typo":                      "error: the SQL uses $typo",
	} {
		got, err := BindText(sql, values)
		if err != nil {
			got = "error: " + err.Error()
		}
		if got != want && (err == nil || !strings.HasPrefix(got, want)) {
			t.Errorf("%s gives %s, want %s", sql, got, want)
		}
	}
}

func TestAValueIsRefusedWhereItWouldLoseItsMeaning(t *testing.T) {
	values := map[string]string{"l": "[a, b]", "osaka": "2027-01-05T00:00:00+09:00", "utc": "2027-01-05T00:00:00+00:00", "late": "2027-01-05 03:00:00 PM"}
	for sql, isRefused := range map[string]bool{
		"k IN $l": true, "k NOT in /* all */ $l": true, "[k IN $l]": true, "[x FOR x IN l IF x IN $l]": true, "position(if(k IN $l, a, b) IN c)": true,
		"k IN ($l)": false, "position('a' IN $l)": false, "[x FOR x IN $l::VARCHAR[]]": false, "k = ANY($l::VARCHAR[])": false,
		"ts >= $osaka": true, "ts >= $osaka::TIMESTAMP": true, "ts >= $osaka::TIMESTAMP WITHOUT TIME ZONE": true, "ts >= $late": true,
		"ts >= $osaka::timestamptz": false, "CAST($osaka AS TIMESTAMP WITH TIME ZONE)": false, "ts >= $utc": false,
	} {
		if got, err := BindText(sql, values); (err != nil) != isRefused {
			t.Errorf("%s gives %q, %v", sql, got, err)
		}
	}
}

// As text, each of these would be rounded to the type of whatever it is compared with.
func TestAValueWithAFractionIsANumberOrIsRefused(t *testing.T) {
	for want, values := range map[string][]string{
		"number":  {"5e-05", "5E-1", ".5", "-.5", "+0.5", "5.", "1.5e3", "1e+15", "1e+16", "1e+37"},
		"text":    {"007", "+4940", "12e45", "1.2.3", "10.0.0.1", ".", "e-5", "1-5", "[1, 2]", "{a: v1.5}"},
		"refused": {"02.5", "01.10", "1_000.5", " 0.5", "0.5\r", "05e-1", "[0.2514, 0.25104]", " [1, '2.5']", "{a: 5e-1}"},
	} {
		for _, value := range values {
			got := "refused"
			if sql, err := BindText("$x", map[string]string{"x": value}); err == nil {
				got = map[string]string{"(" + value + ")": "number", "('" + value + "')": "text"}[sql]
			}
			if got != want {
				t.Errorf("%q is %s, want %s", value, got, want)
			}
		}
	}
}
