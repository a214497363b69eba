package textfile

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/fileformat"
)

var idKgNote = []Column{{Name: "id", Type: "BIGINT"}, {Name: "kg", Type: "DOUBLE"}, {Name: "note", Type: "VARCHAR"}}

func saved(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// outcomes gives a line for each row and for each rejected line.
func outcomes(path string, o Options, extent Extent) (all []string, _ error) {
	rows, err := Open(path, o, idKgNote, extent)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for {
		values, line, err := rows.Next()
		if bad, ok := err.(*Rejected); ok {
			all = append(all, fmt.Sprintf("%d rejected %s", bad.Line, bad.Text))
		} else if err == io.EOF {
			return all, nil
		} else if err != nil {
			return all, err
		} else if values[0].Parsed {
			all = append(all, fmt.Sprintf("%d id %d %s", line, values[0].Bits, values[2].Text))
		} else {
			all = append(all, fmt.Sprintf("%d id %s %s", line, values[0].Text, values[2].Text))
		}
	}
}

func TestEachLineOfADirtyLogIsARowOrIsRejected(t *testing.T) {
	for seed := range uint64(120) {
		random, isJSON := rand.New(rand.NewPCG(seed, 70)), seed%2 == 0
		name, form, lines, end := "log.csv", `%d,%s,"%s"`, []string{"id,kg,note"}, []string{"\n", "\r\n"}[random.IntN(2)]
		if isJSON {
			name, form, lines = "log.jsonl", `{"id": %d, "kg": %s, "note": "%s"}`, nil
		}
		var want []string
		for id := range 30 {
			note := "a {note}, " + strings.Repeat("x", random.IntN(2)*random.IntN(2)*random.IntN(bufferBytes*2))
			whole := fmt.Sprintf(form, id, "2.5", note)
			line, seen := whole, ""
			switch random.IntN(14) {
			case 0, 1:
				line = whole[:1+random.IntN(min(len(whole)-1, 45))]
				// The first could begin an indented object, the second is a row of CSV, and the third makes valid CSV of an earlier cut.
				if line == "{" || !isJSON && (strings.HasSuffix(line, "2.5,") || strings.HasSuffix(line, `2.5,"`)) {
					line = whole[:len(line)+2]
				}
			case 2:
				line = fmt.Sprintf(form, id, `"-"`, note)
			case 3:
				line = "[WARN] the disk is full"
			case 4:
				line, seen = fmt.Sprintf(form, id, "1", note+"\xff"), fmt.Sprintf(form, id, "1", note+"\uFFFD")
			case 5:
				line, seen = "\x00"+whole, "\uFFFD"+whole
			}
			if lines = append(lines, line); line == whole {
				want = append(want, fmt.Sprintf("%d id %d %s", len(lines), id, note))
			} else if seen != "" {
				want = append(want, fmt.Sprintf("%d rejected %s", len(lines), seen))
			} else {
				want = append(want, fmt.Sprintf("%d rejected %s", len(lines), line))
			}
		}
		path, o := saved(t, name, strings.Join(lines, end)+end), Options{MaxRejects: "100%"}
		got, err := outcomes(path, o, Whole)
		for i := range want {
			if i >= len(got) || got[i] != want[i] {
				t.Fatalf("seed %d: got %.100q and %v, want %.100q", seed, got[min(i, len(got)):min(i+1, len(got))], err, want[i])
			}
		}
		format, _ := fileformat.Of(path, "")
		if shape, failed := Infer(path, o, Whole); err != nil || failed != nil || len(got) != len(want) || len(shape.Columns(format)) != 3 || shape.Columns(format)[0].Type != "BIGINT" {
			t.Fatalf("seed %d: %d outcomes for %d, with %v and %v", seed, len(got), len(want), err, failed)
		}
	}
}

func TestOnlyAFaultOfKnownSizeIsSetAside(t *testing.T) {
	const one, two = `{"id": 1}`, `{"id": 2}`
	for _, c := range []struct{ name, content, limit, want string }{
		{"a.json", "[" + one + `, {"id": "x"},` + "\n" + two + "]", "1", `1 id 1 |1 rejected {"id": "x"}|2 id 2 `},
		{"a.json", "{\n \"id\": 1\n}\n{\n \"id\": \"x\"\n}\n", "1", "1 id 1 |4 rejected {\n \"id\": \"x\"\n}"},
		{"a.json", "[" + one + ",\n{\"id\": \n" + two + "]", "9", "line 2: it is not JSON"},
		{"a.json", "[" + one + ",\n", "9", "ends before its array"},
		{"a.json", "{\n \"id\": 1,\n \"note\": [\n" + two + "\n", "9", "line 1: it ends before its object"},
		{"a.json", one + `{"id": 3` + two + one, "9", "line 1: it is not JSON"},
		{"a.json", "{\n" + two + "\n", "9", "1 rejected {|2 id 2 "},
		{"a.json.gz", "\x1f\x8b\x08\x00", "9", "cut short"},
		{"a.csv", "id,kg,note\n1,2,\"a\nb\",4\nid,kg,note\n5,6,c\n", "2", "2 rejected 1,2,\"a\nb\",4|4 rejected id,kg,note|5 id 5 c"},
		{"a.csv", "id,kg,note\n1,2,a\nkg,id,note\n5,6,c\n", "9", "line 3: it repeats the header"},
		{"a.csv", "id,kg,note\n1\n2\n3,4,a\n", "1", "line 2: it has only 1 of the 3 fields"},
		{"a.csv", "id,kg,note\n1\n3,4,a\n", "0.01%", "2 rejected 1|3 id 3 a"},
		{"a.csv", "id,kg,note\n1\n2\n" + strings.Repeat("3,4,a\n", 98), "1%", "2 of the file's 100 rows are bad, and --max-rejects 1% allows 1"},
		{"a.csv", "id,kg,note\n1\n3,4,a\n", "0", "allows 0"},
	} {
		got, err := outcomes(saved(t, c.name, c.content), Options{MaxRejects: c.limit}, Whole)
		if err == nil && strings.Join(got, "|") != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gives %q and %v, want %q", c.content, got, err, c.want)
		}
	}
}

func TestAValueBeyondTheSampleIsNotRejectedForTheSamplesTypes(t *testing.T) {
	path := saved(t, "a.csv", "id,kg,note\n"+strings.Repeat("1,2,a\n", int(Sample))+"1.5,2,a\n")
	if got, err := outcomes(path, Options{MaxRejects: "1"}, Sample); err == nil || slices.ContainsFunc(got, func(s string) bool { return strings.Contains(s, "rejected") }) {
		t.Errorf("the column could have become a DOUBLE, but the file was read with %v", err)
	}
}
