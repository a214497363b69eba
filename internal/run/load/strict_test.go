package load

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/kernel/duck"
	"braid/internal/lab/tier"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	os.Exit(m.Run())
}

// A bench reads files as a load does, up to the splits, without a site.
type bench struct {
	pool *kernel.Pool
	db   *duck.DB
}

func newBench(t testing.TB) bench {
	db, err := duck.Open("SET TimeZone = 'UTC'")
	if err != nil {
		t.Fatal(err)
	}
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	t.Cleanup(func() { pool.Close(); db.Close() })
	return bench{pool, db}
}

// read gives the columns of the files in a folder, and a query for their rows.
func (b bench) read(t *testing.T, dir string, target Target) ([]piece.Column, string, error) {
	chosen, splits, err := b.convert(t, dir, target)
	return chosen.Columns, rowsOf(splits, chosen.Columns), err
}

// convert gives the paths of the splits that the files in a folder become.
func (b bench) convert(t *testing.T, dir string, target Target) (_ Choice, paths []string, _ error) {
	chosen, splits, err := b.splitsOf(t, dir, target)
	for _, split := range splits {
		paths = append(paths, split.Path)
	}
	return chosen, paths, err
}

func (b bench) splitsOf(t *testing.T, dir string, target Target) (chosen Choice, all []kernel.Converted, _ error) {
	sources, err := (&finder{text: target.Text}).find([]string{dir})
	if err != nil {
		return Choice{}, nil, err
	}
	if chosen, err = Columns(t.Context(), b.pool, target, forKernel(sources)); err != nil {
		return Choice{}, nil, err
	}
	for _, batch := range pack(sources, sources, 1, 1) {
		splits, err := b.pool.Convert(t.Context(), target.Conversion(forKernel(batch.sources), chosen, t.TempDir()))
		if err != nil {
			return Choice{}, nil, err
		}
		all = append(all, splits...)
	}
	return chosen, all, nil
}

// rowsOf is a query that reads splits as a job does.
func rowsOf(splits []string, columns []piece.Column) string {
	var schema, reads []string
	for _, c := range columns {
		schema = append(schema, fmt.Sprintf("%s: {name: %[1]s, type: %s, default_value: NULL}", sqltext.Quote(c.Name), sqltext.Quote(c.Type)))
	}
	for _, split := range splits {
		reads = append(reads, fmt.Sprintf("FROM read_parquet('%s', schema = MAP {%s})", split, strings.Join(schema, ", ")))
	}
	return strings.Join(reads, " UNION ALL ")
}

// write makes a folder of files, given a name and its content, and so on. Parquet may be given as a query.
func (b bench) write(t *testing.T, files ...string) (dir string) {
	dir = filepath.Join(t.TempDir(), "in")
	for file := range slices.Chunk(files, 2) {
		path := filepath.Join(dir, file[0])
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		if strings.HasPrefix(file[1], "SELECT") {
			must(t, b.db.Exec(fmt.Sprintf("COPY (%s) TO '%s' (FORMAT parquet)", file[1], path)))
		} else {
			must(t, os.WriteFile(path, []byte(file[1]), 0o600))
		}
	}
	return dir
}

// A reading is some files, and what must come of them.
type reading struct {
	files []string // a name and its content, and so on; Parquet may be given as a query
	has   string   // the table's columns, as "a BIGINT; b DATE"
	types map[string]string
	text  textfile.Options
	// extent is how much of a text file its types are inferred from.
	extent textfile.Extent
	// want is the columns and the rows, or else a part of the error that begins with a file's name.
	want string
}

func (b bench) check(t *testing.T, cases map[string]reading) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			dir := b.write(t, c.files...)
			target := Target{Table: "t", Types: c.types, Text: c.text, Extent: c.extent}
			for column := range strings.SplitSeq(c.has, "; ") {
				if name, spelled, ok := strings.Cut(column, " "); ok {
					target.Has = append(target.Has, piece.Column{Name: name, Type: spelled})
				}
			}
			columns, query, err := b.read(t, dir, target)
			if err != nil {
				if got := strings.TrimPrefix(err.Error(), dir+"/"); !strings.HasPrefix(got, c.want) || kernel.ClassOf(err) != kernel.Input {
					t.Errorf(" got: %s (%v)\nwant: %s", got, kernel.ClassOf(err), c.want)
				}
				return
			}
			got := listed(columns, true)
			if query != "" {
				rows, err := b.db.Texts("SELECT coalesce(COLUMNS(*)::VARCHAR, '∅') FROM (" + query + ")")
				must(t, err)
				for _, row := range rows {
					got += " / " + strings.Join(row, "|")
				}
			}
			if got != c.want {
				t.Errorf(" got: %.500q\nwant: %q", got, c.want)
			}
		})
	}
}

func csvFile(content string) []string  { return []string{"a.csv", content} }
func jsonFile(content string) []string { return []string{"a.jsonl", content} }

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	w.Write([]byte(text))
	w.Close()
	return packed.String()
}

func zstandard(text string) string { return string(zstd.EncodeTo(nil, []byte(text))) }

func TestEveryLineOfACSVFileIsARowOrTheFileIsRefused(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const two = "a BIGINT, b VARCHAR / 1|x / 2|y"
	type o = textfile.Options
	gz, zst := gzipped("a,b\n1,x\n2,y\n"), zstandard("a,b\n1,x\n2,y\n")
	newBench(t).check(t, map[string]reading{
		"long first row":      {files: csvFile("a,b\n1,x,y\n2,y\n"), want: "a.csv: line 2: it has 3 fields"},
		"all rows long":       {files: csvFile("a,b\n1,x,\n2,y,\n"), want: "a.csv: line 2: it has 3 fields"},
		"short last row":      {files: csvFile("a,b\n1,x\n2"), want: "a.csv: line 3: it has only 1"},
		"after a quoted line": {files: csvFile("a,b\n1,\"x\ny\"\n2\n"), want: "a.csv: line 4: it has only 1"},
		"no final newline":    {files: csvFile("a,b\n1,x\n2,y"), want: two},
		"mixed line ends":     {files: csvFile("a,b\r\n1,x\n2,\"y\"\r\n"), want: two},
		"old Mac line ends":   {files: csvFile("a,b\r1,x\r2,y\r"), want: two},
		"semicolons":          {files: csvFile("a;b\n1,5;x\n"), want: "a VARCHAR, b VARCHAR / 1,5|x"},
		"tabs":                {files: []string{"a.tsv", "a, m\tb\n1\tx\n"}, want: "a, m BIGINT, b VARCHAR / 1|x"},
		"spaces":              {files: csvFile("a, b\n 1 , x\n ,y\n"), text: textfile.Options{TrustRows: true, Delimiter: ","}, want: "a BIGINT, b VARCHAR / 1| x / ∅|y"},
		"two delimiters":      {files: csvFile("a;b,c\n1;x,y\n"), want: "a.csv: line 1: both ';' and ','"},
		"named delimiter":     {files: csvFile("a||b,c\n1||x,y\n"), text: o{Delimiter: "||"}, want: "a BIGINT, b,c VARCHAR / 1|x,y"},
		"a title":             {files: csvFile("Report\na;b\n1;x\n"), want: "a.csv: line 2: it has ';' but the first line has no delimiter"},
		"a comment":           {files: csvFile("a,b\n# checked\n1,x\n"), want: "a.csv: line 2: it has only 1"},
		"a row with #":        {files: csvFile("a,b\n#1,x\n"), want: "a VARCHAR, b VARCHAR / #1|x"},
		"one name twice":      {files: csvFile("kg,KG\n1,2\n"), want: `a.csv: line 1: the columns "kg" and "KG" have one name`},
		"no name":             {files: csvFile(",b\n1,x\n"), want: "a.csv: line 1: column 1 has no name"},
		"replaced header":     {files: csvFile(",b\n1,x\n2,y\n"), text: o{Header: true, Columns: []string{"a", "b"}}, want: two},
		"no header":           {files: csvFile("1,x\n2,y\n"), want: `a.csv: line 1: "1" looks like a value`},
		"named columns":       {files: csvFile("1,x\n2,y\n"), text: o{Columns: []string{"a", "b"}}, want: two},
		"years as names":      {files: csvFile("a,2027\n1,2\n"), text: o{Header: true}, want: "a BIGINT, 2027 BIGINT / 1|2"},
		"two files joined":    {files: csvFile("a,b\nw,x\nB,A\ny,z\n"), want: "a.csv: line 3: it repeats the header"},
		"joined with quotes":  {files: csvFile("a,b\nw,x\n\"a\",\"b\"\ny,z\n"), want: "a.csv: line 3: it repeats the header"},
		"joined with spaces":  {files: csvFile("a,b\nw,x\na, b\ny,z\n"), want: "a.csv: line 3: it repeats the header"},
		"header among rows":   {files: csvFile("a,b\nw,x\n"), text: o{Columns: []string{"a", "b"}}, want: "a.csv: line 1: it is a header"},
		"joined with marks":   {files: csvFile("\ufeffa,b\nw,x\n\ufeffc,d\n"), want: "a.csv: line 3: it begins with a byte order mark"},
		"blank line":          {files: csvFile("a,b\n1,x\n\n2,y\n"), want: two},
		"blank last lines":    {files: csvFile("a,b\n1,x\n2,y\n\r\n\n"), want: two},
		"one column's NULL":   {files: csvFile("a\n1\n\n2\n"), want: "a BIGINT / 1 / ∅ / 2"},
		"quotes":              {files: csvFile("\"a\",b\n\"1\",\"x,\"\"y\"\"\r\nz\"\n2,\"\"\n"), want: "a BIGINT, b VARCHAR / 1|x,\"y\"\r\nz / 2|∅"},
		"unclosed quote":      {files: csvFile("a,b\n1,\"x\n2,y\n"), want: "a.csv: line 2: a quote opens here and is never closed"},
		"swallowing quote":    {files: csvFile("a,b\n1,\"x\n2,y\n3,\"z\"\n"), want: "a.csv: line 2: a quote opens here, and the next one, on line 4"},
		"inches":              {files: csvFile("a,b\n1,5\" pipe\n"), want: `a.csv: line 2: "5\" pipe" has a quote`},
		"no quotes":           {files: csvFile("a,b\n1,\"5 pipe\n"), text: o{Quote: "none"}, want: `a BIGINT, b VARCHAR / 1|"5 pipe`},
		"single quotes":       {files: csvFile("'a','b'\n1,'x'\n"), want: "a.csv: line 1: the name 'a' is in single quotes"},
		"named quote":         {files: csvFile("'a','b'\n1,'x'\n2,y\n"), text: o{Quote: "'"}, want: two},
		"backslashes":         {files: csvFile("a,b\n1,\"x\\\"y\"\n"), want: `a.csv: line 2: "y\"" follows a closing quote`},
		"named escape":        {files: csvFile("a,b\n1,\"x\\\"y\\\\\\n\"\n"), text: o{Escape: `\`}, want: `a BIGINT, b VARCHAR / 1|x"y\\n`},
		"named NULL":          {files: csvFile("a,b\nNA,\"NA\"\n,\n1,NA\n"), text: o{Nulls: []string{"NA"}}, want: "a BIGINT, b VARCHAR / ∅|NA / ∅| / 1|∅"},
		"empty strings":       {files: csvFile("a,b\n1,\"\"\n2,\n"), text: o{Nulls: []string{""}}, types: map[string]string{"b": "VARCHAR"}, want: "a BIGINT, b VARCHAR / 1| / 2|∅"},
		"UTF-8 mark":          {files: csvFile("\ufeffa,b\n1,x\n2,y\n"), want: two},
		"UTF-16 mark":         {files: csvFile("\xff\xfea\x00\n\x00\xf6\x00"), want: "a VARCHAR / ö"},
		"UTF-16":              {files: csvFile("a\x00\n\x001\x00"), want: "a.csv: line 1: it has a zero byte"},
		"half of UTF-16":      {files: csvFile("\xff\xfea\x00\n\x00\xf6"), want: "a.csv: line 2: it is not valid utf-16"},
		"Latin-1":             {files: csvFile("a\nK\xf6ln\n"), want: "a.csv: line 2: it is not UTF-8"},
		"named encoding":      {files: csvFile("a\nK\xf6ln\n"), text: o{Encoding: "Latin-1"}, want: "a VARCHAR / Köln"},
		"mixed encodings":     {files: []string{"a.csv", "a\nK\xf6ln\n", "b.csv", "a\nKöln\n"}, text: o{Encoding: "cp1252"}, want: "b.csv: line 2: it is UTF-8 and not windows-1252"},
		"compressed":          {files: []string{"a.CSV.GZ", gz, "b.csv.zst", zst}, want: two + " / 1|x / 2|y"},
		"cut gzip":            {files: []string{"a.csv.gz", gz[:len(gz)-3]}, want: "a.csv.gz: line 4: the file is cut short"},
		"cut zstd":            {files: []string{"a.csv.zst", zst[:len(zst)-6]}, want: "a.csv.zst: line 1: the file is cut short"},
		"zstd cut to nothing": {files: []string{"a.csv.zst", ""}, want: "a.csv.zst: line 1: the file is cut short"},
		"empty files":         {files: []string{"a.csv", "", "b.csv", "a,b\n", "c.jsonl", "\n"}, want: `a "NULL", b "NULL"`},
		"another order":       {files: []string{"a.csv", "a,b\n1,x\n", "b.csv", "B;a\ny;2\n"}, want: two},
		"other columns":       {files: []string{"a.csv", "a\n1\n", "b.csv", "c\n2\n", "c.csv", "a,c\n3,4\n"}, want: "a BIGINT, c BIGINT / 1|∅ / ∅|2 / 3|4"},
		"unrelated files":     {files: []string{"d=1/a.csv", "a,d\n1,1\n", "d=1/b.jsonl", `{"c":2,"d":1}`}, want: "d=1/b.jsonl: its columns (c, d) have none in common with those of "},
		"unrelated to table":  {files: []string{"d=1/a.parquet", "SELECT 1 AS b"}, has: "a BIGINT; d BIGINT", want: "d=1/a.parquet: its columns (b) have none in common with those of table t (a)"},
	})
}

func TestEveryLineOfAJSONFileIsARowOrTheFileIsRefused(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	early := strings.Repeat(`{"a":null,"s":{"x":null}}`+"\n", 30_000)
	var manyKeys string
	for i := range 300 {
		manyKeys += fmt.Sprintf(`"k%d":%[1]d,`, i)
	}
	b := newBench(t)
	b.check(t, map[string]reading{
		"types": {files: jsonFile(`{"n":1,"s":"1","b":true,"d":"2027-01-04","l":[1,2.5],"o":{"x":"\u00f6\n"},"j":1}` + "\n" + `{"j":"x","l":[],"o":{}}`),
			want: `n BIGINT, s VARCHAR, b BOOLEAN, d DATE, l DOUBLE[], o STRUCT(x VARCHAR), j JSON / 1|1|true|2027-01-04|[1.0, 2.5]|{'x': 'ö` + "\n" + `'}|1 / ∅|∅|∅|∅|[]|{'x': NULL}|"x"`},
		"empty object":       {files: jsonFile("{\"a\":\"\"}\r\n{}\n"), want: "a VARCHAR /  / ∅"},
		"only empty objects": {files: jsonFile("{}\n"), want: "a.jsonl: line 1: no object in the file has a key"},
		"one key twice":      {files: jsonFile("{\"a\":1}\n{\"a\":{\"b\":1,\"b\":2}}"), want: `a.jsonl: line 2: the key "b" is there twice`},
		"keys by case":       {files: jsonFile("{\"a\":1}\n{\"A\":2}"), want: `a.jsonl: line 2: the keys "a" and "A" are one name`},
		"inner keys by case": {files: jsonFile(`{"m":{"a":1,"A":2}}`), want: "m MAP(VARCHAR, BIGINT) / {a=1, A=2}"},
		"an empty key":       {files: jsonFile(`{"":1}`), want: `a.jsonl: line 1: the key "" cannot be`},
		"no object":          {files: jsonFile("{\"a\":1}\nnull\n"), want: `a.jsonl: line 2: "null" is out of place`},
		"two on a line":      {files: jsonFile(`{"a":1}{"a":2}`), want: "a BIGINT / 1 / 2"},
		"pretty":             {files: jsonFile("{\n \"a\": 1\n}\n"), want: "a BIGINT / 1"},
		"an array":           {files: []string{"a.json", `[{"a":1}]`}, want: "a BIGINT / 1"},
		"cut short":          {files: jsonFile("{\"a\":1}\n{\"a\":\"x"), want: "a.jsonl: line 2: it ends before"},
		"nan":                {files: jsonFile(`{"a":NAN}`), want: "a.jsonl: line 1: it is not JSON at byte 6"},
		"blank line":         {files: jsonFile("{\"a\":1}\n\n{\"a\":2}"), want: "a BIGINT / 1 / 2"},
		"big numbers":        {files: jsonFile(`{"a":18446744073709551617,"l":[18446744073709551617]}`), want: "a HUGEINT, l HUGEINT[] / 18446744073709551617|[18446744073709551617]"},
		"a big one rounded":  {files: jsonFile("{\"l\":[0.5]}\n{\"l\":[9007199254740993]}"), want: `a.jsonl: line 2: "9007199254740993" in column "l" does not fit DOUBLE`},
		"a field more":       {files: jsonFile(`{"s":{"Y":1}}`), has: "s STRUCT(x DATE)", want: "s STRUCT(x DATE, Y BIGINT) / {'x': NULL, 'Y': 1}"},
		"a field rounded":    {files: jsonFile(`{"s":{"x":1.5}}`), has: "s STRUCT(x BIGINT)", want: `a.jsonl: line 1: "1.5" in column "s" does not fit BIGINT`},
		"the remedy for that": {files: jsonFile(`{"s":{"x":1.5}}`), has: "s STRUCT(x BIGINT)", types: map[string]string{"s": "STRUCT(x DECIMAL(38,19))"},
			want: "s STRUCT(x DECIMAL(38,19)) / {'x': 1.5000000000000000000}"},
		"a field left out": {files: jsonFile(`{"s":{"x":1,"y":2}}`), types: map[string]string{"s": "STRUCT(x INT)"}, want: `a.jsonl: line 1: the key "y" has no place`},
		"no struct":        {files: jsonFile(`{"s":5}`), has: "s STRUCT(x BIGINT)", want: `a.jsonl: line 1: "5" in column "s" does not fit STRUCT`},
		"into text":        {files: jsonFile("{\"a\":1.50}\n{\"a\":{\"b\": 1}}"), has: "a VARCHAR", types: map[string]string{"a": "VARCHAR"}, want: `a VARCHAR / 1.50 / {"b": 1}`},
	})
	for name, c := range map[string]struct{ content, query, want string }{
		"late keys":    {early + `{"s":{"y":2},"b":3}`, "max(s.y) + max(b)", "5"},
		"keys as data": {`{"m":{` + manyKeys + `"z":0}}`, "typeof(m) || m['k299']", "MAP(VARCHAR, BIGINT)299"},
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "a.jsonl"), []byte(c.content), 0o600))
		_, query, err := b.read(t, dir, Target{})
		must(t, err)
		if rows, err := b.db.Texts("SELECT " + c.query + " FROM (" + query + ")"); err != nil || rows[0][0] != c.want {
			t.Errorf("%s: got %v and %v, want %s", name, rows, err, c.want)
		}
	}
}

func TestNoValueIsRoundedOrCut(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	as := func(spelled string) map[string]string { return map[string]string{"a": spelled} }
	parquet := func(value string) []string { return []string{"a.parquet", "SELECT " + value + " AS a"} }
	many := "a\n" + strings.Repeat("1\n", 30_000)
	european := textfile.Options{DateFormats: []string{"%d/%m/%Y", "%d/%m/%Y %H:%M"}}
	b := newBench(t)
	b.check(t, map[string]reading{
		"codes": {files: csvFile("a,b,c,d,e,f\n01067,+49,0x1F,no,T,01/02/2027\n20095,7,8,yes,F,13/02/2027\n"),
			want: "a VARCHAR, b VARCHAR, c VARCHAR, d VARCHAR, e VARCHAR, f VARCHAR / 01067|+49|0x1F|no|T|01/02/2027 / 20095|7|8|yes|F|13/02/2027"},
		"times": {files: csvFile("a,b,c,d,e\n2027-1-4,2027-01-04T03:00:00+02:00,2027-01-04 03:00:00.123456789,03:04,2027-01-04T03:00+0100\n2027-01-04 03:00,2027-01-04T03:00Z,,,\n"),
			want: "a TIMESTAMP, b TIMESTAMP WITH TIME ZONE, c TIMESTAMP_NS, d TIME, e TIMESTAMP WITH TIME ZONE / 2027-01-04 00:00:00|2027-01-04 01:00:00+00|2027-01-04 03:00:00.123456789|03:04:00|2027-01-04 02:00:00+00" +
				" / 2027-01-04 03:00:00|2027-01-04 03:00:00+00|∅|∅|∅"},
		"no such day":         {files: csvFile("a\n2027-02-30\n"), has: "a DATE", want: `a.csv: line 2: "2027-02-30" in column "a" does not fit DATE`},
		"named date formats":  {files: csvFile("a,b\n01/02/2027,13/02/2027 00:00\n"), text: european, want: "a DATE, b TIMESTAMP / 2027-02-01|2027-02-13 00:00:00"},
		"a day first":         {files: csvFile("a\n01-02-27\n"), has: "a DATE", want: `a.csv: line 2: "01-02-27" in column "a" does not fit DATE`},
		"a time in a date":    {files: csvFile("a\n2027-01-04 03:00:00\nx\n"), has: "a DATE", want: `a.csv: line 2: "2027-01-04 03:00:00" in column "a" does not fit DATE: its time of day`},
		"a zone":              {files: csvFile("a\n2027-01-04 03:00:00Z\n2027-01-04 03:00:00+02\n"), has: "a TIMESTAMP", types: map[string]string{"a": "TIMESTAMP"}, want: `a.csv: line 3: "2027-01-04 03:00:00+02" in column "a" does not fit TIMESTAMP: its time zone`},
		"picoseconds":         {files: csvFile("a\n2027-01-04 03:00:00.1234567891Z\n"), has: "a TIMESTAMP WITH TIME ZONE", want: `a.csv: line 2: "2027-01-04 03:00:00.1234567891Z" in column "a" does not fit`},
		"a late code":         {files: csvFile(many + "007\n"), want: `a.csv: line 30002: "007" in column "a" does not fit BIGINT: its leading zero`},
		"a later code":        {files: csvFile("a\n01067\n"), has: "a BIGINT", want: `a.csv: line 2: "01067" in column "a" does not fit BIGINT: its leading zero`},
		"zeros allowed":       {files: csvFile("a\n01067\n"), has: "a BIGINT", types: as("BIGINT"), want: "a BIGINT / 1067"},
		"a fraction":          {files: csvFile("a\n2.0\n1.5\n"), types: as("INT"), want: `a.csv: line 3: "1.5" in column "a" does not fit INTEGER: it would be rounded`},
		"out of range":        {files: []string{"a.csv", "a\n1\n", "b.csv", "a\n1\n300\n"}, types: as("TINYINT"), want: `b.csv: line 3: "300" in column "a" does not fit TINYINT`},
		"money stays exact":   {files: csvFile("a\n1.50\n"), has: "a DECIMAL(10,2)", want: "a DECIMAL(10,2) / 1.50"},
		"a third decimal":     {files: csvFile("a\n1.505\n"), has: "a DECIMAL(10,2)", want: `a.csv: line 2: "1.505" in column "a" does not fit DECIMAL(10,2)`},
		"printed doubles":     {files: csvFile("a\n0.30000000000000004\n1.000000000000000056e-01\nNaN\n"), want: "a DOUBLE / 0.30000000000000004 / 0.1 / nan"},
		"a long decimal":      {files: csvFile("a\n12345678901234567.89\n"), want: `a.csv: line 2: "12345678901234567.89" in column "a" does not fit DOUBLE`},
		"rounding allowed":    {files: csvFile("a\n12345678901234567.89\n"), types: as("DOUBLE"), want: "a DOUBLE / 1.2345678901234568e+16"},
		"beyond a double":     {files: csvFile("a\n1e999\n"), want: `a.csv: line 2: "1e999" in column "a" does not fit DOUBLE`},
		"ids among doubles":   {files: csvFile("a\n9007199254740993\n"), has: "a DOUBLE", want: `a.csv: line 2: "9007199254740993" in column "a" does not fit DOUBLE`},
		"declared, but wider": {files: csvFile("a\n9007199254740993\n"), has: "a DOUBLE", types: as("BIGINT"), want: `a.csv: line 2: "9007199254740993" in column "a" does not fit DOUBLE`},
		"a list's element":    {files: csvFile("a\n[1]\n[1.5]\n"), has: "a BIGINT[]", want: `a.csv: line 3: "[1.5]" in column "a" does not fit BIGINT[]`},
		"a list":              {files: csvFile("a\n\"[x, y]\"\n"), has: "a VARCHAR[]", want: "a VARCHAR[] / [x, y]"},

		"Parquet rounded":      {files: parquet("unnest([1.0, 1.5])::DOUBLE"), types: as("BIGINT"), want: `a.parquet: row 2: "1.5" in column "a" would change as BIGINT`},
		"Parquet text rounded": {files: parquet("unnest(['01', '1.5'])"), types: as("BIGINT"), want: `a.parquet: row 2: "1.5" in column "a" would change as BIGINT`},
		"Parquet ids":          {files: parquet("9007199254740993"), has: "a DOUBLE", want: `a.parquet: row 1: "9007199254740993" in column "a" would change as DOUBLE`},
		"Parquet times":        {files: parquet("TIMESTAMP '2027-01-04 03:00:00'"), types: as("DATE"), want: `a.parquet: row 1: "2027-01-04 03:00:00" in column "a" would change as DATE`},
		"Parquet widened":      {files: parquet("1.25"), has: "a DOUBLE", types: map[string]string{"a": "DOUBLE"}, want: "a DOUBLE / 1.25"},
		"Parquet fields":       {files: parquet("[{y: 1, z: NULL}]"), has: "a STRUCT(x DATE, z DATE)[]", want: "a STRUCT(x DATE, z DATE, y INTEGER)[] / [{'x': NULL, 'z': NULL, 'y': 1}]"},
		"Parquet field lost":   {files: parquet("{x: 1, y: 2}"), types: as("STRUCT(x INT)"), want: `a.parquet: row 1: "{'x': 1, 'y': 2}" in column "a" would change`},

		"a folder agrees":        {files: []string{"h=07/a.csv", "a,h\n1,7\n2,\n", "h=07/b.parquet", "SELECT 3 AS a, 7 AS h"}, want: "a BIGINT, h BIGINT / 1|7 / 2|7 / 3|7"},
		"a folder clashes":       {files: []string{"d=2027-01-04/a.csv", "a,D\n1,2027-01-04\n2,2027-01-03\n"}, want: `d=2027-01-04/a.csv: line 3: "2027-01-03" in column "D" differs from the folder's '2027-01-04'`},
		"Parquet and its folder": {files: []string{"d=1/a.parquet", "SELECT 1 AS a, 2 AS d"}, want: `d=1/a.parquet: row 1: "2" in column "d" differs from the folder's '1'`},
		"a folder for NULL":      {files: []string{"d=__HIVE_DEFAULT_PARTITION__/a.csv", "a\n1\n"}, has: "a BIGINT; d DATE", want: "a BIGINT, d DATE / 1|∅"},
		"a short date":           {files: []string{"d=2027-1-4/a.csv", "a\n1\n"}, want: `d=2027-1-4/a.csv: in the folder d=2027-1-4, the date "2027-1-4" is not written like`},
		"a folder rounded":       {files: []string{"d=1.5/a.csv", "a\n1\n"}, has: "a BIGINT; d BIGINT", want: `d=1.5/a.csv: in the folder d=1.5, "1.5" in column "d" does not fit BIGINT`},
		"one column twice":       {files: []string{"d=1/d=2/a.csv", "a\n1\n"}, want: "d=1/d=2/a.csv: the folders d=1/d=2 do not each give one column a value"},
	})
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "a.csv"), []byte(many+"1.5\n"), 0o600))
	if columns, _, err := b.read(t, dir, Target{}); err != nil || columns[0].Type != "DOUBLE" {
		t.Errorf("a late fraction gives %v and %v", columns, err)
	}
}

func TestDigitsAreCountedAtTheTypesOwnPrecision(t *testing.T) {
	t.Parallel()
	text := func(value string) []string { return []string{"a.parquet", "SELECT '" + value + "' AS a"} }
	as := func(spelled string) map[string]string { return map[string]string{"a": spelled} }
	const refused = "a.csv: line 2: "
	newBench(t).check(t, map[string]reading{
		"beside a FLOAT":       {files: []string{"a.parquet", "SELECT 0.5::FLOAT AS a", "b.csv", "a\n123456789\n"}, want: "a DOUBLE / 0.5 / 123456789.0"},
		"a FLOAT far down":     {files: csvFile("k,a\n" + strings.Repeat("1,\n", 21_000) + "1,0.1\n1,123456789\n"), has: "a FLOAT", extent: textfile.Sample, want: `a.csv: line 21003: "123456789" in column "a" does not fit FLOAT`},
		"an id in a list":      {files: csvFile("a\n[9007199254740993]\n"), has: "a DOUBLE[]", want: refused},
		"an id allowed":        {files: csvFile("a\n[9007199254740993]\n"), types: as("DOUBLE[]"), want: "a DOUBLE[] / [9007199254740992.0]"},
		"doubles in a list":    {files: csvFile("a\n\"[0, -1.50, 1e300, nan, NULL, 9007199254740992, 0.30000000000000004]\"\n"), has: "a DOUBLE[]", want: "a DOUBLE[] / [0.0, -1.5, 1e+300, nan, NULL, 9007199254740992.0, 0.30000000000000004]"},
		"floats in a list":     {files: csvFile("a\n\"[0.1, 100]\"\n"), has: "a FLOAT[]", want: "a FLOAT[] / [0.1, 100.0]"},
		"an id among floats":   {files: csvFile("a\n[123456789]\n"), has: "a FLOAT[]", want: refused},
		"a code in a list":     {files: csvFile("a\n[01067]\n"), has: "a BIGINT[]", want: refused},
		"an id deep down":      {files: csvFile("a\n{'m': {k=[9007199254740993]}}\n"), has: "a STRUCT(m MAP(VARCHAR, DOUBLE[]))", want: refused},
		"a number deep down":   {files: csvFile("a\n{'m': {k=[2.5]}}\n"), has: "a STRUCT(m MAP(VARCHAR, DOUBLE[]))", want: "a STRUCT(m MAP(VARCHAR, DOUBLE[])) / {'m': {k=[2.5]}}"},
		"nanoseconds in lists": {files: csvFile("a\n['2027-01-04 03:00:00.123456789']\n"), has: "a TIMESTAMP[]", want: refused},
		"long money":           {files: text("12345678901234567.891"), types: as("DECIMAL(20,2)"), want: `a.parquet: row 1: "12345678901234567.891" in column "a" would change`},
		"long money that fits": {files: text("12345678901234567.890"), types: as("DECIMAL(20,2)"), want: "a DECIMAL(20,2) / 12345678901234567.89"},
		"a long fraction":      {files: text("9007199254740992.5"), types: as("BIGINT"), want: `a.parquet: row 1: "9007199254740992.5" in column "a" would change`},
	})
}

func TestAFoldersValueIsKeptOrRefused(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	in := func(folder string) []string { return []string{folder + "/a.csv", "a\n1\n"} }
	newBench(t).check(t, map[string]reading{
		"a postcode":          {files: in("zip=01067"), has: "a BIGINT; zip BIGINT", want: `zip=01067/a.csv: in the folder zip=01067, "01067" in column "zip" does not fit BIGINT: its leading zero`},
		"a postcode allowed":  {files: in("zip=01067"), has: "a BIGINT; zip BIGINT", types: map[string]string{"zip": "BIGINT"}, want: "a BIGINT, zip BIGINT / 1|1067"},
		"a postcode in rows":  {files: []string{"zip=1067/a.csv", "a,zip\n1,01067\n"}, want: `zip=1067/a.csv: line 2: "01067" in column "zip" does not fit BIGINT`},
		"the same, Parquet":   {files: []string{"zip=1067/a.parquet", "SELECT 1 AS a, '01067' AS zip"}, want: `zip=1067/a.parquet: row 1: "01067" in column "zip" differs`},
		"an exponent":         {files: in("code=1e3"), has: "a BIGINT; code BIGINT", want: `code=1e3/a.csv: in the folder code=1e3, "1e3" is not written as a whole number`},
		"a point":             {files: in("code=1.0"), has: "a BIGINT; code BIGINT", want: `code=1.0/a.csv: in the folder code=1.0, "1.0" is not written as a whole number`},
		"an exponent allowed": {files: in("code=1e3"), has: "a BIGINT; code BIGINT", types: map[string]string{"code": "BIGINT"}, want: "a BIGINT, code BIGINT / 1|1000"},
		"an hour":             {files: []string{"scan_hour=07/a.csv", "a,scan_hour\n1,07\n"}, has: "a BIGINT; scan_hour BIGINT", want: "a BIGINT, scan_hour BIGINT / 1|7"},
		"nanoseconds":         {files: in("t=2027-01-04 03:00:00.123456789"), has: "a BIGINT; t TIMESTAMP", want: "t=2027-01-04 03:00:00.123456789/a.csv: in the folder"},
		"a NUL":               {files: in("c=a%00b"), want: "a BIGINT, c VARCHAR / 1|a\x00b"},
		"a backslash":         {files: in(`c=a\b`), want: `a BIGINT, c VARCHAR / 1|a\b`},
	})
}

func TestAParquetColumnIsFoundHoweverItIsSpelled(t *testing.T) {
	t.Parallel()
	// These were written by pyarrow, since DuckDB cannot write such names.
	foreign := func(name string) []string {
		content, err := os.ReadFile("testdata/" + name + ".parquet")
		must(t, err)
		return []string{"a.parquet", string(content)}
	}
	newBench(t).check(t, map[string]reading{
		"another case": {files: []string{"d=1/a.parquet", `SELECT 1 AS id, 5 AS "цена"`}, has: "id BIGINT; Цена BIGINT; d BIGINT", want: "id BIGINT, Цена BIGINT, d BIGINT / 1|5|1"},
		"both cases": {files: []string{"a.parquet", `SELECT 1 AS "Ü"`, "b.parquet", `SELECT 2 AS "ü", 7 AS n`, "c.parquet", `SELECT 3 AS "Ü"`},
			want: "Ü INTEGER, n INTEGER / 1|∅ / 2|7 / 3|∅"},
		"both in a file": {files: []string{"a.parquet", `SELECT 1 AS "Ü", 2 AS "ü"`}, want: `a.parquet: the columns "Ü" and "ü" have one name`},
		"both, and another case": {files: []string{"a.parquet", `SELECT 4 AS "Цена"`, "b.parquet", `SELECT 1 AS "Ü", 2 AS "ü", 5 AS "цена"`},
			want: `b.parquet: the columns "Ü" and "ü" have one name`},
		"both, in a table":          {files: []string{"a.parquet", `SELECT 1 AS "Ü", 2 AS "ü"`}, has: "Ü INTEGER; ü INTEGER", want: `a.parquet: the columns "Ü" and "ü" have one name`},
		"a made-up name":            {files: foreign("unnamed"), want: "C0 BIGINT, kg BIGINT / 77|5"},
		"both in ASCII":             {files: foreign("namesakes"), want: `a.parquet: the columns "kg" and "KG" have one name`},
		"both in ASCII, in a table": {files: foreign("namesakes"), has: "C0 BIGINT; kg BIGINT; KG_1 BIGINT", want: `a.parquet: the columns "kg" and "KG" have one name`},
		"both in a struct":          {files: foreign("namesake_fields"), want: `a.parquet: the columns "s.list.element.a" and "s.list.element.A" have one name`},
		"one name at several levels": {files: []string{"a.parquet", `SELECT {'a': {'A': 1}, 'b': {'a': 2}} AS a, 3 AS b`},
			want: "a STRUCT(a STRUCT(A INTEGER), b STRUCT(a INTEGER)), b INTEGER / {'a': {'A': 1}, 'b': {'a': 2}}|3"},
	})
}

func TestUTF8IsRefusedUnderAnyOtherEncoding(t *testing.T) {
	t.Parallel()
	const cities, refused = "id,city\n1,東京\n2,大阪\n", "a.csv: line 1: it is UTF-8 and not "
	newBench(t).check(t, map[string]reading{
		"Shift JIS":       {files: csvFile(cities), text: textfile.Options{Encoding: "shift_jis"}, want: refused},
		"GBK":             {files: csvFile(cities), text: textfile.Options{Encoding: "gbk"}, want: refused},
		"UTF-16":          {files: csvFile("id,kg\n1,2\n"), text: textfile.Options{Encoding: "utf-16le"}, want: refused},
		"only ASCII":      {files: csvFile("id\n1\n"), text: textfile.Options{Encoding: "gbk"}, want: "id BIGINT / 1"},
		"UTF-8 by chance": {files: csvFile("word\n\xd2\xbb\n\xb6\xfe\n"), text: textfile.Options{Encoding: "gbk"}, want: "word VARCHAR / 一 / 二"},
	})
}

func TestFilesOfATableWithALogAreRefused(t *testing.T) {
	folder(t, "delta/day=1/a.csv", "delta/_delta_log/0.json", "lake/hudi/a.csv", "lake/hudi/.hoodie/hoodie.properties",
		"ice/data/day=1/a.csv", "ice/metadata/v1.metadata.json", "links/ok.csv", "plain/metadata/a.csv", "plain/_old/_delta_log/0.json",
		"stream/day=1/a.csv", "stream/_spark_metadata/0")
	must(t, os.Symlink("../delta/day=1/a.csv", "links/a.csv"))
	must(t, os.Symlink("ice/data", "data"))
	must(t, os.Symlink("../plain", "delta/out"))
	for path, want := range map[string]string{
		"delta": "delta is a Delta", "delta/day=1/a.csv": "delta is a Delta", "delta/_delta_log": "delta is a Delta", "links": "delta is a Delta", "delta/out": "delta is a Delta",
		"lake": "hudi is a Hudi", "ice": "ice is an Iceberg", "data/day=1": "ice is an Iceberg", "plain": "<nil>",
		"stream": "stream is a Spark Structured Streaming", "stream/day=1/a.csv": "stream is a Spark Structured Streaming",
	} {
		if _, err := new(finder).find([]string{path}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", path, err, want)
		}
	}
}

func TestParquetThatDuckDBWouldChangeIsRefused(t *testing.T) {
	t.Parallel()
	// These were written by pyarrow, since DuckDB cannot write them.
	foreign := func(name string) []string {
		content, err := os.ReadFile("testdata/" + name + ".parquet")
		must(t, err)
		return []string{"a.parquet", string(content)}
	}
	b := newBench(t)
	b.check(t, map[string]reading{
		"76 digits":          {files: foreign("decimal76"), want: `a.parquet: column "s" has decimals of 76 digits`},
		"76 digits allowed":  {files: foreign("decimal76"), types: map[string]string{"s": "STRUCT(x DOUBLE)"}, want: "n BIGINT, s STRUCT(x DOUBLE) / 1|{'x': 1.2345678901234568e+16}"},
		"INT96":              {files: foreign("int96"), want: `a.parquet: row 2: column "x" has nanoseconds`},
		"INT96 in a list":    {files: foreign("int96-list"), want: `a.parquet: row 2: column "x" has nanoseconds`},
		"INT96 allowed":      {files: foreign("int96"), types: map[string]string{"x": "TIMESTAMP"}, want: "x TIMESTAMP / 2027-01-04 23:30:00.123456 / 2027-01-04 23:30:00.123456"},
		"a duration":         {files: foreign("duration"), want: `a.parquet: column "x" is a duration in us`},
		"a duration allowed": {files: foreign("duration"), types: map[string]string{"x": "BIGINT"}, want: "x BIGINT / 1000000"},
	})
}

func TestALoadSaysThatAFileMayHaveBeenCutInsideItsLastValue(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	for _, c := range []struct {
		name, content string
		warns         bool
	}{
		{"b.csv", "a,b\n1,23", true}, {"b.csv", "a,b\r\n1,234\r\n", false}, {"b.csv", "\xff\xfea\x00\n\x001\x00\n\x00", false},
		{"b.csv.gz", gzipped("a,b\n1,23"), false}, {"b.jsonl", `{"a": 1}`, false},
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(dir+"/a.csv", []byte("a,b\n5,6\n"), 0o600))
		must(t, os.WriteFile(dir+"/"+c.name, []byte(c.content), 0o600))
		chosen, err := Columns(t.Context(), b.pool, Target{}, []kernel.Source{{Path: dir + "/a.csv"}, {Path: dir + "/" + c.name}})
		must(t, err)
		if strings.Contains(fmt.Sprint(chosen.Gaps), c.name+" does not end with a line break") != c.warns {
			t.Errorf("%q gave %q", c.content, chosen.Gaps)
		}
	}
}

func TestAParquetPageThatDoesNotMatchItsCRCIsRefused(t *testing.T) {
	t.Parallel()
	sound, err := os.ReadFile("testdata/crc.parquet") // pyarrow wrote it, with no compression and no statistics
	must(t, err)
	newBench(t).check(t, map[string]reading{
		"sound":   {files: []string{"[a].parquet", string(sound)}, want: "city VARCHAR / Lyon / Kiel"},
		"damaged": {files: []string{"[a].parquet", strings.Replace(string(sound), "Kiel", "Kiem", 1)}, want: `[a].parquet: a page of its column "city" does not match its checksum`},
	})
}

func TestParquetFilesThatWereJoinedEndToEndAreRefused(t *testing.T) {
	t.Parallel()
	sound, err := os.ReadFile("testdata/crc.parquet")
	must(t, err)
	empty, err := os.ReadFile("testdata/no_rows.parquet") // it has no row group
	must(t, err)
	newBench(t).check(t, map[string]reading{
		"the last is empty": {files: []string{"a.parquet", string(sound) + string(empty)}, want: "a.parquet: it is several Parquet files"},
		"joined":            {files: []string{"a.parquet", string(sound) + string(sound)}, want: "a.parquet: it is several Parquet files"},
	})
}

func TestAnExponentCostsAnExactNumberNoDigits(t *testing.T) {
	t.Parallel()
	newBench(t).check(t, map[string]reading{
		"zeros after the point": {files: csvFile("a\n0.02283e3\n-0.00000000001517e12\n"), has: "a DECIMAL(4,2)", want: "a DECIMAL(4,2) / 22.83 / -15.17"},
		"usual spellings":       {files: csvFile("a\n1.2E+1\n5e-2\n0E-2\n.5e1\n5.e0\n"), has: "a DECIMAL(4,2)", want: "a DECIMAL(4,2) / 12.00 / 0.05 / 0.00 / 5.00 / 5.00"},
		"an integer":            {files: csvFile("a\n0.00000000000000000000123e23\n"), types: map[string]string{"a": "BIGINT"}, want: "a BIGINT / 123"},
		"in a list":             {files: jsonFile(`{"a":[0.02283e3]}`), has: "a DECIMAL(4,2)[]", want: "a DECIMAL(4,2)[] / [22.83]"},
		"too large":             {files: csvFile("a\n1e30000\n"), has: "a DECIMAL(4,2)", want: `a.csv: line 2: "1e30000" in column "a" does not fit`},
		"in a folder":           {files: []string{"d=0.02283e3/a.csv", "a\n1\n"}, has: "a BIGINT; d DECIMAL(4,2)", want: "d=0.02283e3/a.csv: in the folder"},
	})
}
