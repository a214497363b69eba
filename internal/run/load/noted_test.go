package load

import (
	"os"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/lab/tier"
)

// noted gives a file that testdata/noted.py wrote. Its columns are n and x.
func noted(t *testing.T, name string) []string {
	content, err := os.ReadFile("testdata/noted/" + name + ".parquet")
	must(t, err)
	return []string{"a.parquet", string(content)}
}

func asType(typ string) map[string]string { return map[string]string{"x": typ} }

const withZone = "n BIGINT, x TIMESTAMP WITH TIME ZONE / 1|"

func TestAFileInTheOldCalendarIsRefusedIfAValueWouldShift(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const refused = `a.parquet: it was written in the old calendar of Spark 2 and Hive, and column "x" has`
	cases := map[string]reading{"with a type named": {files: noted(t, "legacy-date"), types: asType("DATE"), want: refused}}
	for name, want := range map[string]string{
		"legacy-date": refused, "spark2-date": refused, "hive-date": refused, "spark2-nested": refused,
		"legacy-time": refused, "legacy-int96": refused, "spark30-int96": refused,
		"corrected-date":       "n BIGINT, x DATE / 1|2027-01-04 / 1|1000-01-06",
		"spark2-recent":        "n BIGINT, x DATE / 1|2027-01-04 / 1|1582-10-15",
		"spark2-nested-recent": "n BIGINT, x MAP(VARCHAR, STRUCT(k INTEGER, d DATE)[]) / 1|{a=[{'k': 1, 'd': 2027-01-04}]}",
		"legacy-time-utc":      withZone + "1850-01-01 00:00:00+00",
		"corrected-int96":      withZone + "1850-01-01 00:00:00+00",
	} {
		cases[name] = reading{files: noted(t, name), want: want}
	}
	newBench(t).check(t, cases)
}

func TestATimeThatIsKnownToBeInUTCKeepsItsZone(t *testing.T) {
	t.Parallel()
	const instant, clock = withZone + "2027-01-04 23:30:00+00", "n BIGINT, x TIMESTAMP / 1|2027-01-04 23:30:00"
	newBench(t).check(t, map[string]reading{
		"BigQuery's CSV":    {files: inCSV("2027-01-04 23:30:00 UTC"), want: instant},
		"BigQuery's JSON":   {files: inJSON(`["2027-01-04 23:30:00.5 UTC"]`), want: "x TIMESTAMP WITH TIME ZONE[] / ['2027-01-04 23:30:00.5+00']"},
		"Spark's INT96":     {files: noted(t, "int96"), want: instant},
		"Arrow's":           {files: noted(t, "int96-arrow"), want: instant},
		"a nested one":      {files: noted(t, "int96-nested"), want: "n BIGINT, x STRUCT(t TIMESTAMP WITH TIME ZONE)[] / 1|[{'t': '2027-01-04 23:30:00+00'}]"},
		"without a zone":    {files: noted(t, "int96-clock"), want: clock},
		"Impala's":          {files: noted(t, "int96-impala"), want: clock},
		"a folder's":        {files: inFolders("x=2027-01-04T23:30:00Z"), want: instant},
		"a folder's offset": {files: inFolders("x=2027-01-05 01:30:00+02"), want: instant},
		"a folder without":  {files: inFolders("x=2027-01-04 23:30:00"), want: clock},
		"out of range":      {files: noted(t, "int96-far"), want: "a.parquet: Int96 timestamp is out of range"},

		"INT96 into clock times":         {files: noted(t, "int96"), has: "x TIMESTAMP", want: `a.parquet: column "x" is TIMESTAMP WITH TIME ZONE, but TIMESTAMP in table t; cast it with --type 'x=TIMESTAMP'`},
		"INT96 into clock times allowed": {files: noted(t, "int96"), has: "x TIMESTAMP", types: asType("TIMESTAMP"), want: clock},
		"text into clock times":          {files: inCSV("2027-01-04 23:30:00 UTC"), has: "x TIMESTAMP", want: `a.csv: line 2: "2027-01-04 23:30:00 UTC" in column "x" does not fit TIMESTAMP: it is in UTC`},
		"text into clock times allowed":  {files: inCSV("2027-01-04 23:30:00 UTC"), has: "x TIMESTAMP", types: asType("TIMESTAMP"), want: clock},
	})
}

func TestANumberWhoseUnitIsOnlyInANoteIsRefused(t *testing.T) {
	t.Parallel()
	newBench(t).check(t, map[string]reading{
		"an interval":       {files: noted(t, "interval"), want: `a.parquet: column "x" is Spark's interval day to second, which`},
		"one in a list":     {files: noted(t, "interval-nested"), want: `a.parquet: column "x" is Spark's interval year to month, which`},
		"a period":          {files: noted(t, "period"), has: "x BIGINT", want: `a.parquet: column "x" is pandas' period[M], which`},
		"periods in a list": {files: noted(t, "period-nested"), want: `a.parquet: column "x" is pandas' period, which`},
		"allowed":           {files: noted(t, "interval"), has: "x BIGINT", types: asType("BIGINT"), want: "n BIGINT, x BIGINT / 1|93784000000"},
	})
}

func TestAListThatWouldLoseItsStructsIsRefused(t *testing.T) {
	t.Parallel()
	newBench(t).check(t, map[string]reading{
		"refused": {files: noted(t, "lone-struct"), want: `a.parquet: column "x" has a list of structs of one field`},
		"allowed": {files: noted(t, "lone-struct"), types: asType("BIGINT[]"), want: "n BIGINT, x BIGINT[] / 1|[1, 2]"},
	})
}

func TestAColumnKeepsTheTypeThatItsTableGaveIt(t *testing.T) {
	t.Parallel()
	const nanos, kept = `"2027-01-04T23:30:00.123456789Z"`, "2027-01-04 23:30:00.123456789+00"
	newBench(t).check(t, map[string]reading{
		"nanoseconds":         {files: inJSON(nanos), has: "x TIMESTAMPTZ_NS", want: "x TIMESTAMPTZ_NS / " + kept},
		"named":               {files: inJSON(nanos), types: asType("TIMESTAMPTZ_NS"), want: "x TIMESTAMPTZ_NS / " + kept},
		"from Parquet":        {files: noted(t, "nanoseconds"), want: "n BIGINT, x TIMESTAMPTZ_NS / 1|" + kept},
		"cut and not rounded": {files: noted(t, "nanoseconds"), types: asType("TIMESTAMPTZ"), want: withZone + "2027-01-04 23:30:00.123456+00"},
		"beside a new field":  {files: inJSON(`{"t":` + nanos + `,"k":1}`), has: "x STRUCT(t TIMESTAMPTZ_NS)", want: "x STRUCT(t TIMESTAMPTZ_NS, k BIGINT) / {'t': '" + kept + "', 'k': 1}"},
		"a map of JSON":       {files: jsonFile(`{"x":{}}` + "\n" + `{"x":{"k":1}}`), has: "x MAP(VARCHAR, JSON)", want: "x MAP(VARCHAR, JSON) / {} / {k=1}"},
		"an empty one":        {files: inJSON(`{}`), has: "x MAP(VARCHAR, JSON)", want: "x MAP(VARCHAR, JSON) / {}"},
		"a padded hour":       {files: inFolders("hour=07"), has: "n BIGINT; hour VARCHAR", want: "n BIGINT, hour VARCHAR / 1|07"},
		"a NULL partition":    {files: inFolders("dock=__HIVE_DEFAULT_PARTITION__"), has: "n BIGINT; dock VARCHAR", want: "n BIGINT, dock VARCHAR / 1|∅"},
	})
}

func TestAValueThatWouldHaveGivenItsColumnAnotherTypeNeedsTheTypeNamed(t *testing.T) {
	t.Parallel()
	const null, twoCases = "x=__HIVE_DEFAULT_PARTITION__/", `{"a":1}}` + "\n" + `{"x":{"A":2}`
	newBench(t).check(t, map[string]reading{
		"a string":           {files: inJSON(`"12"`), has: "x BIGINT", want: `a.jsonl: line 1: "12" in column "x" does not fit BIGINT: by itself it would be VARCHAR; convert it with --type 'x=BIGINT'`},
		"a string allowed":   {files: inJSON(`"12"`), has: "x BIGINT", types: asType("BIGINT"), want: "x BIGINT / 12"},
		"a letter allowed":   {files: inCSV("T"), has: "x BOOLEAN", types: asType("BOOLEAN"), want: "n BIGINT, x BOOLEAN / 1|true"},
		"a type not guessed": {files: inJSON(`"12.50"`), has: "x DECIMAL(4,2)", want: "x DECIMAL(4,2) / 12.50"},
		"a folder's":         {files: []string{"x=12/a.jsonl", `{"x":"12"}`}, want: "x BIGINT / 12"},
		"a mixture":          {files: inJSON(`[1,"a"]`), has: "x VARCHAR[]", want: `a.jsonl: column "x" has JSON in these files, where table t has VARCHAR; convert it with --type 'x=VARCHAR[]'`},
		"a list allowed":     {files: inJSON(`[1]`), has: "x VARCHAR", types: asType("VARCHAR"), want: "x VARCHAR / [1]"},
		"a decimal":          {files: inParquet("1.5"), has: "x DOUBLE", want: `a.parquet: column "x" has DECIMAL(2,1) in these files, where table t has DOUBLE`},
		"a decimal allowed":  {files: inParquet("1.5"), has: "x DOUBLE", types: asType("DOUBLE"), want: "n BIGINT, x DOUBLE / 1|1.5"},
		"a UUID":             {files: inCSV(uuid), has: "x UUID", want: `a.csv: line 2: "` + uuid + `" in column "x" does not fit UUID: by itself it would be VARCHAR; convert it with --type 'x=UUID'`},
		"a UUID allowed":     {files: inCSV(uuid), has: "x UUID", types: asType("UUID"), want: "n BIGINT, x UUID / 1|" + uuid},
		"a map":              {files: inJSON(twoCases), has: "x STRUCT(a BIGINT)", want: `a.jsonl: column "x" has MAP(VARCHAR, BIGINT) in these files, where table t has STRUCT(a BIGINT); convert it with --type 'x=STRUCT(a BIGINT)'`},
		"a map allowed":      {files: inJSON(twoCases), has: "x STRUCT(a BIGINT)", types: asType("STRUCT(a BIGINT)"), want: "x STRUCT(a BIGINT) / {'a': 1} / {'a': 2}"},
		"a map after the sample": {files: jsonFile(strings.Repeat(`{"x":{"a":1}}`+"\n", int(textfile.Sample)) + `{"x":{"A":2}}`), has: "x STRUCT(a BIGINT)",
			extent: textfile.Sample, want: `a.jsonl: line 20481: the first rows did not show the type of column "x"`},
		"a folder's text":         {files: inFolders("x=1.5"), has: "n BIGINT; x DOUBLE", want: `x=1.5/a.csv: column "x" has VARCHAR in these files, where table t has DOUBLE; convert it with --type 'x=DOUBLE'`},
		"a folder's text allowed": {files: inFolders("x=1.5"), has: "n BIGINT; x DOUBLE", types: asType("DOUBLE"), want: "n BIGINT, x DOUBLE / 1|1.5"},
		"blanks":                  {files: inCSV(" "), want: `a.csv: column "x" has only empty strings or spaces`},
		"blanks later":            {files: inCSV(" "), has: "x VARCHAR", want: "n BIGINT, x VARCHAR / 1| "},
		"not NULL":                {files: []string{null + "a.csv", "x\n5\n"}, want: null + `a.csv: line 2: "5" in column "x" differs from the folder's NULL`},
		"not NULL, Parquet":       {files: []string{null + "a.parquet", "SELECT 5 AS x"}, want: null + `a.parquet: row 1: "5" in column "x" differs from the folder's NULL`},
	})
}

// A heal must have the flags of the load that it repeats, so no refusal may ask it for --type.
func TestAHealTakesWhatItsLoadWasAllowed(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	for _, c := range []struct {
		files      []string
		has, value string
	}{
		{noted(t, "int96"), "TIMESTAMP", "2027-01-04 23:30:00"},
		{inCSV("2027-01-04 23:30:00 UTC"), "TIMESTAMP", "2027-01-04 23:30:00"},
		{noted(t, "interval"), "BIGINT", "93784000000"},
		{inJSON(`"12"`), "BIGINT", "12"},
		{inCSV(uuid), "UUID", uuid},
	} {
		columns, query, err := b.read(t, b.write(t, c.files...), Target{Has: []piece.Column{{Name: "x", Type: c.has}}, Healing: true})
		if err != nil {
			t.Errorf("%s into %s: %v", c.files[0], c.has, err)
			continue
		}
		rows, err := b.db.Texts("SELECT x::VARCHAR FROM (" + query + ")")
		must(t, err)
		if got := columns[indexOf(columns, "x")].Type; got != c.has || rows[0][0] != c.value {
			t.Errorf("%s gives %s %v, want %s %s", c.files[0], got, rows, c.has, c.value)
		}
	}
}

// A script or an attachment gives the same --type every night, and JSON often leaves a key out.
func TestATypeMayBeNamedForAColumnThatOnlyTheTableHas(t *testing.T) {
	t.Parallel()
	newBench(t).check(t, map[string]reading{
		"the table's": {files: jsonFile(`{"n":1}`), has: "n BIGINT; x BIGINT", types: asType("BIGINT"), want: "n BIGINT / 1"},
		"nobody's":    {files: jsonFile(`{"n":1}`), has: "n BIGINT", types: asType("BIGINT"), want: `--type names the column "x", which neither`},
	})
}

func TestALoadTellsOnceOfEachColumnWhoseNanosecondsItCuts(t *testing.T) {
	t.Parallel()
	const whole, fine = `"2027-01-04T23:30:00.123456000Z"`, `"2027-01-04T23:59:59.9999996Z"`
	b := newBench(t)
	row := `{"a":` + whole + `,"b":` + fine + `,"c":{"l":[` + fine + `]},"d":` + fine + `,"e":` + fine + `,"f":"2027-01-04 23:59:59.9999996"}` + "\n"
	target := Target{Has: []piece.Column{{Name: "d", Type: "TIMESTAMPTZ_NS"}}, Types: map[string]string{"e": "TIMESTAMPTZ"}}
	chosen, _, err := b.convert(t, b.write(t, "a.jsonl", row, "b.jsonl", row), target)
	must(t, err)
	const cut = " has times with nanoseconds, which are cut to microseconds, as in DuckDB; a new table can keep them, with --type "
	if want := []string{"column b" + cut + "'b=TIMESTAMPTZ_NS'", "column c" + cut + "'c=STRUCT(l TIMESTAMPTZ_NS[])'"}; !slices.Equal(chosen.Cuts, want) {
		t.Errorf("got %q, want %q", chosen.Cuts, want)
	}

	// The load then begins again with every row seen, and so it can tell of them.
	late := b.write(t, "a.jsonl", strings.Repeat(`{"a":`+whole+"}\n", int(textfile.Sample))+`{"a":`+fine+"}\n")
	if _, _, err := b.convert(t, late, Target{Extent: textfile.Sample}); err == nil || !strings.Contains(err.Error(), "the first rows did not show") {
		t.Errorf("nanoseconds after the sample gave %v", err)
	}
}
