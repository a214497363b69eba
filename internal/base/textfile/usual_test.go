package textfile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

var usualValues = []struct{ typ, value string }{
	{"BIGINT", "-12345678901234567"}, {"INTEGER", "2147483647"}, {"DOUBLE", "-10.250000000001"}, {"BOOLEAN", "true"},
	{"DATE", `"2028-02-29"`}, {"TIMESTAMP", `"1999-12-31 23:59:59.12345"`}, {Zoned, `"2027-01-04T03:04:05+05:30"`},
	{"VARCHAR", `"2027-01-04"`}, {"DOUBLE", "0"}, {"DECIMAL(9,2)", "1.5"}, {"BIGINT[]", "[1]"}, {"JSON", "null"},
}

// bitsOf parses a checked text with the standard library.
func bitsOf(typ, text string) (int64, error) {
	switch typ {
	case "BOOLEAN":
		return map[string]int64{"true": 1}[strings.ToLower(text)], nil
	case "DOUBLE":
		f, err := strconv.ParseFloat(text, 64)
		return int64(math.Float64bits(f)), err
	case "DATE":
		day, err := time.Parse(time.DateOnly, text)
		return day.Unix() / 86400, err
	case "TIMESTAMP", Zoned:
		for _, zone := range []string{"", "Z07:00", "Z0700", "Z07"} {
			if at, err := time.Parse(time.DateTime+zone, strings.Replace(text, "T", " ", 1)); err == nil {
				return at.UnixMicro(), nil
			}
		}
	}
	return strconv.ParseInt(text, 10, map[string]int{"INTEGER": 32, "BIGINT": 64}[typ])
}

func TestTheUsualWayReadsAndRefusesAsTheCarefulWayDoes(t *testing.T) {
	const marks = "0123456789012019-+.,:eETZ \t\"\\{}[]nc/é"
	chance, dir := rand.New(rand.NewPCG(1, 2)), t.TempDir()
	var parsed, refused int
	for range 4000 {
		var columns []Column
		var names, fields, members []string
		for _, i := range chance.Perm(len(usualValues))[:2] {
			name, value := fmt.Sprint("c", i), usualValues[i].value
			columns = append(columns, Column{Name: name, Type: usualValues[i].typ, Declared: chance.IntN(4) == 0})
			names, fields = append(names, name), append(fields, strings.Trim(value, `"`))
			members = append(members, fmt.Sprintf(`"%s":%s`, name, value))
		}
		path, head, line := filepath.Join(dir, "a.csv"), strings.Join(names, ",")+"\n", strings.Join(fields, ",")
		if chance.IntN(2) == 0 {
			path, head, line = filepath.Join(dir, "a.jsonl"), "", "{"+members[chance.IntN(4)/3]+", "+members[1-chance.IntN(4)/3]+"}"
		}
		for range chance.IntN(3) {
			at, mark := chance.IntN(len(line)), chance.IntN(len(marks))
			line = line[:at] + marks[mark:mark+chance.IntN(2)] + line[at+chance.IntN(2):]
		}
		if err := os.WriteFile(path, []byte(head+line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		got, outcome := firstRow(t, path, columns, true)
		want, wanted := firstRow(t, path, columns, false)
		if outcome != wanted {
			t.Fatalf("%q gives %s, want %s", line, outcome, wanted)
		} else if got == nil {
			refused++
		}
		for i, value := range got {
			same := string(value.Text) == string(want[i].Text) && (value.Text == nil) == (want[i].Text == nil)
			if value.Parsed {
				bits, err := bitsOf(columns[i].Type, string(want[i].Text))
				same, parsed = err == nil && bits == value.Bits, parsed+1
			}
			if !same {
				t.Fatalf("%q gives %+v as %s, want %q", line, value, columns[i].Type, want[i].Text)
			}
		}
	}
	if parsed < 1000 || refused < 1000 {
		t.Errorf("only %d values were parsed, and %d rows refused", parsed, refused)
	}
}

// firstRow reads it as if the sample had ended, and also spells its error and what the sample would have missed.
func firstRow(t *testing.T, path string, columns []Column, usual bool) ([]Value, string) {
	rows, err := Open(path, Options{}, columns, Sample)
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	for i := 0; i < len(columns) && !usual; i++ {
		if rows.row.fields[i].parse = nil; rows.json != nil {
			rows.json.usual = nil
		}
	}
	rows.sample.rows = int64(Sample)
	values, _, err := rows.Next()
	if err != nil {
		return nil, err.Error()
	}
	return values, "a row that misses " + rows.sample.missed
}
