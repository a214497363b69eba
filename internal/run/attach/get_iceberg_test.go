package attach_test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
)

func TestGetWritesToAnIcebergTableOnce(t *testing.T) {
	t.Parallel()
	w := startLake(t)
	get := func(want, job, table string, flags ...string) {
		t.Helper()
		if got := w.Do("a", append([]string{"get", job, inCatalog + table}, flags...)...); !strings.Contains(got, want) {
			t.Errorf("get printed %q, want %q in it", got, want)
		}
	}
	w.py("tables.update(source=Iceberg('source', 's3://logs/source', rows(0)))")
	w.py("tables['source'].append(pa.concat_tables([rows(0), rows(50, day=2)]))")
	w.Do("a", "declare", "source", "--stay-in", "a,b", "--columns", "note")
	w.Do("a", "attach", "source", inCatalog+"source")
	first, second := w.Wait(w.Submit("a", "FROM source")).Id, w.Wait(w.Submit("a", "FROM source ORDER BY id")).Id
	w.refused("c", "stay", "get", first, inCatalog+"made")
	if w.py("str(catalog.table_exists((*NAMESPACE, 'made')))") != "False" {
		t.Error("a site outside the region has made the table")
	}
	w.py("Rest.faults.update(made=(lambda: None, 504))") // it is applied all the same
	get("appended 80 rows", first, "made")
	get("already written", first, "made")
	w.holds("made", 1)

	// The commit of a command that was killed reaches the catalog after that of its repeat.
	w.py("lives.update(held=Held('made'))")
	killed := w.Command(w.Context(), "a", "get", second, inCatalog+"made")
	w.Must(killed.Start())
	labtest.Eventually(t, func() error {
		if w.py("str(lives['held'].reached.is_set())") != "True" {
			return errors.New("no commit has come")
		}
		return nil
	})
	w.Must(killed.Process.Kill())
	_ = killed.Wait()
	get("appended 80 rows", second, "made")
	w.py("lives['held'].release()")
	w.py("adopt('made').table.maintenance.expire_snapshots().older_than(dt.datetime(2999, 1, 1, tzinfo=dt.UTC)).commit()")
	get("already written", first, "made")
	w.holds("made", 2)

	// A table in a folder, with partitions of each kind, deletes, an older spec, and another writer.
	w.py(`tables.update(cut=Iceberg('cut', %q, rows(0), [('id', 'bucket[2]')]))`, w.shared+"/cut")
	w.py("tables['cut'].append(rows(900)), tables['cut'].delete_by_equality(rows(0), ['id'])")
	w.py("tables['cut'].table.update_spec().remove_field('id_bucket_2').add_identity('depot').add_identity('day').add_identity('fragile')" +
		".add_field('at', transforms.HourTransform()).add_field('local', transforms.DayTransform()).commit()")
	w.py("Rest.faults.update(cut=(lambda: tables['cut'].append(rows(700)), 200))")
	get("replaced", first, "cut", "--replace")
	w.holds("cut", 1)
	const filters = `"id >= 0", "depot IS NULL", "day = '2024-03-02'", "at >= '2024-03-02T01:00:00+00:00'", "local < '1970-01-01T00:00:00'", ` +
		`"fragile = true", "kg > 22.00", "price < 12345678901234567000.02", "nothing IS NOT NULL"`
	if got, want := w.py("prunes_alike('cut', %s)", filters), "12 6 8 4 12 6 1 1 0"; got != want {
		t.Errorf("the filters read %s files, want %s", got, want)
	}
	get("appended", second, "cut")
	get("already written", first, "cut", "--replace")
	w.holds("cut", 2)
	w.Do("a", "attach", "cut", inCatalog+"cut")
	w.expect("cut", "cut")
	w.checkAll("cut", "FROM @")

	// A SQL table keeps the id of the job that created it, whatever is written to it.
	w.Wait(w.Submit("a", "CREATE TABLE grown AS FROM source"))
	get("replaced", "grown", "mirror", "--replace")
	w.Wait(w.Submit("a", "INSERT INTO grown FROM source"))
	w.refused("a", "earlier version", "get", "grown", inCatalog+"mirror")
	get("with 160 rows", "grown", "mirror", "--replace")
	get("already written", "grown", "mirror", "--replace")
	w.holds("mirror", 2)
}

// holds compares pyiceberg's reading of a table with so many copies of the source.
func (w lakeWorld) holds(table string, copies int) {
	w.t.Helper()
	w.py("adopt(%q)", table)
	read := w.t.TempDir()
	w.py("save(%q, %q)", table, filepath.Join(read, "rows.parquet"))
	w.expect("source", slices.Repeat([]string{"source"}, copies)...)
	w.Must(oracle.Check(w.Data, "FROM source", read, oracle.AnyOrder))
}
