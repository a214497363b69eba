package kernel

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// awkward has each type's least and greatest value and NULL, and more values where an order could go wrong.
const awkward = `(FROM test_all_types()) UNION ALL BY NAME (SELECT
	unnest(['0.0', '-0.0', 'nan', '-nan', 'inf', '-inf', '1', '-1', '5e-324', '-5e-324']::DOUBLE[]) AS double,
	unnest(['', 'a', 'a' || chr(0), 'A', 'ä', 'abcdefgh', 'abcdefghi', 'abcdefg', repeat('é', 40), chr(1114111)]) AS varchar,
	unnest(['', '\x00', '\x01', '\x02', '\x00\x00', '\x01\x00', '\xFF', '\xFF\x00', 'abcdefg\xFF', 'abcdefg\xFF\x01']::BLOB[]) AS blob,
	unnest([0, 1, -1, 9223372036854775807, 9223372036854775808, -9223372036854775809, 18446744073709551616]::HUGEINT[]) AS hugeint,
	unnest([1, 9223372036854775807, 9223372036854775808]::UBIGINT[]) AS ubigint, unnest([1, 2147483648]::UINTEGER[]) AS uint,
	unnest([0, 1, -1]::INT[]) AS int, unnest(['infinity', '-infinity', '1970-01-01']::DATE[]) AS date,
	unnest(['7fffffff-0000-0000-8000-000000000000', '80000000-0000-0000-0000-000000000001']::UUID[]) AS uuid)`

func (r *rig) engine() *engine { return &engine{db: r.db, keys: map[piece.ID]string{}} }

func TestKeysMadeInGoAreDuckDBs(t *testing.T) {
	r, made := newRig(t, Config{}), 0
	e := r.engine()
	check(t, r.db.Exec("CREATE TABLE awkward AS SELECT * EXCLUDE (empty_struct) FROM ("+awkward+")"))
	for _, c := range r.columns("FROM awkward") {
		rows := fmt.Sprintf("SELECT %s AS x, varchar AS y FROM awkward", sqltext.Name(c.Name))
		for order := range 4 {
			term := piece.KeyTerm{Expr: "x", Descending: order&1 != 0, NullsFirst: order&2 != 0}
			side := &piece.Side{Columns: []piece.Column{{Name: "x", Type: c.Type}, {Name: "y", Type: "VARCHAR"}}, Key: []piece.KeyTerm{term, {Expr: `"y"`}}}
			f, err := e.formOf(side)
			if check(t, err); f.key == nil {
				break
			}
			var keys [2][]string
			for i, f := range []form{f, {types: f.types}} {
				check(t, (&scope{engine: e}).streamKeyed(side, f, rows, func(b *lane.Block) error {
					for row := range b.Rows {
						keys[i] = append(keys[i], fmt.Sprintf("%x", keysOf(b).At(row)))
					}
					return nil
				}))
			}
			if made++; !slices.Equal(keys[0], keys[1]) {
				t.Errorf("%s, %+v:\ngot  %s\nwant %s", c.Type, term, keys[0], keys[1])
			}
		}
	}
	if made < 4*25 {
		t.Errorf("only %d keys were made in Go", made)
	}
}

// folding is a stage whose side maps to the rows as they are, and combines them by k. Its Reduce does not.
func (r *rig) folding(rows string, folds ...piece.Fold) *piece.Stage {
	stage := r.literal(rows, piece.KeyTerm{Expr: "k"})
	side := &stage.Sides[0]
	side.Folds, side.Combine = folds, "SELECT "+join(side.Columns, func(i int, c piece.Column) string {
		switch name := sqltext.Name(c.Name); folds[i] {
		case piece.GroupBy:
			return name
		case piece.ArgMin, piece.ArgMax:
			return fmt.Sprintf("%s(%s, %[2]s.k)", folds[i], name)
		default:
			return cast(fmt.Sprintf("%s(%s)", folds[i], name), c.Type)
		}
	})+" FROM input GROUP BY ALL"
	return stage
}

// combined maps and combines a stage's rows, and gives them as sorted text.
func (r *rig) combined(stage *piece.Stage) [][]string {
	text := *stage
	text.Reduce = `SELECT regexp_replace(side0::VARCHAR, '-(0\.0|nan)\b', '\1', 'g') FROM side0` // either of two equal values is the least
	text.Columns = []piece.Column{{Name: "x", Type: "VARCHAR"}}
	return r.rows("FROM '%s' ORDER BY ALL", paths(r.through(&text, true))[0])
}

func TestFoldsGiveWhatDuckDBDoes(t *testing.T) {
	r := newRig(t, Config{})
	check(t, r.db.Exec("CREATE TABLE awkward AS SELECT * EXCLUDE (empty_struct) FROM ("+awkward+")"))
	// Every pair of values meets under some key, in both orders.
	const pairs = `(WITH a AS (SELECT row_number() OVER () AS n, * EXCLUDE (empty_struct) FROM (` + awkward + `))
		SELECT 100 * i + j AS k, a.* FROM a, range(14) x(i), range(14) y(j) WHERE n = i OR n = j ORDER BY k, n = j)`
	ordered, folds := []string{"k"}, []piece.Fold{piece.GroupBy}
	for _, c := range r.columns("FROM awkward") {
		types, err := typesOf(r.db, []piece.Column{c})
		if check(t, err); duck.Fields(types...)[0].Form != lane.Unordered {
			ordered = append(ordered, fmt.Sprintf("%s AS least_%[2]s, %[1]s AS greatest_%[2]s", sqltext.Name(c.Name), c.Name))
			folds = append(folds, piece.Min, piece.Max)
		}
	}
	for _, stage := range []*piece.Stage{
		r.folding("SELECT "+strings.Join(ordered, ", ")+" FROM "+pairs, folds...),
		r.folding("SELECT k, int_array, struct, if(hugeint IS NULL, NULL, {v: varchar, k: hugeint}) AS a, if(varchar IS NULL, NULL, {v: [n], k: varchar}) AS b FROM "+pairs,
			piece.GroupBy, piece.AnyValue, piece.AnyValue, piece.ArgMin, piece.ArgMax),
		r.folding("SELECT k, bigint // 2 AS a, hugeint // 2 AS b, (hugeint % 1e30::HUGEINT)::DECIMAL(38, 2) AS c, nullif(double, 0) / 2 AS d FROM "+pairs,
			piece.GroupBy, piece.Sum, piece.Sum, piece.Sum, piece.Sum),
		r.folding("SELECT k % 3 AS k, varchar, date, n FROM "+pairs, piece.GroupBy, piece.GroupBy, piece.GroupBy, piece.Sum),
	} {
		side := &stage.Sides[0]
		if f, err := r.engine().formOf(side); err != nil || f.folds == nil {
			t.Fatalf("%s is not folded in Go: %v", side.Combine, err)
		}
		got := r.combined(stage)
		side.Folds = nil
		want := r.combined(stage)
		for i := range want {
			if len(got) != len(want) || !slices.Equal(got[i], want[i]) {
				t.Fatalf("got %d rows, want %d; row %d is\n%s, want\n%s", len(got), len(want), i, got[min(i, len(got)-1)], want[i])
			}
		}
	}
}

func TestASumThatOverflowsIsLeftToTheReducer(t *testing.T) {
	r := newRig(t, Config{})
	for _, most := range []string{"9223372036854775807::BIGINT", "170141183460469231731687303715884105727::HUGEINT"} {
		for _, sign := range []string{"+", "-"} {
			stage := r.folding(fmt.Sprintf("SELECT 1 AS k, 'text' AS t, %s unnest([%s, 2, -3]) AS n", sign, most), piece.GroupBy, piece.Max, piece.Sum)
			got := r.combined(stage)
			equal(t, got, r.rows("SELECT side0::VARCHAR FROM (%s) side0 ORDER BY ALL", stage.Sides[0].Map))
		}
	}
}

// excerpts writes what holders would send of some maps' files, as one input.
func (r *rig) excerpts(keys piece.Range, mapped ...string) (path string, size int) {
	var all bytes.Buffer
	for _, file := range mapped {
		data := r.read(file)
		index, err := lane.ReadIndex(bytes.NewReader(data), int64(len(data)))
		check(r, err)
		check(r, index.Excerpt(keys.From, keys.Before, nil).Copy(&all, bytes.NewReader(data)))
	}
	path = filepath.Join(r.folder(), "excerpts")
	check(r, os.WriteFile(path, all.Bytes(), 0o600))
	return path, all.Len()
}

func TestRangesOfMapsHoldEachRowOnce(t *testing.T) {
	r := newRig(t, Config{})
	// Key 7 fills several blocks, and is a bound.
	const rows = "SELECT if(range % 5 = 0, 7, hash(range) % 9000)::BIGINT AS k, range % 3 AS third, 1::BIGINT AS n FROM range(30000)"
	bySQL, byExpression := r.folding(rows, piece.GroupBy, piece.GroupBy, piece.Sum), r.literal(rows, piece.KeyTerm{Expr: "k + 0"})
	bySQL.Sides[0].Folds = nil
	for name, stage := range map[string]*piece.Stage{
		"gathered": r.literal(rows, piece.KeyTerm{Expr: "k"}), "folded": r.folding(rows, piece.GroupBy, piece.GroupBy, piece.Sum),
		"combined by SQL": bySQL, "keyed by SQL": byExpression,
	} {
		stage.Reduce = "SELECT k, third, sum(n) FROM side0 GROUP BY ALL"
		mapped := r.run(Task{Op: Map, Stage: stage})
		file, bounds := paths(mapped)[0], append(boundsOf(mapped.Sample, len(mapped.Sample)/4), mapped.Sample[0].Key)
		slices.SortFunc(bounds, func(a, b piece.Key) int { return bytes.Compare(a, b) })
		bounds = slices.CompactFunc(bounds, func(a, b piece.Key) bool { return bytes.Equal(a, b) })
		var parts []string
		var read int
		for g := range len(bounds) + 1 {
			input, size := r.excerpts(bounds.Range(g), file, file)
			pieces := r.run(Task{Op: Combine, Stage: stage, Inputs: []string{input}, Keys: bounds.Range(g)})
			parts, read = append(parts, paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: paths(pieces), Publish: true}))...), read+size
		}
		const digest = "SELECT count(*), sum(hash(k, third, n)) FROM "
		equal(t, r.rows(digest+"read_parquet(%s)", sqltext.List(parts)), r.rows(digest+"(SELECT k, third, 2 * count(*) AS n FROM (%s) GROUP BY ALL)", rows))
		if whole := 2 * len(r.read(file)); read > whole*3/2 {
			t.Errorf("%s: the ranges of %d bytes took %d", name, whole, read)
		}
	}
}

func TestMoreRunsThanMemoryHoldsAreMergedInPasses(t *testing.T) {
	r := newRig(t, Config{})
	const rows = "SELECT hash(range) % 3000 AS k, 1::BIGINT AS n FROM range(5000)"
	stage := r.folding(rows, piece.GroupBy, piece.Sum)
	files, err := openAll(slices.Repeat(paths(r.run(Task{Op: Map, Stage: stage})), 20))
	check(t, err)
	f, err := r.engine().formOf(&stage.Sides[0])
	check(t, err)
	m, count := r.engine().newMerger(&Task{Dir: r.folder()}, f), int64(0)
	m.memory = 100 << 10
	check(t, m.merge(runsOf(files, 0), func(rows lane.Sorted) error {
		for _, row := range rows.Order {
			count += rows.Block.Lanes[3].Ints[row] // n, which the earlier passes have summed
		}
		return nil
	}))
	if count != 20*5000 || len(m.spills) < 3 {
		t.Errorf("%d rows were counted, through %d files", count, len(m.spills))
	}
}

func TestAMergeRefusesRowsOutOfOrder(t *testing.T) {
	r := newRig(t, Config{})
	const rows = "SELECT range AS k FROM range(50000)"
	falling := r.run(Task{Op: Map, Stage: r.literal(rows, piece.KeyTerm{Expr: "k", Descending: true})})
	_, err := r.try(Task{Op: Combine, Stage: r.literal(rows, piece.KeyTerm{Expr: "k"}), Inputs: paths(falling)})
	equal(t, ClassOf(err), Input)
}

func TestNarrowRangesOfWideRowsFetchLittleThatIsNotTheirs(t *testing.T) {
	r := newBench(t)
	stage, splits := shape{table: "h(i, 1) AS k, unhex(md5(i::VARCHAR) || md5((-i)::VARCHAR) || sha256(i::VARCHAR) || sha256((-i)::VARCHAR)) AS frame", mapSQL: "*", key: "k"}.stage(r, 1, 30000)
	mapped := r.run(Task{Op: Map, Stage: stage, Inputs: splits})
	bounds, fetched := boundsOf(mapped.Sample, 4), 0 // about 64 kB each
	for g := range len(bounds) + 1 {
		_, size := r.excerpts(bounds.Range(g), paths(mapped)...)
		fetched += size
	}
	if _, size := totals(mapped); len(bounds) < 40 || float64(fetched) > 1.6*size {
		t.Errorf("%d ranges fetched %d bytes of a file of %v", len(bounds)+1, fetched, size)
	}
}
