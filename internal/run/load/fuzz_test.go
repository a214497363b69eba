package load

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/lab/tier"
)

// These write files, damage them, and compare each load with Go's own encoding/csv and encoding/json, which share no code
// with braid's readers or with DuckDB. A failure is replayed by its name: -run 'TestFuzzCSV/^17$' -seeds 18.
var (
	seeds     = flag.Int("seeds", 400, "how many files each fuzzer loads")
	firstSeed = flag.Int("first-seed", 0, "the seed of the first")
)

// A column's values mostly come from one of these. Those after the first are near misses.
var (
	csvValues = [][]string{
		{"1", "-7", "0", "9007199254740993", "9223372036854775808", "007", "+1", "0x1F", "1_000", " 2"},
		{"1.5", "-0.25", "1e3", "2", "0.30000000000000004", ".5", "12345678901234567.89", "1e-400", "1,5"},
		{"2027-01-04", "2028-02-29", "2027/1/4", "2027-02-29", "01/02/2027", "2027-01-04 00:00:00", "20270104"},
		{"2027-01-04 03:04:05", "2027-01-04T03:04:05.120", "2027-01-04T03:04:05Z", "2027-01-04 03:04:05+02:00", "2027-01-04 03:04:05.123456789", "2027-01-04 3:04"},
		{"true", "FALSE", "True", "T", "no", "1"},
		{"Lyon", "Frankfurt, Oder", "5\" pipe", "a\nb", "a\r\n\nb", "Köln;|\t", "\"", " ", "NULL", "#", "\\", "a"},
	}
	jsonValues = [][]string{
		{"1", "-7", "9007199254740993", "18446744073709551617", "1.0", `"2"`, `"007"`},
		{"1.5", "1e3", "2", "0.30000000000000004", "12345678901234567.89", "-0.0"},
		{`"2027-01-04"`, `"2027-01-04T03:04:05Z"`, `"2027-01-04 03:04:05.5"`, `"2027-01-04T03:04:05-07:00"`, `"01/02/2027"`},
		{"true", "false", `"true"`, "1"},
		{`"Lyon"`, `""`, `"a\"\\\n\u00f6\ud83d\ude00"`, `"{\"x\":1}"`, `"null"`, `"\u0000"`, `"\ud83d"`},
		{`{"x":1}`, `{"y":"a","x":2}`, `{}`, `{"z":{"w":[1.5,null]}}`, `{"X":3}`, `{"x":9007199254740993}`, `{"x":0.5}`, `{"a b":null,"":1}`},
		{`[1,2]`, `[]`, `[null]`, `[0.5]`, `[true,{"x":12345678901234567.89}]`, `["a"]`, `[[1],[]]`, `[{"x":1},{"y":"2027-01-04"}]`},
	}
	tableTypes = []string{"BIGINT", "INTEGER", "DOUBLE", "DECIMAL(18,1)", "DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE", "VARCHAR"}
	damage     = []string{",", ";", "\"", "\"\"", "\n", "\n\n", "\r", "\r\n", " ", "\\", "#", "\x00", "\xf6", "\ufeff", "0", ".", "{", "}", "[", ":", "A"}
)

type dice struct{ *rand.Rand }

func (d dice) of(choices []string) string { return choices[d.IntN(len(choices))] }

// rows gives a header and some rows, with "" for NULL.
func (d dice) rows(pools [][]string) [][]string {
	rows := [][]string{[]string{"a", "b", "c", "d e"}[:1+d.IntN(4)]}
	for range 1 + d.IntN(6) {
		rows = append(rows, make([]string, len(rows[0])))
	}
	for column := range rows[0] {
		pool := pools[d.IntN(len(pools))]
		pool = pool[:1+d.IntN(len(pool))]
		for _, row := range rows[1:] {
			if roll := d.IntN(30); roll == 0 {
				row[column] = d.of(pools[d.IntN(len(pools))])
			} else if roll > 3 {
				row[column] = d.of(pool)
			}
		}
	}
	return rows
}

func (d dice) damaged(text string) string {
	for range max(0, d.IntN(4)-1) {
		at := d.IntN(len(text) + 1)
		switch d.IntN(6) {
		case 0:
			text = text[:at]
		case 1:
			text = text[:at] + text[min(at+1, len(text)):]
		case 2:
			text += text[at:]
		default:
			text = text[:at] + d.of(damage) + text[at:]
		}
	}
	return text
}

func writeCSV(d dice) string {
	var text strings.Builder
	w := csv.NewWriter(&text)
	w.Comma, w.UseCRLF = rune(",,;\t|"[d.IntN(5)]), d.IntN(3) == 0
	w.WriteAll(d.rows(csvValues))
	return text.String()
}

func writeJSON(d dice) (text string) {
	rows := d.rows(jsonValues)
	for _, row := range rows[1:] {
		var members []string
		for _, i := range d.Perm(len(row)) {
			if row[i] != "" || d.IntN(2) == 0 {
				members = append(members, fmt.Sprintf("%q: %s", rows[0][i], cmp.Or(row[i], "null")))
			}
		}
		text += "{" + strings.Join(members, ",") + "}" + d.of([]string{"\n", "\r\n"})
	}
	return text
}

// A field is a CSV value, which unlike a JSON string may stand for a number.
type field string

// withPlainLines rewrites what encoding/csv lacks, outside quotes: a carriage return as a line end, and a line of spaces.
func withPlainLines(text string) string {
	parts := strings.Split("\n"+text+"\n", `"`)
	for i := 0; i < len(parts); i += 2 {
		parts[i] = lineEnds.ReplaceAllString(parts[i], "\n")
	}
	return strings.Join(parts, `"`)
}

var lineEnds = regexp.MustCompile(`[\r\n]( *[\r\n])*`)

func strictCSV(text string) (rows []map[string]any, err error) {
	text = withPlainLines(text)
	reader := func(delimiter rune) *csv.Reader {
		r := csv.NewReader(strings.NewReader(text))
		r.Comma = delimiter
		return r
	}
	delimiter := ','
	for _, other := range ";\t|" {
		if header, err := reader(other).Read(); err == nil && len(header) > 1 {
			delimiter = other
		}
	}
	records, err := reader(delimiter).ReadAll()
	for _, record := range records[min(1, len(records)):] {
		row := map[string]any{}
		for i, name := range records[0] {
			if row[strings.Trim(name, " ")] = nil; record[i] != "" {
				row[strings.Trim(name, " ")] = field(record[i])
			}
		}
		if rows = append(rows, row); len(row) < len(record) {
			return nil, errors.New("a name is there twice")
		}
	}
	return rows, err
}

func strictJSON(text string) (rows []map[string]any, _ error) {
	for stream := json.NewDecoder(strings.NewReader(text)); ; {
		var line json.RawMessage
		if err := stream.Decode(&line); err == io.EOF {
			return rows, nil
		}
		value, err := decode(string(line))
		row, isObject := value.(map[string]any)
		if err != nil || !isObject {
			return nil, fmt.Errorf("%q is no object: %v", line, err)
		}
		rows = append(rows, row)
	}
}

// decode keeps numbers as they are written, and refuses a key that is there twice.
func decode(text string) (any, error) {
	if !json.Valid([]byte(text)) {
		return nil, errors.New("not JSON")
	}
	d := json.NewDecoder(strings.NewReader(text))
	d.UseNumber()
	var twice error
	var next func() any
	next = func() any {
		token, _ := d.Token()
		if token != json.Delim('[') && token != json.Delim('{') {
			return token
		}
		defer d.Token()
		list, object := []any{}, map[string]any{}
		for d.More() {
			if list = append(list, next()); token == json.Delim('{') {
				if object[list[len(list)-1].(string)] = next(); len(object) < len(list) {
					twice = errors.New("a key is there twice")
				}
			}
		}
		if token == json.Delim('[') {
			return list
		}
		return object
	}
	value := next()
	return value, twice
}

// same reports whether braid's value, as JSON, is the strict reader's. A key that is left out equals null.
func same(want, got any) bool {
	if text, ok := got.(string); ok { // a text column keeps any JSON value as it is written
		switch want.(type) {
		case nil, string, field:
		default:
			got, _ = decode(text)
		}
	}
	switch want := want.(type) {
	case map[string]any:
		got, ok := got.(map[string]any)
		for _, keys := range []map[string]any{want, got} {
			for key := range keys {
				ok = ok && same(want[key], got[key])
			}
		}
		return ok
	case []any:
		got, ok := got.([]any)
		return ok && slices.EqualFunc(want, got, same)
	case field:
		text, isText := got.(string)
		trimmed := strings.Trim(string(want), " ")
		if truth, ok := got.(bool); ok {
			return strings.EqualFold(trimmed, fmt.Sprint(truth))
		}
		return isText && strings.ReplaceAll(text, "\r\n", "\n") == string(want) || got == nil && trimmed == "" || got != nil && same(trimmed, got)
	case json.Number:
		return sameNumber(string(want), got)
	case string:
		text, isText := got.(string)
		return isText && (text == want || !instant(want).IsZero() && instant(want).Equal(instant(text))) || sameNumber(strings.Trim(want, " "), got)
	}
	return want == got
}

var (
	plainNumber = regexp.MustCompile(`^-?(0|[1-9]\d*|)(\.\d*)?([eE][-+]?\d+)?$`)
	manyDigits  = regexp.MustCompile(`\.\d{7}|[eE]`)
)

func sameNumber(want string, got any) bool {
	number, ok := got.(json.Number)
	if !ok || !plainNumber.MatchString(want) {
		return false
	}
	a, _ := new(big.Rat).SetString(want)
	b, _ := new(big.Rat).SetString(string(number))
	if a == nil || b == nil || a.Cmp(b) == 0 {
		return a != nil && b != nil
	}
	// A double is printed with the fewest digits that lead back to it, which need not be those of the file.
	f, _ := strconv.ParseFloat(string(number), 64)
	nearest, exactly := a.Float64()
	return f == nearest && (exactly || manyDigits.MatchString(want) && math.Abs(f) > 0 || strconv.FormatFloat(f, 'f', len(want)-strings.Index(want, ".")-1, 64) == want)
}

func instant(text string) time.Time {
	text = strings.NewReplacer("T", " ", "/", "-").Replace(strings.Trim(text, " "))
	for _, clock := range []string{"", " 15:04", " 15:04:05"} {
		for _, zone := range []string{"", "Z07", "Z0700", "Z07:00"} {
			if t, err := time.Parse("2006-1-2"+clock+zone, text); err == nil {
				return t
			}
		}
	}
	return time.Time{}
}

func TestFuzzCSV(t *testing.T)  { fuzz(t, "a.csv", writeCSV, strictCSV) }
func TestFuzzJSON(t *testing.T) { fuzz(t, "a.jsonl", writeJSON, strictJSON) }

var namesALine = regexp.MustCompile(`a\.(csv|jsonl): (line \d+: |its columns|column ".*" has (only empty strings|.* in these files, where table t has VARCHAR))`)

func fuzz(t *testing.T, name string, write func(dice) string, strict func(string) ([]map[string]any, error)) {
	tier.Slow(t)
	t.Parallel()
	b := newBench(t)
	var loaded, refused int
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d, dir, target := dice{rand.New(rand.NewPCG(uint64(seed), 0))}, t.TempDir(), Target{Table: "t"}
			text := d.damaged(write(d))
			if d.IntN(3) == 0 {
				target.Has = []piece.Column{{Name: "a", Type: d.of(tableTypes)}}
			}
			must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
			chosen, splits, err := b.convert(t, dir, target)
			columns, query := chosen.Columns, rowsOf(splits, chosen.Columns)
			if err != nil {
				if refused++; !namesALine.MatchString(err.Error()) {
					t.Fatalf("%q is refused without a line: %v", text, err)
				}
				return
			}
			loaded++
			want, err := strict(strings.TrimPrefix(text, "\ufeff"))
			if err != nil || !utf8.ValidString(text) {
				t.Fatalf("%q was loaded, but the strict reader says: %v", text, err)
			}
			cutAsTold(want, chosen.Cuts)
			got := b.objects(t, columns, query)
			if name == "a.csv" && len(columns) == 1 { // encoding/csv passes over the blank lines that are NULL here
				empty := func(row map[string]any) bool {
					return strings.Trim(fmt.Sprint(cmp.Or(row[columns[0].Name], "")), " ") == ""
				}
				want, got = slices.DeleteFunc(want, empty), slices.DeleteFunc(got, empty)
			}
			if !slices.EqualFunc(want, got, func(want, got map[string]any) bool { return same(want, got) }) {
				t.Fatalf("%q into %v gives %v\n got: %q\nwant: %q", text, target.Has, columns, got, want)
			}
		})
	}
	// Refusing everything would pass, too.
	if t.Logf("%d files were loaded and %d refused", loaded, refused); loaded+refused >= 100 && min(loaded, refused) < (loaded+refused)/4 {
		t.Error("too few of one kind")
	}
}

var beyondMicroseconds = regexp.MustCompile(`(\.\d{6})\d+`)

// cutAsTold cuts times to microseconds, in just those columns of which the load said so.
func cutAsTold(rows []map[string]any, notes []string) {
	for _, row := range rows {
		for name, value := range row {
			isTold := slices.ContainsFunc(notes, func(note string) bool { return strings.HasPrefix(note, "column "+name+" has times") })
			if text, ok := value.(field); ok && isTold {
				row[name] = field(beyondMicroseconds.ReplaceAllString(string(text), "$1"))
			}
		}
	}
}

func (b bench) objects(t *testing.T, columns []piece.Column, query string) (objects []map[string]any) {
	if query == "" {
		return nil
	}
	var values []string
	for _, c := range columns {
		value := sqltext.Name(c.Name)
		if c.Type != "JSON" { // to_json would round the numbers in it
			value = "to_json(" + value + ")"
		}
		values = append(values, "coalesce("+value+"::VARCHAR, 'null')")
	}
	rows, err := b.db.Texts("SELECT " + strings.Join(values, ", ") + " FROM (" + query + ")")
	must(t, err)
	for _, row := range rows {
		object := map[string]any{}
		for i, c := range columns {
			object[c.Name], err = decode(row[i])
			must(t, err)
		}
		objects = append(objects, object)
	}
	return objects
}
