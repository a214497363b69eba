package attach_test

import (
	"fmt"
	"os"
	"strconv"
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

func TestCopiesOfIcebergAndDeltaTablesFollowTheirDeletes(t *testing.T) {
	t.Parallel()
	const rewrite = "t.table.delete('id < 10')"
	const vector = `t.commit({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": (has := ["deletionVectors"]), "writerFeatures": has}}, ` +
		`{"remove": {"path": (path := os.path.relpath(t.files()[0], WHERE)), "dataChange": True}}, ` +
		`{"add": {"path": path, "size": os.path.getsize(t.files()[0]), "partitionValues": {}, "modificationTime": 0, "dataChange": True, ` +
		`"stats": '{"numRecords":30}', "deletionVector": inline_vector(0, 7)}})`
	w := startLake(t)
	made := 0
	for format, deletes := range map[string][]string{"Iceberg": {rewrite, "t.delete_by_equality(pa.table({'id': pa.array([12, 17], pa.int32())}), ['id'])"}, "Delta": {rewrite, vector}} {
		name := strings.ToLower(format)
		location, sql := w.shared+"/"+name, "SELECT id, count(*) AS n FROM "+name+" GROUP BY 1"
		w.py("tables.update(%s=%s(%s%q, few(0)))", name, format, map[string]string{"Iceberg": `"iceberg", `}[format], location)
		w.py("tables[%q].append(few(0))", name)
		w.Do("b", "attach", name, location, "--trust-newest="+fmt.Sprint(format == "Iceberg"))
		w.Do("b", "declare", name, "--copy-by", "id")
		made++
		w.awaitLogged("a slice is made", made)
		for i, deleting := range deletes {
			w.py("(lambda t: %s)(tables[%q])", strings.ReplaceAll(deleting, "WHERE", strconv.Quote(location)), name)
			// The first job comes while the copy still has the deleted rows, and the second once it has been made again.
			for range 2 {
				if got, want := w.Do("c", "sql", sql), []int{30, 28}[i]; strings.Count(got, ",1\n") != want || strings.Count(got, "\n") != want+1 {
					t.Fatalf("%s has %q after %s, want %d rows", name, got, deleting, want)
				}
				w.awaitLogged("a slice is made", made+1)
			}
			made++
			if text := w.Do("c", "explain", sql); !strings.Contains(text, "reads the copy of") {
				t.Errorf("the copy of %s is not read:\n%s", name, text)
			}
		}
	}
}
