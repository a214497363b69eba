package kernel

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/lab/tier"
)

var (
	flatSeed = flag.Uint64("flat.seed", 1, "draws the rows that are written as Parquet")
	flatKeep = flag.String("flat.keep", "", "a folder in which to keep those files, for other readers")
)

// flatValues has a value of each type that package parquet writes, from a random UBIGINT x.
var flatValues = []string{
	"x % 2 = 0", "(x % 256)::INT - 128 AS TINYINT", "(x % 65536)::INT - 32768 AS SMALLINT", "(x >> 32)::BIGINT - 2147483648 AS INTEGER",
	"x::HUGEINT - 9223372036854775808 AS BIGINT", "x % 256 AS UTINYINT", "x % 65536 AS USMALLINT", "x >> 32 AS UINTEGER", "x",
	"(x::HUGEINT - 9223372036854775808) * (1::HUGEINT << (x % 63)::INT)", "(x % 100)::HUGEINT - 50", "((x % 3)::HUGEINT << 64) + (x % 2)::HUGEINT",
	"(x % 19999)::INT / 10 - 999.9 AS DECIMAL(4,1)", "(x % 1999999999)::BIGINT - 999999999 AS DECIMAL(9,0)", "((x >> 20)::BIGINT - 8796093022208) / 1000 AS DECIMAL(18,3)",
	"x::HUGEINT - 9223372036854775808 AS DECIMAL(19,0)", "x::HUGEINT - 9223372036854775808 AS DECIMAL(38,10)",
	"(x % 1001)::INT / 7 - 70 AS FLOAT", "(x >> 8)::DOUBLE / 1e9 - 3e7", "['0.0', '-0.0', 'inf', '-inf', '1.5'][(x % 5)::INT + 1] AS DOUBLE", "['0.0', '-0.0'][(x % 2)::INT + 1] AS DOUBLE",
	"['nan', '-nan', '1', '-0.0'][(x % 4)::INT + 1] AS DOUBLE", "['nan', '-nan', '1', '-0.0'][(x % 4)::INT + 1] AS FLOAT",
	"left(md5(x::VARCHAR), (x % 33)::INT)", "'a long common start, é ' || x", "''", "repeat('é', if(x % 999 = 0, 400, 1)) || x % 7", "unhex(left(md5(x::VARCHAR), (x % 9)::INT * 2))",
	"json_object('a', x % 50)", "md5(x::VARCHAR)::UUID", "DATE '1970-01-01' + ((x % 200000)::INT - 100000)", "['infinity', '-infinity', '2027-01-04'][(x % 3)::INT + 1] AS DATE",
	"TIME '00:00:00' + to_microseconds((x % 86400000000)::BIGINT)", "make_timestamp((x >> 12)::BIGINT - 2251799813685248)", "make_timestamptz((x >> 12)::BIGINT - 2251799813685248)",
	"make_timestamp_ns((x >> 2)::BIGINT - 2305843009213693952)", "['infinity', '-infinity', '2027-01-04'][(x % 3)::INT + 1] AS TIMESTAMP",
	"['infinity', '-infinity', '2027-01-04'][(x % 3)::INT + 1] AS TIMESTAMP_NS",
}

// flatRows draws for each column how many values it has, how long they repeat, and where it is NULL.
func flatRows(rng *rand.Rand, rows int) string {
	pick := func(some ...string) string { return some[rng.IntN(len(some))] }
	return "SELECT " + join(flatValues, func(i int, value string) string {
		if strings.Contains(value, " AS ") {
			value = "CAST(" + value + ")"
		}
		x := fmt.Sprintf("hash(hash(range // %s + %d) %% %s)", pick("1", "1", "3", "9", "100"), rng.Uint32(), pick("1", "2", "5", "300", "9000", "1e18::UBIGINT"))
		null := pick("false", "false", "false", "true", "hash(range + 5) % 2 = 0", "hash(range + 6) % 100 = 0", "hash(range // 70) % 3 > 0", "range > 0")
		return fmt.Sprintf(`CASE WHEN NOT (%s) THEN %s END AS "c.%d"`, null, xs.ReplaceAllString(value, x), i)
	}) + fmt.Sprintf(" FROM range(%d)", rows)
}

var xs = regexp.MustCompile(`\bx\b`)

func TestFlatPartsReadAsThoseThatDuckDBWrites(t *testing.T) {
	tier.Slow(t)
	r, rng := newRig(t, Config{}), rand.New(rand.NewPCG(*flatSeed, 0))
	for _, rows := range []int{0, 1, 7, 8, 9, 65, 1025, 2048, 5000, 30000} {
		query := flatRows(rng, rows)
		ours := paths(r.through(r.literal(query), true))[0]
		if wrote := r.rows("SELECT created_by FROM parquet_file_metadata('%s')", ours)[0][0]; !strings.HasPrefix(wrote, "braid") {
			t.Fatalf("%s wrote the part", wrote)
		}
		theirs := filepath.Join(r.folder(), "part.parquet")
		check(t, r.db.Exec(fmt.Sprintf("COPY (%s) TO '%s' (%s%s)", shaped(storedAs(r.columns(query), "DECIMAL(38,0)"), query), theirs, partOptions, withoutDictionaries)))
		same := func(query string) {
			t.Helper()
			equal(t, r.rows(query, ours), r.rows(query, theirs))
		}
		same("SELECT * EXCLUDE (file_name, repetition_type) FROM parquet_schema('%s') OFFSET 1")
		same("SELECT count(*), sum(hash(part::VARCHAR)) FROM '%s' part") // the text shows the sign of a zero or a NaN
		for _, c := range r.columns(fmt.Sprintf("FROM '%s'", ours)) {
			r.checkStatistics(ours, c)
		}
		if *flatKeep != "" {
			check(t, os.WriteFile(filepath.Join(*flatKeep, fmt.Sprint(rows, ".ours")), r.read(ours), 0o600))
			check(t, os.WriteFile(filepath.Join(*flatKeep, fmt.Sprint(rows, ".theirs")), r.read(theirs), 0o600))
		}
	}
}

// checkStatistics compares those of each row group with its rows. Only a float that is not finite or a long string may leave one without bounds.
func (r *rig) checkStatistics(path string, c piece.Column) {
	r.Helper()
	wrong := r.rows(`WITH groups AS (
			SELECT *, sum(num_values) OVER (ORDER BY row_group_id) - num_values AS start FROM parquet_metadata('%[1]s') WHERE path_in_schema = '%[2]s'),
		rows AS (SELECT "%[2]s" AS x, file_row_number AS n FROM read_parquet('%[1]s'))
		SELECT row_group_id, stats_min_value, stats_max_value, min(x), max(x) FROM rows JOIN groups ON n >= start AND n < start + num_values
		GROUP BY row_group_id, stats_min_value, stats_max_value, stats_null_count
		HAVING stats_null_count <> count(*) - count(x) OR if(stats_min_value IS NULL,
			count(x) > 0 AND NOT bool_or(x::VARCHAR IN ('nan', '-nan', 'inf', '-inf') OR strlen(x::VARCHAR) > 256), stats_min_value::%[3]s <> min(x) OR stats_max_value::%[3]s <> max(x))`,
		path, c.Name, c.Type)
	if len(wrong) > 0 {
		r.Errorf("%s %s has these groups, bounds and ends: %q", c.Name, c.Type, wrong)
	}
}

func TestAPartsBytesDoNotDependOnItsBlocks(t *testing.T) {
	r, rng := newRig(t, Config{}), rand.New(rand.NewPCG(*flatSeed, 1))
	e, query := r.engine(), flatRows(rng, 20000)
	stage := r.literal(query)
	types, err := typesOf(e.db, stage.Columns)
	check(t, err)
	all := lane.NewBlock(duck.Kinds(types...))
	check(t, (&scope{engine: e}).stream(query, types, all, func() error { return nil }))
	var parts [][]byte
	for _, most := range []int{all.Rows, 3000, 100} {
		task := &Task{Stage: stage, Dir: r.folder()}
		_, err := e.publish(task, types, func(add func(*lane.Block) error) (err error) {
			for at, b := 0, lane.NewBlock(all.Kinds()); at < all.Rows && err == nil; at += b.Rows {
				b.Reset()
				b.Append(all, at, min(at+rng.IntN(most+1), all.Rows))
				err = add(b)
			}
			return err
		})
		check(t, err)
		if parts = append(parts, r.read(task.part())); !bytes.Equal(parts[0], parts[len(parts)-1]) {
			t.Errorf("blocks of up to %d rows give other bytes", most)
		}
	}
}

func TestAnIntegerOf39DigitsIsPublishedAsText(t *testing.T) {
	r, most := newRig(t, Config{}), strings.Repeat("9", 38)
	for value, want := range map[string]string{
		most: "DECIMAL(38,0)", "-" + most: "DECIMAL(38,0)", "-18446744073709551616": "DECIMAL(38,0)",
		"1" + strings.Repeat("0", 38): "VARCHAR", "-1" + strings.Repeat("0", 38): "VARCHAR", "-170141183460469231731687303715884105728": "VARCHAR",
	} {
		rows := 3000
		if value == "1"+strings.Repeat("0", 38) {
			rows = 130000 // a row group has been written when it is found
		}
		stage := r.literal(fmt.Sprintf("SELECT range AS k, if(range = %d - 1, '%s', '1')::HUGEINT AS n FROM range(%[1]d)", rows, value), piece.KeyTerm{Expr: "k"})
		part := r.through(stage, true)
		equal(t, r.rows("SELECT count(*), last(n), last(typeof(n)) FROM '%s'", paths(part)[0]), [][]string{{fmt.Sprint(rows), value, want}})
		equal(t, part.Outputs[0].Rows, int64(rows))
		r.repack(stage, paths(part)[0])
	}
}

func TestOnlyAReduceThatNamesColumnsIsRunWithoutSQL(t *testing.T) {
	r := newRig(t, Config{})
	stage := r.literal("SELECT range % 1000 AS k, nullif(range % 7, 0) AS v, {a: range, b: 'x'} AS s FROM range(3000)", piece.KeyTerm{Expr: "k", Descending: true})
	pieces := paths(r.run(Task{Op: Map, Stage: stage}), r.run(Task{Op: Map, Stage: stage}))
	for reduce, passes := range map[string]bool{
		"FROM side0": true, `SELECT s AS "a b", k, v AS w, k AS again FROM side0`: true, "SELECT * FROM side0 ORDER BY k DESC": true,
		"SELECT * FROM side0 ORDER BY k": false, "SELECT v AS k, k AS v FROM side0 ORDER BY k DESC": false, "SELECT DISTINCT v FROM side0": false,
		"SELECT k FROM side0 WHERE v > 3": false, "SELECT k + 1 AS k FROM side0": false, `SELECT k AS "x, v AS y" FROM side0`: false,
		"SELECT * FROM side0 ORDER BY k DESC LIMIT 0": false, "SELECT true FROM side0": false, `SELECT k AS "FROM side0" FROM side0`: false,
	} {
		with := "WITH side0 AS ((" + stage.Sides[0].Map + ") UNION ALL (" + stage.Sides[0].Map + ")) "
		stage.Reduce, stage.Columns = reduce, r.columns(with+reduce)
		p, err := passageOf(r.engine(), stage)
		check(t, err)
		if (p != nil) != passes {
			t.Errorf("%s: passed on without SQL: %v", reduce, p != nil)
		}
		part := paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: pieces, Publish: true}))[0]
		equal(t, r.rows("FROM '%s' ORDER BY ALL", part), r.rows("%s FROM (%s) ORDER BY ALL", with, reduce))
		if strings.HasSuffix(reduce, "* FROM side0 ORDER BY k DESC") {
			equal(t, r.rows("SELECT k FROM '%s'", part), r.rows("%s SELECT k FROM (%s)", with, reduce))
		}
	}
}
