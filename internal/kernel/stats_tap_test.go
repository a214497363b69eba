package kernel

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/lab/tier"
)

// tapped converts some sources, and checks that the tap gives each split the statistics that reading it does.
func (r *rig) tapped(v Conversion) []Converted {
	r.Helper()
	c := clerk{db: r.db, dir: r.folder()}
	v.Dir = r.folder()
	for _, column := range v.Columns {
		v.Declared = append(v.Declared, column.Name)
	}
	splits, err := c.convert(&v)
	check(r, err)
	for _, split := range splits {
		read, err := c.measure(split.Path, v.Columns, nil)
		check(r, err)
		for i, want := range read.Stats {
			equal(r, split.Stats[i], want)
		}
	}
	return splits
}

func TestTheTapGivesTheStatisticsOfEveryOrderedType(t *testing.T) {
	r := newRig(t, Config{})
	long, last := strings.Repeat("é", maxStatLength), string(rune(0x10ffff))
	var columns []piece.Column
	lines := make([][]string, 6)
	for i, c := range [][2]string{
		{"BOOLEAN", "true,,false"}, {"TINYINT", "3,-128,127"}, {"UTINYINT", "3,255,0"}, {"INTEGER", "0,-7,,9"}, {"UINTEGER", "4294967295,1"},
		{"BIGINT", "-9223372036854775808,5"}, {"BIGINT", ""}, {"UBIGINT", "7,18446744073709551615,0"},
		{"HUGEINT", "-1,9223372036854775808,-9223372036854775809,5"}, {"HUGEINT", "170141183460469231731687303715884105727,-2,-1"},
		{"UHUGEINT", "340282366920938463463374607431768211455,9223372036854775808,1"}, {"DECIMAL(4,1)", "-1.5,2"}, {"DECIMAL(38,2)", "-1.5,-2,2"},
		{"DOUBLE", "1,nan,-inf,inf"}, {"DOUBLE", "-nan,nan"}, {"DOUBLE", "0,-0.0"}, {"DOUBLE", "-0.0,0"}, {"FLOAT", "0.1,-2,-3,nan"},
		{"DATE", "2027-01-04,infinity,0001-01-01"}, {"TIME", "03:04,23:59:59.5"}, {"TIMESTAMP", "1969-12-31 23:59:59.5,-infinity"},
		{"TIMESTAMP_S", "2027-01-04 03:04:05,1960-01-01"}, {"TIMESTAMP_MS", "2027-01-04 03:04:05.1"}, {"TIMESTAMP_NS", "2027-01-04 03:04:05.123456789"},
		{withZone, "2027-01-04 03:04:05+02,2027-01-04T02:00:00Z"}, {"TIMESTAMPTZ_NS", "2027-01-04 03:04:05.123456789+02"},
		{"UUID", "ffffffff-0000-0000-0000-000000000000,00000000-0000-0000-ffff-000000000000,00000000-0000-0000-0fff-000000000000"},
		{"VARCHAR", "abcdefghz,abcdefgh,abcdefgha,é"}, {"VARCHAR", long + long + "b," + long + long + "a"}, {"VARCHAR", long + last + long}, {"VARCHAR", ""},
	} {
		columns = append(columns, piece.Column{Name: fmt.Sprint("c", 40-i), Type: c[0]})
		for row, value := range strings.Split(columns[i].Name+","+c[1]+",,,,", ",")[:len(lines)] {
			lines[row] = append(lines[row], value)
		}
	}
	var text strings.Builder
	for _, line := range lines {
		text.WriteString(strings.Join(line, ",") + "\n")
	}
	equal(t, len(r.tapped(Conversion{Sources: []Source{r.source("a.csv", text.String())}, Columns: columns, Text: textfile.Options{TrustRows: true}})[0].Stats), len(columns))
}

func TestTheTapFollowsSplitsThatEndInsideFiles(t *testing.T) {
	tier.Slow(t)
	r := newRig(t, Config{})
	var sources []Source
	for i, name := range []string{"a.parquet", "b.parquet", "c.csv", "d.jsonl"} {
		sources = append(sources, r.source("day=7/"+name, fmt.Sprintf(
			"SELECT range AS n, if(n %% 7 = 0, NULL, md5((n // 3)::TEXT)) AS s FROM range(%d, %d)", i*70_001, (i+1)*70_001)))
	}
	columns := []piece.Column{{Name: "day", Type: "BIGINT"}, {Name: "n", Type: "BIGINT"}, {Name: "s", Type: "VARCHAR"}}
	if splits := r.tapped(Conversion{Sources: sources, Columns: columns, SplitBytes: 1 << 10}); len(splits) < 3 {
		t.Errorf("there are only %d splits", len(splits))
	}
	for _, last := range []string{"m", "file_row_number"} { // splits of eight row groups, of which the tap has seen some whole
		many := Conversion{Sources: slices.Repeat(sources[:2], 8), Columns: append(columns, piece.Column{Name: last, Type: "BIGINT"})}
		many.Sources[7] = r.source("day=7/edge.parquet", "SELECT -range AS n FROM range(70001)")
		equal(t, len(r.tapped(many)), 3)
	}
	r.tapped(Conversion{Sources: sources[:1], Columns: columns[:1]}) // all that the tap sees is a constant
}

func TestALoadKeepsTheSignsOfNaNsAndZeros(t *testing.T) {
	r := newRig(t, Config{})
	for typ, values := range map[string][]string{
		"DOUBLE": {"nan", "-nan"}, "FLOAT": {"-nan", "nan"}, "DOUBLE[]": {"[nan]", "[-nan]"}, "STRUCT(x FLOAT[])": {"{'x': [-nan]}", "{'x': [nan]}"},
		"MAP(INTEGER, DOUBLE)": {"{1=nan}", "{1=-nan}"}, "STRUCT(x DOUBLE)": {"{'x': -nan}", "{'x': 0.0}", "{'x': -0.0}"},
	} {
		rows := strings.Repeat(strings.Join(values, "\n")+"\n", 100)
		source := r.source("a.csv", "v\n"+rows)
		for range 2 { // the text, and then its split as a Parquet file
			splits, err := r.pool.Convert(r.Context(), Conversion{Sources: []Source{source}, Columns: []piece.Column{{Name: "v", Type: typ}}, Dir: r.folder()})
			check(t, err)
			if got := r.rows("SELECT string_agg(v::VARCHAR || chr(10), '') FROM '%s'", splits[0].Path)[0][0]; got != rows {
				t.Errorf("%s from %s begins %.40q, want %q", typ, filepath.Ext(source.Path), got, values)
			}
			source.Path = splits[0].Path
		}
	}
}

func TestParsedTextEqualsDuckDBsCasts(t *testing.T) {
	r := newRig(t, Config{})
	const values = `SELECT DATE '1895-01-01' + (range * 11)::INT AS day, ((hash(range) >> 1)::BIGINT >> (range % 63)) * (1 - range % 3) AS n,
		n % 100000000 || '.' || hash(range, 1) % 10000000 AS x, (day + to_microseconds((hash(range, 2) % 86400000000)::BIGINT))::TEXT AS t,
		t || ['Z', '+00', '-0330', '+14:00', '-00:45', '+23'][1 + range % 6] AS z FROM range(7000)`
	source := r.source("a.csv", values)
	_, splits, err := r.load([]Source{source})
	check(t, err)
	equal(t, r.rows("FROM '%s'", splits[0].Path), r.rows("SELECT day, n, x::DOUBLE, t::TIMESTAMP, z::TIMESTAMPTZ FROM (%s)", values))
}
