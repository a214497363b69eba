package sqltext

import (
	"strings"
	"testing"
)

func TestTypedValuesTakeTheTypeThatTheirUserMeans(t *testing.T) {
	values := map[string]string{"n": "1067", "x": "1.5", "day": "2027-01-04", "text": "'12'", "unset": ""}
	for sql, want := range map[string]string{
		"zip = $n AND kg >= $n":             "zip = ('1067') AND kg >= (1067)",
		"zip <> /* c */ $n OR zip!=$n":      "zip <> /* c */ ('1067') OR zip!=('1067')",
		"zip IN ($n, $n, abs($n)) LIMIT $n": "zip IN (('1067'), ('1067'), abs((1067))) LIMIT (1067)",
		"kg = $n * 2 AND f(a := $n)":        "kg = (1067) * 2 AND f(a := (1067))",
		"k IN (SELECT 1, $n)":               "k IN (SELECT 1, (1067))",
		"kg = $x AND day = $day AND $text":  "kg = (1.5) AND day = ('2027-01-04') AND ('12')",
		"j->>'$.day' = '$other' -- '$day'":  "j->>'$.day' = '$other' -- '$day'",
		"day = '$day'":                      "error: the SQL has $day inside quotes",
		"path LIKE '%${day}%'":              "error: the SQL has $day inside quotes",
		"day = $unset":                      "error: $unset has no value",
		"day = $typo":                       "error: the SQL uses $typo",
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
