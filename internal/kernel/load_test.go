package kernel

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
)

// source writes a file, from text or from a query.
func (r *rig) source(name, content string) Source {
	r.Helper()
	path := filepath.Join(r.dir, name)
	check(r, os.MkdirAll(filepath.Dir(path), 0o700))
	if strings.HasPrefix(content, "SELECT") {
		check(r, r.db.Exec(fmt.Sprintf("COPY (%s) TO '%s'", content, path)))
	} else {
		check(r, os.WriteFile(path, []byte(content), 0o600))
	}
	partition, _ := filepath.Split(name)
	return Source{Path: path, Partition: strings.TrimSuffix(partition, "/")}
}

func (r *rig) load(batches ...[]Source) (columns []piece.Column, splits []Converted, err error) {
	var all []Source
	for _, batch := range batches {
		all = append(all, batch...)
	}
	inferred, err := r.pool.Infer(r.Context(), all, textfile.Options{}, textfile.Whole)
	if err != nil {
		return nil, nil, err
	}
	columns = inferred.Columns
	for _, batch := range batches {
		some, err := r.pool.Convert(r.Context(), Conversion{Sources: batch, Columns: columns, Dir: r.folder()})
		if err != nil {
			return nil, nil, err
		}
		splits = append(splits, some...)
	}
	return columns, splits, nil
}

func TestLoadEqualsDuckDBReadingByName(t *testing.T) {
	r := newRig(t, Config{})
	first := []Source{
		r.source("day=2027-01-04/at=a%20b/1.csv", "n,gap,on,code\n1,,2020/02/13,1.50\n"),
		r.source("day=2027-01-04/at=a%20b/[2].jsonl", `{"n": 2, "s": {"x": 1}, "never": null, "t": "2020-01-01"}`),
		r.source("day=2027-01-04/at=a%20b/3.parquet", "SELECT 3::TINYINT AS n, '2027-01-04' AS day"),
	}
	second := []Source{
		r.source("day=__HIVE_DEFAULT_PARTITION__/at=7/4.csv.gz", "SELECT 4.5 AS n, 5 AS gap, 'x' AS code"),
		r.source("day=__HIVE_DEFAULT_PARTITION__/at=7/5.jsonl.zst", "SELECT 5 AS n, {y: 'z'} AS s, 'soon' AS t"),
	}
	columns, splits, err := r.load(first, second, []Source{r.source("day=2027-01-05/at=7/empty.csv", ""), r.source("day=2027-01-05/at=7/head.csv", "n\n")})
	check(t, err)
	var files []string
	for _, split := range splits {
		files = append(files, split.Path)
	}
	whole := fmt.Sprintf(`FROM read_csv('%s/*/*/[14].csv*', union_by_name = true) UNION ALL BY NAME
		FROM read_json('%[1]s/*/*/*.jsonl*', union_by_name = true) UNION ALL BY NAME FROM read_parquet('%[1]s/*/at*/*.parquet')`, r.dir)
	for _, want := range r.columns(whole) {
		equal(t, columns[find(columns, want.Name)], want)
		const values = "SELECT %s FROM (%s) ORDER BY n"
		equal(t, r.rows(values, sqltext.Name(want.Name), readParquet(files, columns)), r.rows(values, sqltext.Name(want.Name), whole))
	}
}

func TestManyFilesOfSeveralFormatsBecomeOneSplit(t *testing.T) {
	r := newRig(t, Config{Memory: 400 << 20})
	var sources []Source
	for i := range 20 {
		json, csv := fmt.Sprintf(`{"n": %d, "list": [], "mixed": 1}`, i), fmt.Sprintf("n,gap\n%d,\n", 20+i)
		if i == 13 {
			json, csv = `{"n": 13, "list": [1], "mixed": "x"}`, "n,gap\n33,0.5\n"
		}
		sources = append(sources, r.source(fmt.Sprint(i, ".jsonl"), json), r.source(fmt.Sprint(i, ".csv"), csv))
	}
	sources = append(sources, r.source("head.csv", "n\n"), r.source("head2.csv", "n\n"), r.source("none.json", "\n"))
	columns, splits, err := r.load(sources)
	check(t, err)
	whole := fmt.Sprintf("FROM read_json('%s/*.jsonl', union_by_name = true) UNION ALL BY NAME FROM read_csv('%[1]s/[0-9]*.csv', union_by_name = true) ORDER BY n", r.dir)
	equal(t, []any{columns, len(splits)}, []any{r.columns(whole), 1})
	equal(t, r.rows("FROM '%s'", splits[0].Path), r.rows("%s", whole))
}

func TestLargeSourceIsCutInOrder(t *testing.T) {
	r := newRig(t, Config{})
	_, splits, err := r.load([]Source{r.source("big.parquet", "SELECT range AS i, nullif(repeat('z', 60 * (range % 2)), '') AS s, [1] AS l FROM range(1200000)")})
	check(t, err)
	equal(t, len(splits), 3)
	var rows int64
	for _, split := range splits {
		i, s := split.Stats[0], split.Stats[1]
		equal(t, []int64{number(i.Min), number(i.Max) + 1, s.Nulls}, []int64{rows, rows + split.Rows, split.Rows / 2})
		if value := strings.Repeat("z", 60); s.Min > value || s.Max < value || len(s.Max) > 60 || i.Bytes == 0 || len(split.Stats) != 2 {
			t.Errorf("stats %v", split.Stats)
		}
		rows += split.Rows
	}
	equal(t, rows, int64(1200000))
}

func TestALargeSplitGoesByBytesAndKeepsSmallRowGroups(t *testing.T) {
	r := newRig(t, Config{})
	const rows = "SELECT range AS i, hash(range) AS noise FROM range(1500000)"
	splits, err := r.pool.Convert(r.Context(), Conversion{Sources: []Source{r.source("big.parquet", rows)}, Columns: r.columns(rows), Dir: r.folder(), SplitBytes: 8 << 20})
	check(t, err)
	equal(t, []int64{int64(len(splits)), splits[0].Rows + splits[1].Rows}, []int64{2, 1500000})
	equal(t, r.rows("SELECT max(row_group_num_rows), sum(total_compressed_size) BETWEEN 7e6 AND 10e6 FROM parquet_metadata('%s')", splits[0].Path), [][]string{{"63488", "true"}})
}

func TestBadSourceIsNamed(t *testing.T) {
	r := newRig(t, Config{})
	good := r.source("good.csv", "a,b\n1,2\n")
	for name, c := range map[string]struct{ content, want string }{
		"late.csv":    {"a,b\n" + strings.Repeat("1,2\n", 30000) + "1,oops\n", `line 30002: "oops" in column "b" does not fit BIGINT`},
		"short.csv":   {"a,b\n" + strings.Repeat("1,2\n", 30000) + "1\n", "line 30002: it has only 1"},
		"bad.jsonl":   {"{\"a\": 1}\n{\"a\": }\n", "line 2: it is not JSON"},
		"bad.parquet": {"this is no Parquet file", "magic bytes"},
		"bad.csv.gz":  {"a,b\n1,2\n3,4\n5,6\n", "gzip: invalid header"},
		"notes.txt":   {"hello", "does not say its format"},
	} {
		bad := r.source(name, c.content)
		_, _, err := r.load([]Source{good, bad})
		if ClassOf(err) != Input || !strings.HasPrefix(err.Error(), bad.Path+": ") || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
	}
}

func TestExportAndReadGiveTheJobsTypes(t *testing.T) {
	r := newRig(t, Config{})
	small := r.literal("SELECT 1::HUGEINT AS a, '' AS a, INTERVAL 2000 HOURS AS i")
	large := r.literal("SELECT 1::HUGEINT << 126 | (1::HUGEINT << 125) AS a, NULL::VARCHAR AS a, INTERVAL 1 DAY AS i")
	parts := paths(r.through(small, true), r.through(large, true))
	const huge = "127605887595351923798765477786913079296"
	var got [][]*string
	check(t, r.pool.Read(t.Context(), parts, small.Columns, func(row []*string) error {
		got = append(got, row)
		return nil
	}))
	equal(t, got, [][]*string{{new("1"), new(""), new("2000:00:00")}, {new(huge), nil, new("1 day")}})
	for _, format := range []Format{CSV, Parquet, JSONLines} {
		path := filepath.Join(r.dir, "out."+string(format))
		check(t, r.pool.Export(t.Context(), parts, small.Columns, format, path))
		if format == Parquet {
			equal(t, r.rows("SELECT #1, i FROM '%s'", path), [][]string{{"1", "2000:00:00"}, {huge, "1 day"}})
		} else if text := string(r.read(path)); !strings.Contains(text, huge) || !strings.Contains(text, "2000:00:00") {
			t.Errorf("%s: got %s", format, text)
		}
	}
}

func TestFloatsThatAreNotFiniteAreExportedAsJSONStrings(t *testing.T) {
	r := newRig(t, Config{})
	rows := r.literal(`SELECT 'nan'::DOUBLE AS a, ['inf'::FLOAT, '-inf', -1.5] AS b, {'NaN': '-nan'::DOUBLE} AS c, 'x\" NaN \' AS d, -1e300::DOUBLE AS e, NULL::DOUBLE AS f`)
	path := filepath.Join(r.dir, "out.jsonl")
	check(t, r.pool.Export(t.Context(), paths(r.through(rows, true)), rows.Columns, JSONLines, path))
	equal(t, string(r.read(path)), `{"a":"NaN","b":["Infinity","-Infinity",-1.5],"c":{"NaN":"NaN"},"d":"x\\\" NaN \\","e":-1e300,"f":null}`+"\n")
}

func TestAForgedManifestsTypesRunNoSQLWhereItIsExported(t *testing.T) {
	r := newRig(t, Config{})
	rows := r.literal(`SELECT 'a' COLLATE de.nocase AS a, {"it's (": 'b'::ENUM('b', 'x''s )')} AS b`)
	parts, path := paths(r.through(rows, true)), filepath.Join(r.dir, "out.csv")
	check(t, r.pool.Export(t.Context(), parts, rows.Columns, CSV, path))
	secret := fmt.Sprintf("(SELECT size FROM read_blob('%s'))", path)
	for _, forged := range []string{
		"VARCHAR) AS a, CAST(" + secret + " AS VARCHAR",
		"VARCHAR COLLATE nocase IS NULL OR " + secret + " IS NULL",
		"DECIMAL(" + secret + ", 0)",
	} {
		columns := []piece.Column{{Name: "a", Type: forged}, rows.Columns[1]}
		if err := r.pool.Export(t.Context(), parts, columns, CSV, path+".forged"); err == nil {
			t.Errorf("it ran %s", forged)
		}
	}
}

func TestSketchesCountTheValuesOfSeveralSplits(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	var batches [][]Source
	for i := range 8 { // the ranges of both columns overlap, but only one's values do
		rows := fmt.Sprintf("SELECT hash(range, %d) AS own, 'k' || range %% 30 AS shared FROM range(5000)", i)
		batches = append(batches, []Source{r.source(fmt.Sprint(i, ".parquet"), rows)})
	}
	_, splits, err := r.load(batches...)
	check(t, err)
	for column, want := range []float64{40000, 30} {
		all := piece.NewSketch(nil)
		for _, split := range splits {
			all = all.With(split.Stats[column].Sketch)
		}
		if got := all.Count(); len(splits) != 8 || got < 0.7*want || got > 1.3*want {
			t.Errorf("%d splits have about %.0f values of column %d, want %.0f", len(splits), got, column, want)
		}
	}
}
