package sqltext

import (
	"strings"
	"testing"
)

func TestTypedValuesTakeTheTypeThatTheirUserMeans(t *testing.T) {
	values := map[string]string{"n": "1067", "x": "1.5", "day": "2027-01-04", "text": "'12'", "unset": ""}
	for sql, want := range map[string]string{
		"month = $n":                       "month = (1067)",
		"kg = $x AND day = $day AND $text": "kg = (1.5) AND day = ('2027-01-04') AND ('12')",
		"j->>'$.day' = '$other' -- '$day'": "j->>'$.day' = '$other' -- '$day'",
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
