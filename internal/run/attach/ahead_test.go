package attach_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"braid/internal/lab/labtest"
)

// awaitLogged waits until the nodes' logs have some words so many times.
func (w *world) awaitLogged(words string, times int) {
	w.t.Helper()
	labtest.Eventually(w.t, func() error {
		count := 0
		for _, node := range w.Nodes("") {
			log, _ := os.ReadFile(node.Log())
			count += strings.Count(string(log), words)
		}
		if count < times {
			return fmt.Errorf("the logs say %q %d times", words, count)
		}
		return nil
	})
}

// readsACopy checks a job's rows, and that all of them came from a copy.
func (w *world) readsACopy(sql string) {
	w.t.Helper()
	job := w.Submit("c", sql)
	w.Check(job)
	if text := w.Do("c", "explain", job.Id); !strings.Contains(text, "reads the copy of") || strings.Contains(text, "the rest") {
		w.t.Errorf("the job scanned files:\n%s", text)
	}
}

func TestFilesAreCopiedAheadOfJobsAndMayBeCompactedUntilAJobHasSeenThem(t *testing.T) {
	t.Parallel()
	const listed, made, sql = "listed an attached table", "a slice is made", "SELECT k, sum(v) AS v FROM t GROUP BY 1"
	rows := func(seed int) string { // enough for a slice to be due at once
		return fmt.Sprintf("SELECT range %% 7 AS k, hash(range, %d) AS v FROM range(50000)", seed)
	}
	w := start(t)
	w.put("t/first.parquet", rows(1))
	w.Do("a", "attach", "t", "s3://logs/t")
	w.Do("a", "declare", "t", "--copy-by", "k")
	w.awaitLogged(made, 1)
	w.put("t/small.parquet", rows(2))
	w.awaitLogged(made, 2)

	w.remove("t/small.parquet")
	w.put("t/compacted.parquet", rows(2)+" ORDER BY v DESC")
	w.awaitLogged(listed, 3)
	w.awaitLogged(made, 3)
	w.expect("t")
	w.readsACopy(sql)

	w.remove("t/compacted.parquet")
	w.holds(sql, "has lost rows")
}

func TestIcebergAndDeltaTablesAreCopiedAheadOfJobs(t *testing.T) {
	t.Parallel()
	w := startLake(t)
	for i, format := range []string{"Iceberg", "Delta"} {
		name := strings.ToLower(format)
		w.create(format, name, w.shared+"/"+name)
		w.py("tables[%q].append(few(0))", name)
		w.Do("b", "attach", name, w.shared+"/"+name, "--trust-newest="+fmt.Sprint(format == "Iceberg"))
		w.Do("b", "declare", name, "--copy-by", "id")
		w.awaitLogged("a slice is made", 2*i+1)
		w.py("tables[%q].append(few(40))", name)
		w.awaitLogged("a slice is made", 2*i+2)
		w.expect(name, name)
		w.readsACopy("SELECT id, count(*) AS n FROM " + name + " GROUP BY 1")
	}
}
