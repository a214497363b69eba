package load

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/textfile"
)

func TestLinesThatAreNoRowsArePassedOverOrNamed(t *testing.T) {
	t.Parallel()
	type o = textfile.Options
	const two = "a BIGINT, b VARCHAR / 1|x / 2|y"
	const hint = `; if lines that begin with # are comments, add --comment '#'`
	hash, w3c := o{Comment: "#"}, o{Format: "w3c"}
	newBench(t).check(t, map[string]reading{
		"blank lines":           {files: csvFile("\n \na,b\n\n1,x\n  \r\n2,y\n"), want: two},
		"blank, without header": {files: csvFile("\n1;x\n\n2;y\n"), text: o{Columns: []string{"a", "b"}}, want: two},
		"a row of NULLs":        {files: csvFile("a b\n \n1 x\n"), text: o{Delimiter: " "}, want: "a BIGINT, b VARCHAR / ∅|∅ / 1|x"},
		"line ends in quotes":   {files: csvFile("a,b\r1,\"x\ny\rz\"\r"), want: "a BIGINT, b VARCHAR / 1|x\ny\rz"},
		"a CR in a name":        {files: csvFile("\"a\rc\",b\n1,x\n"), want: "a\rc BIGINT, b VARCHAR / 1|x"},
		"Python on Windows":     {files: csvFile("a,b\r\r\n1,x\r\r\n2,y\r\r\n"), want: two},
		"LF after CR":           {files: csvFile("a\r1\n2\r"), want: "a.csv: line 2: a lone carriage return and a line feed"},
		"CR after LF":           {files: csvFile("a\n1\r2\n"), want: "a.csv: line 2: a lone carriage return and a line feed"},
		"sep":                   {files: csvFile("\ufeffsep=:\r\na:b\r\n1:x\r\n2:y\r\n"), want: two},
		"sep, without header":   {files: csvFile("\"sep=,\"\n1,x\n2,y\n"), text: o{Columns: []string{"a", "b"}}, want: two},
		"sep and a header":      {files: csvFile("sep=,\na,c\n1,x\n"), text: o{Columns: []string{"a", "b"}}, want: `a.csv: line 2: it has "a" where --columns`},
		"sep against the flag":  {files: csvFile("sep=;\na;b\n"), text: o{Delimiter: ","}, want: `a.csv: line 1: it names the delimiter ";"`},
		"comments":              {files: csvFile("# 5\" pipes, all\r#\ra,b\r1,x\r# more\r2,y\r"), text: hash, want: two},
		"no comment in quotes":  {files: csvFile("a,b\n\"#1\",\"x\n#y\"\n"), text: hash, want: "a VARCHAR, b VARCHAR / #1|x\n#y"},
		"a row behind one":      {files: csvFile("a,b\n# c\r1,x\n"), text: hash, want: "a.csv: line 2: a lone carriage return"},
		"a name with #":         {files: csvFile("#a,b\n1,x\n"), want: "#a BIGINT, b VARCHAR / 1|x"},
		"a comment, not named": {files: csvFile("# exported\na,b\n"),
			want: `a.csv: line 2: it has ',' but the first line has no delimiter; remove any title above the header, or add --delimiter "," if the file has one column` + hint},
		"a title":      {files: csvFile("Report,,\na,b,c\n"), want: "a.csv: line 1: column 2 has no name; remove any title above the header"},
		"CloudFront":   {files: []string{"E2.ab.gz", gzipped("#Version: 1.0\n#Fields: n cs(Host)\n1\tx y, z\n-\t-\n")}, text: w3c, want: "n BIGINT, cs(Host) VARCHAR / 1|x y, z / ∅|∅"},
		"IIS":          {files: []string{"u.log", "#Software: IIS\r\n#Fields: a b\r\n1 x\r\n#Date: 2027\r\n#Fields: a b\r\n2 y\r\n"}, text: w3c, want: two},
		"other fields": {files: []string{"u.log", "#Fields: a b\n1 2\n#Fields: b a\n3 4\n"}, text: w3c, want: "u.log: line 3: it names other fields"},
		"no fields":    {files: []string{"u.log", "#Version: 1.0\n1 2\n"}, text: w3c, want: "u.log: line 2: no #Fields: line"},

		"braces in strings": {files: jsonFile(`{"a":"}{\"\\"} {"a":"]"}` + "\r" + `{"a":"{"}`), want: `a VARCHAR / }{"\ / ] / {`},
		"a brace at an end": {files: jsonFile("{\"s\":{\"x\":1}\n,\"a\":2}{\"a\":3}"), want: "s STRUCT(x BIGINT), a BIGINT / {'x': 1}|2 / ∅|3"},
		"several arrays":    {files: jsonFile(`[] [{"a":1,"b":"x"}]` + "\n" + `[{"a":2,"b":"y"}]`), want: two},
		"a cut array":       {files: jsonFile("[\n{\"a\":1},\n{\"a\":2}\n"), want: "a.jsonl: line 3: the file ends before its array"},
		"a cut line":        {files: jsonFile("{\"a\":1}\n{\"a\":\n{\"a\":2}\n{\"a\":3}\n"), want: "a.jsonl: line 2: it is not JSON"},
		"a cut string":      {files: jsonFile(`{"a":"x{"a":"y"}`), want: "a.jsonl: line 1: it is not JSON"},
		"lists as rows":     {files: jsonFile(`[[1,2]]`), want: `a.jsonl: line 1: "[1,2]]" is out of place`},
		"no bracket":        {files: jsonFile(`{"a":1},{"a":2}]`), want: `a.jsonl: line 1: ",{\"a\":2}]" is out of place`},
		"no comma":          {files: jsonFile(`[{"a":1}{"a":2}]`), want: `a.jsonl: line 1: "{\"a\":2}]" is out of place`},
	})
}

// Each file is several times the reader's buffer, whose ends fall inside numbers, escapes and characters.
func TestEveryFramingGivesTheRowsAndTheSampleOfTheCleanFile(t *testing.T) {
	t.Parallel()
	var objects, rows []string
	for i := range 2000 {
		text := strings.Repeat("東京", 1+i%23+20_000*(i/1999))
		objects, rows = append(objects, fmt.Sprintf(`{"n":%d.5,"s":{"t":"%s\"}\\"}}`, i, text)), append(rows, fmt.Sprintf("%d,%s", i, text))
	}
	array, csv := "["+strings.Join(objects, ",")+"]", "n,t\n"+strings.Join(rows, "\n")+"\n"
	indented, err := json.MarshalIndent(json.RawMessage(array), "", "\t")
	must(t, err)
	b, text := newBench(t), textfile.Options{Comment: "#"}
	for name, framings := range map[string][]string{
		"a.json": {strings.Join(objects, "\n"), strings.Join(objects, ""), strings.Join(objects, "\r"), strings.Join(objects, "\n\n"), array, string(indented)},
		"a.csv":  {csv, "\ufeffsep=,\n" + csv, "# a\n \n" + csv + "# b\n", strings.ReplaceAll(csv, "\n", "\r"), strings.ReplaceAll(csv, "\n", "\n\n")},
	} {
		var clean string
		for i, content := range framings {
			dir := b.write(t, name, content)
			_, query, err := b.read(t, dir, Target{Text: text})
			must(t, err)
			sums, err := b.db.Texts("SELECT count(*), sum(hash(r)) FROM (" + query + ") r")
			must(t, err)
			_, f, err := fingerprint(t.Context(), b.pool, dir+"/"+name, text)
			must(t, err)
			got := fmt.Sprint(slices.Concat(sums...), f.FirstRow, f.Sample)
			if i == 0 {
				clean = got
			}
			if got != clean || sums[0][0] != "2000" {
				t.Errorf("framing %d of %s gives %s, want %s", i, name, got, clean)
			}
		}
	}
}
