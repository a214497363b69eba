package direct_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

const manyRows = 1_500_000

// start makes the table big, which has several parts, and gives its output.
func start(t *testing.T, c *labtest.Cluster) *api.Output {
	for i, site := range []piece.Site{"a", "b"} {
		c.Load(site, "raw", fmt.Sprintf("SELECT range AS n FROM range(%d, %d, 2)", i, manyRows))
	}
	c.Do("a", "sql", "CREATE TABLE wide AS SELECT n, md5(n::TEXT) AS text, TIMESTAMPTZ '2027-01-04 20:00+00' + to_seconds(n) AS seen FROM raw")
	c.Do("a", "sql", "CREATE TABLE big AS FROM wide ORDER BY n")
	out, err := c.At("a").Output(c.Context(), "big")
	if c.Must(err); len(out.Parts) < 3 {
		t.Fatalf("the table has only %d parts", len(out.Parts))
	}
	return out
}

func query(ctx context.Context, from *client.Client, dir, sql string) (*client.Stream[int64], error) {
	count := func(_ context.Context, part client.Fetched) (int64, error) { return part.Rows, nil }
	return client.Streaming[int64]{Client: from, Dir: dir, AtOnce: 1, Convert: count}.Query(ctx, &api.SubmitRequest{Sql: sql})
}

func drain(ctx context.Context, parts *client.Stream[int64]) (total int64, err error) {
	defer parts.Close()
	for {
		rows, err := parts.Next(ctx)
		if total += rows; err == io.EOF {
			return total, nil
		} else if err != nil {
			return total, err
		}
	}
}

func TestReadsWithNoJob(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	big := start(t, c)
	c.Do("a", "sql", "CREATE VIEW sevens AS SELECT n AS m, text FROM big WHERE n % 70000 = 7")
	c.Do("a", "submit", "--wait", "--name", "odd", `SELECT n, (n * 1e30)::HUGEINT AS huge, to_days(n::INT) AS span, NULL AS nothing, [n, NULL] AS list,
		'nan'::DOUBLE AS nan FROM raw WHERE n < 5 ORDER BY n`)
	jobs := func() int { return strings.Count(c.Do("a", "jobs", "--json", "--limit", "1000"), "\n") }

	t.Run("give a job's answers", func(t *testing.T) {
		c := c.For(t)
		across := fmt.Sprintf("LIMIT 5 OFFSET %d", big.Parts[0].Rows-2)
		for _, sql := range []string{ // a job's twin has ORDER BY at the bar
			"FROM big | LIMIT 10", "FROM big | LIMIT 0", "FROM big | " + across, "FROM big | OFFSET 1499990", "FROM big | OFFSET 2000000",
			"SELECT n FROM big WHERE n % 1000 = 1 | LIMIT 1234", "FROM big WHERE n < 0 |", "FROM big WHERE false |", "FROM sevens |",
			"SELECT n, seen::DATE, text[:3], n, try(text::INT), current_user FROM public.big WHERE n % 99999 = 0 AND seen < now() + INTERVAL 99 YEAR |",
			"SELECT m + 1 AS next FROM (FROM sevens | LIMIT 12) |", "FROM odd |", "FROM odd WHERE nan > 1 |",
		} {
			before := jobs()
			got := c.Do("c", "sql", "--time-zone", "Asia/Tokyo", strings.ReplaceAll(sql, "|", ""))
			if jobs() != before {
				t.Errorf("%s made a job", sql)
			}
			if want := c.Do("c", "sql", "--time-zone", "Asia/Tokyo", strings.ReplaceAll(sql, "|", "ORDER BY 1")); got != want || jobs() == before {
				t.Errorf("%s gave\n%.500s\nand its twin, which must be a job, gave\n%.500s", sql, got, want)
			}
		}
	})
	t.Run("send whole parts only for all columns in order", func(t *testing.T) {
		for sql, whole := range map[string]bool{
			"FROM big": true, "SELECT n AS m, text, seen FROM big": true, "SELECT n, text FROM big": false, "SELECT text, n, seen FROM big": false,
			"SELECT * REPLACE (n + 1 AS n) FROM big": false, "FROM big WHERE n > 0": false,
		} {
			var hash piece.Hash
			note := func(_ context.Context, part client.Fetched) (piece.Hash, error) { return part.File.Hash, nil }
			parts, err := client.Streaming[piece.Hash]{Client: c.At("c"), Dir: t.TempDir(), Convert: note}.Query(c.Context(), &api.SubmitRequest{Sql: sql})
			if err == nil {
				hash, err = parts.Next(c.Context())
				parts.Close()
			}
			if err != nil || slices.Equal(hash[:], big.Parts[0].File.Hash) != whole {
				t.Errorf("%s: %v; want the stored part: %v", sql, err, whole)
			}
		}
	})
	t.Run("leave the rest to jobs", func(t *testing.T) {
		for _, sql := range []string{
			"FROM raw LIMIT 1", "FROM big ORDER BY text LIMIT 1", "SELECT DISTINCT n % 2 FROM big", "SELECT count(*) FROM big", "FROM big, odd LIMIT 1",
			"FROM (FROM big LIMIT 5) WHERE n > 2", "FROM (FROM big LIMIT 5) LIMIT 9", "SELECT row_number() OVER () FROM big", "FROM big LIMIT 1%",
			"FROM big WHERE n = (SELECT max(n) FROM big)", "FROM big UNION ALL FROM big", "FROM big WHERE n > 5 LIMIT 1 OFFSET 1", "FROM nowhere",
			"SELECT unnest([n, n]) FROM big LIMIT 3", "SELECT text::INT FROM big", "SELECT random() FROM big", "SELECT getenv('HOME') FROM big", "DROP TABLE big",
			"SELECT regexp_split_to_table(text, 'a') FROM big", "SELECT 1 FROM big, unnest([n, n]) LIMIT 3", "SELECT n FROM (SELECT n, [1, 2].unnest() FROM big)",
		} {
			if _, err := query(c.Context(), c.At("c"), t.TempDir(), sql); !errors.Is(err, client.ErrNeedsJob) {
				t.Errorf("%s: %v", sql, err)
			}
		}
	})
	t.Run("are audited", func(t *testing.T) {
		log, err := os.ReadFile(c.Nodes("c")[0].Log())
		isLine := func(line string) bool {
			return strings.Contains(line, "read tables") && strings.Contains(line, "none") && strings.Contains(line, "sevens") && strings.Contains(line, big.Job.Id)
		}
		if err != nil || !slices.ContainsFunc(strings.Split(string(log), "\n"), isLine) {
			t.Errorf("no line tells of the reading of the view (%v)", err)
		}
	})
	t.Run("end in an error", func(t *testing.T) { endInErrors(t, c.For(t), big) })
}

func endInErrors(t *testing.T, c *labtest.Cluster, big *api.Output) {
	failsWith := func(sql, want string, meanwhile func()) {
		t.Helper()
		parts, err := query(c.Context(), c.At("c"), t.TempDir(), sql)
		c.Must(err)
		meanwhile()
		if rows, err := drain(c.Context(), parts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %d rows and %v, want %q", sql, rows, err, want)
		}
	}
	failsWith("SELECT if(n < 1499999, n, error('a late row')) FROM big", "a late row", func() {})
	c.Do("c", "policy", "--max-output", fmt.Sprint(big.Job.Bytes-1000))
	failsWith("FROM big", "output limit", func() {})
	c.Do("c", "policy", "--max-output", "default", "--max-spill", "100kB")
	failsWith("FROM big WHERE n > 1300000", "spill limit", func() {})
	c.Do("c", "policy", "--max-spill", "default", "--max-time", "4s")
	failsWith("FROM big WHERE n > 1300000 AND levenshtein(repeat(text, 900), repeat(n::TEXT, 3000)) = 0", "time limit", func() {})
	c.Do("c", "policy", "--max-time", "default")
	c.Do("a", "submit", "--wait", "--name", "doomed", "SELECT text FROM big ORDER BY n")
	doomed, err := c.At("a").Output(c.Context(), "doomed")
	c.Must(err)
	failsWith("SELECT text FROM doomed", "not found", func() {
		c.Do("a", "drop", "doomed")
		last := fmt.Sprintf("%x", doomed.Parts[len(doomed.Parts)-1].File.Hash)
		labtest.Eventually(t, func() error {
			for _, node := range slices.Concat(c.Nodes("a"), c.Nodes("b"), c.Nodes("c")) {
				if files, err := node.Stored(); err != nil || strings.Contains(strings.Join(files, " "), last[4:]) {
					return fmt.Errorf("%s still has the last part (%v)", node.Name, err)
				}
			}
			return nil
		})
	})
}

func TestReadsAcrossFaults(t *testing.T) {
	c := labtest.StartShaped(t, labtest.Sites(3, 1), 1000, 40)
	big := start(t, c)
	holders := big.Parts[len(big.Parts)-1].Sites
	sites := slices.DeleteFunc([]string{"a", "b", "c"}, func(site string) bool { return slices.Contains(holders, site) })
	reader := piece.Site(sites[0])

	for _, dark := range holders { // one of them is the nearer
		var streams []*client.Stream[int64]
		for _, sql := range []string{"FROM big", "SELECT text FROM big"} {
			labtest.Eventually(t, func() error { // the other holder may not be back yet
				parts, err := query(c.Context(), c.At(reader), t.TempDir(), sql)
				if err == nil {
					streams = append(streams, parts)
				}
				return err
			})
		}
		mend := c.Fault("cut: " + dark)
		for _, parts := range streams {
			if rows, err := drain(c.Context(), parts); rows != manyRows || err != nil {
				t.Errorf("without %s: %d rows, %v", dark, rows, err)
			}
		}
		mend()
	}

	// A site that is cut off has a copy of the table, and a voter that has not heard of its replacement.
	c.Do("a", "sql", "CREATE TABLE small AS SELECT 'old' AS age")
	small, err := c.At("a").Output(c.Context(), "small")
	c.Must(err)
	behind, other := piece.Site(small.Parts[0].Sites[0]), piece.Site(small.Parts[0].Sites[1])
	c.Do(behind, "sql", "FROM small")
	mend := c.Fault("cut: " + string(behind))
	c.Do(other, "sql", "CREATE OR REPLACE TABLE small AS SELECT 'new' AS age")
	ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
	defer cancel()
	if _, err := query(ctx, c.At(behind), t.TempDir(), "FROM small"); !errors.Is(err, context.DeadlineExceeded) && connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a site that is cut off answered with %v", err)
	}
	mend()
	if got := c.Do(behind, "sql", "FROM small"); !strings.Contains(got, "new") {
		t.Errorf("after the cut: %q", got)
	}
}
