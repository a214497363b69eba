package textfile

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"braid/internal/base/fileformat"
)

// readAll gives what becomes of each row of a file with the columns id and note, and the error that ends it, if any.
func readAll(t *testing.T, name string, text []byte, o Options, before ...int64) (all []string, _ error) {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	rows, err := Open(path, o, []Column{{Name: "id", Type: "VARCHAR", Declared: true}, {Name: "note", Type: "VARCHAR", Declared: true}}, Whole)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	if before != nil {
		rows.Resume(before[0], before[1])
	}
	for {
		values, _, err := rows.Next()
		if bad, isRejected := err.(*Rejected); isRejected {
			all = append(all, "rejected "+bad.Text)
		} else if err == io.EOF {
			return all, nil
		} else if err != nil {
			return all, err
		} else {
			all = append(all, fmt.Sprintf("%s|%s", values[0].Text, values[1].Text))
		}
	}
}

func TestPartsGiveTheRowsOfTheWhole(t *testing.T) {
	csv := []string{"1,a\n", "2,\"b,\nc\"\n", "3,\"d \"\"e\"\"\"\n", "4,pipe 5\" long\n", "5,f,g\n", "\n", "6,ü\n", ",\n"}
	json := []string{`{"id": "1"}` + "\n", "{\n \"id\": \"2\",\n \"note\": \"}\"\n}\n", "Traceback\n", `{"id": "3", "no` + "\n", "\n", "[INFO] up\n"}
	wide := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	same := func(text string) string { return text }
	for _, c := range []struct {
		name, header string
		lines        []string
		options      Options
		encode       func(string) string
	}{
		{"a.csv", "id,note\n", csv, Options{}, same},
		{"a.csv", "\uFEFFsep=,\nid,note\n", csv, Options{}, func(s string) string { return strings.ReplaceAll(s, "\n", "\r\n") }},
		{"a.csv", "id,note\n", csv, Options{}, func(s string) string { return strings.ReplaceAll(s, "\n", "\r") }},
		{"a.csv", "id,note\n", csv, Options{}, func(s string) string { s, _ = wide.String(s); return s }},
		{"a.csv", "", csv[:3], Options{Columns: []string{"id", "note"}}, same},
		{"a.log", "#Version: 1\n#Fields: id note\n", []string{"1 a\n", "#Date: today\n", "2 -\n"}, Options{Format: w3c}, same},
		{"a.json", "", json, Options{}, same},
		{"a.json", "", []string{`{"id": "1"}`, `{"id": "2", "note": "{"}`}, Options{}, same},
	} {
		c.options.MaxRejects = "100%"
		format, _ := fileformat.Of(c.name, c.options.Format)
		for seed := range uint64(20) {
			random, plain := rand.New(rand.NewPCG(seed, 0)), c.header+c.lines[0]
			for range 12 {
				plain += c.lines[random.IntN(len(c.lines))]
			}
			text := []byte(c.encode(plain + strings.Repeat(c.lines[0], 3)))
			want, err := readAll(t, c.name, text, c.options)
			if err != nil {
				t.Fatalf("%q: %v", text, err)
			}
			var got []string
			var header []byte
			for taken, written := 0, 0; written < len(text); {
				written = min(len(text), written+1+random.IntN(40))
				seen := slices.Concat(header, text[taken:written])
				cut, _ := WholeRows(bytes.NewReader(seen), c.name, format, c.options)
				if cut.End == 0 {
					continue
				}
				part, err := readAll(t, c.name, seen[:cut.End], c.options)
				if err != nil {
					t.Fatalf("%q, a part of %q: %v", seen[:cut.End], text, err)
				}
				got, taken, header = append(got, part...), taken+int(cut.End)-len(header), seen[:cut.Header]
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%q gives\n%q in parts, and\n%q whole", text, got, want)
			}
		}
	}
}

func TestRowsThatCannotBeLoadedYetAreToldFromHalfARow(t *testing.T) {
	for text, want := range map[string]Cut{
		"id,note\n1,a\n2":             {Header: 8, End: 12, RestIsBroken: true},
		"id,note\n1,a\n2,b":           {Header: 8, End: 12},
		"id,note\n1,\"a\n2,b\n3,c\n":  {Header: 8, IsStuck: true},
		"[\n{\"id\": 1},\n":           {IsStuck: true},
		"{\"id\": 1}\n{\"id\": 2, \"": {End: 10, RestIsBroken: true},
		"{\"id\": 1}\n{\n \"id\":":    {End: 10},
	} {
		format := fileformat.JSON
		if text[0] == 'i' {
			format = fileformat.CSV
		}
		if got, _ := WholeRows(strings.NewReader(text), "a", format, Options{}); got != want {
			t.Errorf("%q gives %+v, want %+v", text, got, want)
		}
	}
}

func TestEachLineIsARowOrIsRejected(t *testing.T) {
	for _, c := range []struct{ name, text, limit, want string }{
		{"a.json", "{\"id\": \"1\"}, \"kg\": 1}\n{\"id\": \"2\"}\n", "1", `rejected {"id": "1"}, "kg": 1};2|`},
		{"a.json", "{\"id\": \"1\"}Killed\n{\"id\": \"2\"}\n", "1", `rejected {"id": "1"}Killed;2|`},
		{"a.json", "{\"id\": \"1\"} {\"id\": \"2\"} Killed\n", "1", "refused"},
		{"a.csv", "id,note\n\"1,a\n2,b\n3,c\n4,d\"\n", "2", `rejected "1,a;2|b;3|c;rejected 4,d"`},
		{"a.csv", "id,note\n\"1,a\n2,b\n3\n4,d\n5,e\"\n", "2", "refused"},
	} {
		rows, err := readAll(t, c.name, []byte(c.text), Options{MaxRejects: c.limit})
		if err != nil {
			rows = []string{"refused"}
		}
		if got := strings.Join(rows, ";"); got != c.want {
			t.Errorf("%q gives %s, want %s", c.text, got, c.want)
		}
	}
}

func TestTheLimitGoesOnFromAFilesEarlierLines(t *testing.T) {
	for _, c := range []struct {
		limit           string
		lines, rejected int64
		passes          bool
	}{{"1%", 0, 0, false}, {"1%", 200, 0, true}, {"1%", 200, 2, false}, {"3", 10, 1, true}, {"3", 10, 2, false}} {
		_, err := readAll(t, "a.json", []byte("bad\nworse\n{\"id\": \"1\"}\n"), Options{MaxRejects: c.limit}, c.lines, c.rejected)
		if (err == nil) != c.passes {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
