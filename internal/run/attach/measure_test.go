package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/s3test"
	"braid/internal/source/origin"
)

// BenchmarkAttach gives the figures of journal/attaching.md. Run it with -benchtime 1x.
func BenchmarkAttach(b *testing.B) {
	for _, shape := range []struct {
		format      string
		files, rows int
	}{{"parquet", 20, 500_000}, {"csv", 20, 100_000}, {"parquet", 500, 20}} {
		b.Run(fmt.Sprint(shape.files, "-", shape.format), func(b *testing.B) {
			s3, dir := s3test.Start(b), b.TempDir()
			c := labtest.StartWith(b, cluster.Config{Sites: labtest.Sites(1, 3), Attach: map[piece.Site]origin.Config{"a": {Stores: []origin.Store{s3.Store}}}})
			one := filepath.Join(b.TempDir(), "one."+shape.format)
			for i := range shape.files {
				c.Must(oracle.Write(one, fmt.Sprintf("SELECT range %% 100 AS k, hash(range, %d) >> 8 AS v FROM range(%d)", i, shape.rows)))
				name := fmt.Sprint(i, ".", shape.format)
				s3.Put(b, "t/"+name, one)
				c.Must(os.Rename(one, filepath.Join(dir, name)))
			}
			measure(b, c, "attached", "attach", "attached", "s3://logs/t")
			measure(b, c, "loaded", "load", "loaded", dir, "--workers", "3")
		})
	}
}

func measure(b *testing.B, c *labtest.Cluster, table string, add ...string) {
	seconds := func(args ...string) float64 {
		began := time.Now()
		c.Do("a", args...)
		return time.Since(began).Seconds()
	}
	before := keptBytes(c)
	b.ReportMetric(seconds(add...), table+"-s")
	b.ReportMetric(float64(keptBytes(c)-before)/1e6, table+"-MB")
	for name, filter := range map[string]string{"scan": "v > 0", "nothing": "k < 0"} {
		var runs []float64
		for range 5 {
			runs = append(runs, seconds("sql", "SELECT k, sum(v) FROM "+table+" WHERE "+filter+" GROUP BY k"))
		}
		b.ReportMetric(slices.Sorted(slices.Values(runs))[2], table+"-"+name+"-s")
	}
}

func keptBytes(c *labtest.Cluster) (sum int64) {
	for _, n := range c.Nodes("a") {
		paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "kept", "load-*", "*"))
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				sum += info.Size()
			}
		}
	}
	return sum
}

// BenchmarkSnapshots gives the figures of journal/table-formats.md. Run it with -benchtime 1x.
func BenchmarkSnapshots(b *testing.B) {
	for _, format := range []string{"Iceberg", "Delta"} {
		b.Run(format, func(b *testing.B) {
			w := startLake(b)
			report := func(unit string, args ...string) {
				began := time.Now()
				w.Do("b", args...)
				b.ReportMetric(time.Since(began).Seconds(), unit)
			}
			const oneDay = "SELECT sum(c7) FROM t WHERE day = '2024-03-01' AND c1 < 0" // which reads no file
			w.py("many('t', %q, %q, 90, 1000)", format, w.shared+"/t")
			report("attach-s", "attach", "t", w.shared+"/t", "--trust-newest")
			report("unchanged-s", "sql", oneDay)
			w.py("tables['t'].append(pa.table({'day': [dt.date(2024, 3, 2)], **{f'c{i}': [i] for i in range(20)}}))")
			report("changed-s", "sql", oneDay)
			report("1000-files-s", "sql", "SELECT sum(c7) FROM t WHERE day = '2024-03-01'")
		})
	}
}
