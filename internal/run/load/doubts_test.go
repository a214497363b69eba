package load

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/textfile"
)

func TestALineThatLooksLikeNoRowIsRefusedUntilItIsTrusted(t *testing.T) {
	t.Parallel()
	renamed := textfile.Options{Header: true, Columns: []string{"n", "origin", "dest"}}
	doubted := map[string]reading{
		"names in another order": {files: csvFile(",dest,origin\n0,OSA,HAM\n"), text: renamed, want: `a.csv: line 1: the header has "dest" as column 2, and --columns has it as column 3`},
		"headers in two orders":  {files: []string{"a.csv", ",From,To\n0,HAM,LOS\n", "b.csv", ",To,From\n0,OSA,HAM\n"}, text: renamed, want: `b.csv: its header has "to" as column 2`},
		"a title":                {files: csvFile("Week 3,,\nNo,From,To\n1,HAM,LOS\n"), text: renamed, want: "a.csv: line 1: it looks like a title"},
		"a title in two cells":   {files: csvFile("Week 3,,Draft\nn,origin,dest\n1,HAM,LOS\n"), text: renamed, want: "a.csv: line 2: most of its fields are their columns' names"},
		"a header that changed":  {files: csvFile("id,depot,kg\n1,HAM,5\nid,depot,weight\n2,LOS,7\n"), want: "a.csv: line 3: most of its fields"},
		"units":                  {files: csvFile("depot,weight\n,kg\nHAM,5\nLOS,7\n"), want: `a.csv: line 2: it has only words, as a row of units has, and would make text of column "weight"`},
		"sqlcmd's dashes":        {files: csvFile("depot,kg\n-----,--\nHAM,5\n"), want: "a.csv: line 2: it has only dashes"},
		"two encodings":          {files: csvFile("city\nK\xf6ln\nKöln\n"), text: textfile.Options{Encoding: "windows-1252"}, want: "a.csv: line 3: it is UTF-8, though earlier lines"},
		"a total":                {files: csvFile("depot,kg\nHAM,0.1\nLOS,0.2\nTotal,0.3\n\n"), want: `a.csv: line 4: it looks like a row of totals, since column "kg"`},
		"spaces before commas":   {files: csvFile("depot ,id\nHAM ,1\n"), want: `a.csv: line 2: "HAM " has spaces around it`},
		"ditto marks":            {files: csvFile("id,goods,kg\n1,\",5\n2,bolts,6\n\n3,\",7\n"), want: "a.csv: line 2: the quotes here and on line 5 make one row"},
		"ditto marks at the end": {files: csvFile("id,goods\r\n1,\"\r\n2,\"\r\n"), want: "a.csv: line 2: the quotes here and on line 3"},
		"inches in TSV":          {files: []string{"a.tsv", "goods\tkg\n\"Big pipes\t5\npipe 5\"\t6\n"}, want: "a.tsv: line 2: the quotes here and on line 3"},
		"Spark's backslashes":    {files: csvFile("id,path\n" + `1,"C:\\logs,old"` + "\n"), want: `a.csv: line 2: it has \\ inside quotes`},
		"a range index":          {files: noted(t, "range-index"), want: `a.parquet: pandas has stored its index "shipment" only as a range`},
	}
	b := newBench(t)
	b.check(t, doubted)
	for name, c := range doubted {
		c.text.TrustRows = true
		if _, rows, err := b.read(t, b.write(t, c.files...), Target{Text: c.text}); err != nil || rows == "" {
			t.Errorf("%s, though trusted: %v", name, err)
		}
	}
}

func TestSoundRowsThatResembleThoseAreNotDoubted(t *testing.T) {
	t.Parallel()
	type o = textfile.Options
	newBench(t).check(t, map[string]reading{
		"a name twice":             {files: csvFile("a,a\n1,2\n"), text: o{Header: true, Columns: []string{"a", "b"}}, want: "a BIGINT, b BIGINT / 1|2"},
		"a firm called Total":      {files: csvFile("firm,kg\nShell,5\nBP,7\nTotal,9\n"), want: "firm VARCHAR, kg BIGINT / Shell|5 / BP|7 / Total|9"},
		"a word among known words": {files: csvFile("a,gate\nx,A\ny,1\nz,2\n"), has: "gate VARCHAR", want: "a VARCHAR, gate VARCHAR / x|A / y|1 / z|2"},
		"NULLs among other rows":   {files: csvFile("a,b\n,\n1,2\n"), want: "a BIGINT, b BIGINT / ∅|∅ / 1|2"},
		"spaces before numbers":    {files: csvFile("a, b\n1, 2\n"), want: "a BIGINT, b BIGINT / 1|2"},
		"a delimiter with a space": {files: csvFile("id, depot\n1, \"HAM, DE\"\n"), text: o{Delimiter: ", "}, want: "id BIGINT, depot VARCHAR / 1|HAM, DE"},
		"an address":               {files: csvFile("id,to\n1,\"Main St\nHamburg, DE\"\n"), want: "id BIGINT, to VARCHAR / 1|Main St\nHamburg, DE"},
		"plain ditto marks":        {files: csvFile("id,goods\n1,\"\n2,\"\n"), text: o{Quote: "none"}, want: `id BIGINT, goods VARCHAR / 1|" / 2|"`},
		"a lone backslash later":   {files: csvFile("p\n" + `"\\host"` + "\n" + `"C:\logs"` + "\n"), want: `p VARCHAR / \\host / C:\logs`},
		"a stated escape":          {files: csvFile("p\n" + `"\\host"` + "\n"), text: o{Escape: `"`}, want: `p VARCHAR / \\host`},
	})
}

func TestADateFormatIsHeededOrRefused(t *testing.T) {
	t.Parallel()
	in := func(formats ...string) textfile.Options { return textfile.Options{DateFormats: formats} }
	digits, slashes := in("%Y%m%d"), in("%d/%m/%Y")
	newBench(t).check(t, map[string]reading{
		"digits":              {files: csvFile("d,n\n20270131,2027131\n"), text: digits, want: "d DATE, n BIGINT / 2027-01-31|2027131"},
		"with a leading zero": {files: csvFile("d\n01022027\n31012027\n"), text: in("%d%m%Y"), want: "d DATE / 2027-02-01 / 2027-01-31"},
		"with a time":         {files: csvFile("d\n20270131235900\n"), text: in("%Y%m%d%H%M%S"), want: "d TIMESTAMP / 2027-01-31 23:59:00"},
		"milliseconds":        {files: csvFile("d\n31.01.2027 12:05:00.123+02:00\n"), text: in("%d.%m.%Y %H:%M:%S.%f%z"), want: "d TIMESTAMP WITH TIME ZONE / 2027-01-31 10:05:00.123+00"},
		"in JSON":             {files: jsonFile(`{"d":20270131,"e":["20270201"]}`), text: digits, want: "d DATE, e DATE[] / 2027-01-31|[2027-02-01]"},
		"some known ids":      {files: csvFile("d,id\n20270131,20270131\n20270131,7\n"), has: "id BIGINT", text: digits, want: "d DATE, id BIGINT / 2027-01-31|20270131 / 2027-01-31|7"},
		"declared ids":        {files: csvFile("id\n20270131\n"), types: map[string]string{"id": "BIGINT"}, text: digits, want: "id BIGINT / 20270131"},
		"a night without any": {files: csvFile("n\n1\n"), has: "n BIGINT; d DATE", text: slashes, want: "n BIGINT / 1"},

		"a column of text":    {files: csvFile("d\n31/01/2027\n"), has: "d VARCHAR", text: slashes, want: `a.csv: column "d" has dates as --date-format describes them, but is VARCHAR`},
		"a column of numbers": {files: csvFile("d\n20270131\n"), has: "d BIGINT", text: digits, want: `a.csv: column "d" has dates as --date-format describes them, but is BIGINT`},
		"a mark for no date":  {files: csvFile("d\n20270131\n99999999\n"), text: digits, want: `a.csv: only some values of column "d" are dates`},
		"the wrong order":     {files: csvFile("d\n01/02/2027\n01/31/2027\n"), text: slashes, want: `a.csv: only some values of column "d" are dates`},
		"no match":            {files: csvFile("d\n31.01.2027\n"), text: slashes, want: `a.csv: no column has dates as --date-format`},
	})
}

func TestAFlagThatAppliesToNoFileIsRefused(t *testing.T) {
	nulls, columns, dates := textfile.Options{Nulls: []string{"NA"}}, textfile.Options{Columns: []string{"a"}}, textfile.Options{DateFormats: []string{"%Y%m%d"}}
	for _, c := range []struct {
		text        textfile.Options
		paths, want string
	}{
		{nulls, "a.jsonl b.parquet 000000_0", "--null applies only"}, {columns, "a.parquet", "--columns applies only"}, {dates, "a.avro", "--date-format applies only"},
		{nulls, "a.jsonl b.csv.gz", "<nil>"}, {nulls, "", "<nil>"}, {dates, "a.jsonl", "<nil>"}, {textfile.Options{Nulls: []string{"-"}, Format: "w3c"}, "access.log", "<nil>"},
	} {
		if got := fmt.Sprint(RefuseIdleFlags(c.text, strings.Fields(c.paths))); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s for %s: got %s, want %s", c.text, c.paths, got, c.want)
		}
	}
}

func TestEBCDICIsRefusedByName(t *testing.T) {
	for _, name := range []string{"ibm037", "cp037", "ibm1047", "ibm01140"} {
		if err := (textfile.Options{Encoding: name}).Check(); !strings.Contains(fmt.Sprint(err), "EBCDIC") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestAWordAfterATimeIsNotDropped(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	for _, value := range []string{"2027-01-05 03:00:00 PM", "4001-01-01 00:00:00 BC", "2027-01-05 03:00:00 CET"} {
		for typ, all := range map[string][][]string{
			"TIMESTAMP":           {inCSV(value), inJSON(`"` + value + `"`), inParquet("'" + value + "'"), inFolders("x=" + value)},
			"TIMESTAMP[]":         {inCSV("[" + value + "]"), inJSON(`["` + value + `"]`), inParquet("['" + value + "']"), inParquet("'[" + value + "]'")},
			"STRUCT(t TIMESTAMP)": {inParquet("{t: '" + value + "'}")},
		} {
			for _, files := range all {
				if _, _, err := b.read(t, b.write(t, files...), Target{Types: map[string]string{"x": typ}}); err == nil {
					t.Errorf("%q was read as %s", files, typ)
				}
			}
		}
	}
}
