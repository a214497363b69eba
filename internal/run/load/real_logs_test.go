package load

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/lab/tier"
)

func TestLogsAreReadAsTheirWritersSaveThem(t *testing.T) {
	t.Parallel()
	type o = textfile.Options
	const two = "a BIGINT, b VARCHAR / 1|x / 2|y"
	const none = "'Payment': NULL, 'Kind': NULL, 'string': NULL}"
	price := func(typ string) map[string]string { return map[string]string{"price": typ} }
	newBench(t).check(t, map[string]reading{
		"Azure": {files: []string{"resourceId=/SUBSCRIPTIONS/0A/y=2027/m=01/d=04/h=03/m=00/PT1H.json", `{"resourceId": "/SUBSCRIPTIONS/0A"}`},
			want: "resourceId VARCHAR, d BIGINT, h BIGINT, m BIGINT, y BIGINT / /SUBSCRIPTIONS/0A|4|3|1|2027"},
		"gzip named .json":     {files: []string{"a.json", gzipped(`{"a": 1}`)}, want: "a BIGINT / 1"},
		"Zstandard named .csv": {files: csvFile(zstandard("a,b\n1,x\n2,y\n")), want: two},
		"text that begins BZh": {files: csvFile("BZh\n1\n"), want: "BZh BIGINT / 1"},

		"bare NaN":           {files: jsonFile(`{"a": NaN, "b": "NaN"}` + "\n" + `{"a": 1, "b": ": NaN,"}{"a":-Infinity}`), want: "a DOUBLE, b VARCHAR / nan|NaN / 1.0|: NaN, / -inf|∅"},
		"nested Infinity":    {files: jsonFile(`[{"a": [1.5, Infinity], "b": {"c": NaN}}]`), want: "a DOUBLE[], b STRUCT(c DOUBLE) / [1.5, inf]|{'c': nan}"},
		"NaN among text":     {files: jsonFile(`{"a": "x"}` + "\n" + `{"a": NaN}`), want: `a JSON / "x" / NaN`},
		"NaN for an integer": {files: jsonFile(`{"a": NaN}`), types: map[string]string{"a": "BIGINT"}, want: `a.jsonl: line 1: "NaN" in column "a" does not fit BIGINT`},
		"a word like NaN":    {files: jsonFile(`{"a": NaN1}`), want: "a.jsonl: line 1: it is not JSON"},
		"NaN after a digit":  {files: jsonFile(`{"a": 1NaN}`), want: "a.jsonl: line 1: it is not JSON"},

		"a space after each comma":   {files: csvFile("a, b\n1, x\n2,y\n"), want: two},
		"a space before a quote":     {files: csvFile("a, b, c\n1, \" x, y\", \n"), want: `a BIGINT, b VARCHAR, c "NULL" / 1| x, y|∅`},
		"spaces under a bare header": {files: csvFile("a,b\n1, x\n"), want: "a BIGINT, b VARCHAR / 1| x"},
		"spaces that may be meant":   {files: csvFile("a, b\n1, x\n"), text: o{TrustRows: true}, want: "a.csv: line 2: a space follows each delimiter"},
		"spaces that are meant":      {files: csvFile("a, b\n1, x\n"), text: o{TrustRows: true, Delimiter: ","}, want: "a BIGINT, b VARCHAR / 1| x"},
		"a delimiter at each end":    {files: csvFile("a;b;\r\n1;x;\r\n2;y;\r\n;;\r\n"), want: two},
		"a value after the last":     {files: csvFile("a,b,\n1,x,\n2,y,z\n"), want: `a.csv: line 3: it does not end with ","`},
		"empty rows at the end":      {files: csvFile("a,b\n1,x\n2,y\n,\n\n,\n"), want: two},
		"empty rows that are meant":  {files: csvFile("a,b\n1,x\n,\n"), text: o{TrustRows: true}, want: "a BIGINT, b VARCHAR / 1|x / ∅|∅"},
		"empty rows between":         {files: csvFile("a,b\n1,x\n,\n,\n2,y\n,\n"), want: "a BIGINT, b VARCHAR / 1|x / ∅|∅ / ∅|∅ / 2|y"},

		"empty Avro": {files: append(inAvro(t, "no-rows"), "b.avro", "", "c.csv", "n\n1\n"), want: "n BIGINT / 1"},
		"a union of records": {files: slices.Concat(inAvro(t, "events"), []string{"b.avro", inAvro(t, "events-reordered")[1]}),
			want: "u STRUCT(Scan STRUCT(kg BIGINT), Payment STRUCT(card VARCHAR), Kind VARCHAR, string VARCHAR), first STRUCT(kg BIGINT) / {'Scan': {'kg': 7}, " + none + "|∅ / " +
				"{'Scan': NULL, 'Payment': {'card': x}, 'Kind': NULL, 'string': NULL}|∅ / {'Scan': NULL, 'Payment': NULL, 'Kind': lost, 'string': NULL}|∅ / " +
				"{'Scan': NULL, 'Payment': NULL, 'Kind': NULL, 'string': lost}|∅ / ∅|∅ / {'Scan': {'kg': 8}, " + none + "|{'kg': 1}"},
		"BIGNUMERIC":            {files: inAvro(t, "bignumeric"), want: `a.avro: column "price" has decimals of over 38 digits`},
		"BIGNUMERIC as DOUBLE":  {files: inAvro(t, "bignumeric"), types: price("DOUBLE"), want: "price DOUBLE / -12.5 / 3.0"},
		"BIGNUMERIC as DECIMAL": {files: inAvro(t, "bignumeric"), types: price("DECIMAL(9,2)"), want: "price DECIMAL(9,2) / -12.50 / 3.00"},
		"BIGNUMERIC as integer": {files: inAvro(t, "bignumeric"), types: price("BIGINT"), want: `a.avro: row 1: "-12.5" in column "price"`},

		"decimal commas":       {files: csvFile("a;b;c\n1.250,5;1.5;(3)\n−7;2,5;4-\n"), text: o{NumberFormat: "1.234,5"}, want: "a DOUBLE, b VARCHAR, c BIGINT / 1250.5|1.5|-3 / -7.0|2,5|-4"},
		"thousands":            {files: csvFile("a,b\n\"1,250\",007\n3,\"1,000\"\n"), text: o{NumberFormat: "1,234.5"}, want: "a BIGINT, b VARCHAR / 1250|007 / 3|1,000"},
		"a point among commas": {files: csvFile("a;b\n1.5;x\n"), has: "a DOUBLE", text: o{NumberFormat: "1 234,5"}, want: `a.csv: line 2: "1.5 (not in the --number-format)"`},

		"a reserved name": {files: csvFile("a,Braid_Rejected_Line\n1,2\n"), want: "a.csv: braid keeps the name"},
	})
}

func TestALoadSaysWhichTextLooksLikeDatesOrNumbers(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	dir := b.write(t, "a.csv", "day;kg;zip;ip;city\n04/01/2027;12;01067;192.168.100.200;Köln\n5.1.2027;1.250,5;20095;192.168.100.201;4 Jan 2027\n")
	chosen, _, err := b.convert(t, dir, Target{})
	if len(chosen.Gaps) != 2 || err != nil || !strings.Contains(chosen.Gaps[0], "--date-format") || !strings.HasPrefix(chosen.Gaps[1], "column kg is text") {
		t.Errorf("the notes are %q, with %v", chosen.Gaps, err)
	}
}

func TestWideRowsGetRowGroupsThatFitInMemory(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const rows, width = 260, 300_000
	b, text := newBench(t), new(strings.Builder)
	for id := range rows {
		fmt.Fprintf(text, `{"id": %d, "body": ["%s"]}`+"\n", id, strings.Repeat("x", width))
	}
	_, splits, err := b.convert(t, b.write(t, "a.jsonl", text.String()), Target{})
	must(t, err)
	got, err := b.db.Texts(fmt.Sprintf(`SELECT (SELECT max(row_group_num_rows) * %d < 40e6 FROM parquet_metadata(%s))::VARCHAR, count(*)::VARCHAR
		FROM read_parquet(%[2]s) WHERE id = file_row_number AND strlen(body[1]) = %[1]d`, width, sqltext.List(splits)))
	if fmt.Sprint(got) != fmt.Sprintf("[[true %d]]", rows) || err != nil {
		t.Errorf("whether the groups are small, and the rows that are in place: %v, %v", got, err)
	}
}
