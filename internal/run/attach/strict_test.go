package attach_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/api"
)

// write puts a file both in site a's store and in site b's folder.
func (w *world) write(key, content string) {
	w.t.Helper()
	path := filepath.Join(w.shared, key)
	w.Must(os.MkdirAll(filepath.Dir(path), 0o755))
	w.Must(os.WriteFile(path, []byte(content), 0o644))
	w.s3.Put(w.t, key, path)
}

func TestAttachedFilesAreReadAsStrictlyAsLoadedOnes(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.write("cities/a.csv", "id,city,kg\n"+strings.Repeat("1,Lyon,2\n", 999)+"1,Frankfurt, Oder,2\n")
	w.refused("a", "s3://logs/cities/a.csv: line 1001: it has 4 fields", "attach", "cities", "s3://logs/cities")
	w.refused("b", "/cities/a.csv: line 1001: it has 4 fields", "attach", "cities", w.shared+"/cities")
	w.refused("c", "does not exist", "sql", "FROM cities")

	// The flags hold for files that come later, whichever node lists them.
	w.write("odd/a.csv", "city:kg\nK\xf6ln:1\n")
	flags := []string{"--delimiter", ":", "--encoding", "latin-1", "--null", "NA"}
	if got := w.Do("a", append([]string{"attach", "odd", "s3://logs/odd"}, flags...)...); !strings.HasSuffix(got, "\nnew columns: city VARCHAR, kg BIGINT\n") {
		t.Errorf("attach printed %q", got)
	}
	w.Do("b", append([]string{"attach", "odd", w.shared + "/odd", "--append"}, flags...)...)
	w.refused("a", "repeat those, or detach it first", "attach", "odd", "s3://logs/odd")
	w.Do("a", append([]string{"attach", "odd", "s3://logs/odd", "--append"}, flags...)...) // each file is at both sites
	w.write("odd/b.csv", "kg:city\nNA:K\xf6ln\n")
	const sums = "SELECT city, count(*) AS n, sum(kg) AS kg FROM odd GROUP BY city"
	if got := w.Do("c", "sql", sums); got != "city,n,kg\nKöln,4,2\n" {
		t.Errorf("the answer is %q", got)
	}
	w.write("odd/c.csv", "name:age\nAda:36\n")
	w.refused("c", "odd/c.csv: its columns .* none in common", "sql", sums)
	w.write("odd/c.csv", "city:kg\nLyon\n")
	w.refused("c", "odd/c.csv: line 2: it has only 1", "sql", sums)

	w.attachWithOtherFlags()

	w.put("days/day=1/a.parquet", "SELECT 1 AS kg, 2 AS day")
	w.refused("a", "a.parquet: row 1: .* differs from the folder's", "attach", "days", "s3://logs/days")

	w.write("dated/day=1/a.csv", "kg\n1\n")
	w.Do("a", "attach", "dated", "s3://logs/dated")
	w.write("dated/stray.csv", "kg\n2\n")
	w.refused("c", "dated/stray.csv: table dated is partitioned by day", "sql", "FROM dated")

	// These stay where they lie, each with its own fields in its own order.
	w.put("fields/0.parquet", "SELECT 0 AS n, {x: 1, y: 2} AS s, [{x: 1, y: 2}] AS l")
	w.put("fields/1.parquet", "SELECT 1 AS n, {y: 20, x: 10} AS s, [{y: 20, x: 10}] AS l")
	w.put("fields/2.parquet", "SELECT 2 AS n, {y: 200} AS s, [{y: 200}] AS l")
	w.put("fields/3.parquet", "SELECT 3 AS n")
	w.Do("a", "attach", "fields", "s3://logs/fields")
	if got := w.Do("c", "sql", "SELECT sum(s.x) AS x, sum(l[1].y) AS y FROM fields WHERE s.y IS DISTINCT FROM 2"); got != "x,y\n10,220\n" {
		t.Errorf("the fields' sums are %q", got)
	}

	for format, log := range map[string]string{"Delta": "_delta_log/0.json", "Iceberg": "metadata/v1.metadata.json", "Hudi": ".hoodie/hoodie.properties", "Spark": "_spark_metadata/0"} {
		root := "lake-" + format + "/t"
		w.write(root+"/data/day=1/a.csv", "kg\n1\n")
		w.Do("a", "attach", format+"_a", "s3://logs/"+root+"/data")
		w.Do("b", "attach", format+"_b", filepath.Join(w.shared, root))
		w.write(root+"/"+log, "{}")
		refusal := root + " is an? " + format
		w.refused("c", refusal, "sql", "FROM "+format+"_a")
		w.refused("c", refusal, "sql", "FROM "+format+"_b")
		for _, location := range []string{filepath.Dir(root), root, root + "/data/day=1"} {
			refusal := refusal
			if location == root && format != "Hudi" && format != "Spark" { // then it is read by its log, and these are no true ones
				refusal = "has no commit|format version 0"
			}
			w.refused("a", refusal, "attach", "lake", "s3://logs/"+location)
			w.refused("b", refusal, "attach", "lake", filepath.Join(w.shared, location))
		}
	}
	w.Must(os.Symlink("lake-Delta/t/data", filepath.Join(w.shared, "link")))
	w.refused("b", "t is a Delta", "attach", "lake", filepath.Join(w.shared, "link"))
}

func TestAnAttachedFileCountsOnce(t *testing.T) {
	t.Parallel()
	w := start(t)
	const text = "kg\n1\n2\n"
	sum := func(want string) {
		t.Helper()
		if got := w.Do("c", "sql", "SELECT coalesce(sum(kg), 0) AS kg FROM t"); got != "kg\n"+want+"\n" {
			t.Fatalf("the sum is %q, want %s", got, want)
		}
	}
	folder := filepath.Join(w.shared, "t")
	w.write("t/a.csv", text)
	w.Do("a", "attach", "t", "s3://logs/t")
	w.refused("b", "(?s)t/a.csv has the same bytes as a file that site a had in s3://logs/t.*`braid detach t --site a`", "attach", "t", folder)
	w.refused("c", "(?s)same bytes as a file that site a had.*--skip-loaded.*--append", "load", "t", folder)
	w.Do("c", "load", "t", folder, "--skip-loaded")
	sum("3")

	var packed bytes.Buffer
	z := gzip.NewWriter(&packed)
	z.Write([]byte(text))
	z.Close()
	w.write("t/a.csv.gz", packed.String())
	w.refused("c", "t/a.csv and s3://logs/t/a.csv.gz are one file", "sql", "FROM t")
	w.s3.Remove(t, "t/a.csv")
	w.Must(os.Remove(filepath.Join(folder, "a.csv")))
	sum("3")

	w.Do("c", "load", "t", folder, "--append")
	w.Do("c", "detach", "t", "--site", "a")
	w.refused("b", "(?s)same bytes as a file that site c loaded.*with --append", "attach", "t", folder)
	w.Do("b", "attach", "t", folder, "--append")
	sum("6")

	// A share that is not mounted looks like this.
	away := filepath.Join(w.shared, "away")
	w.Must(os.Rename(filepath.Join(folder, "a.csv.gz"), away))
	job := w.Submit("c", "SELECT sum(kg) FROM t")
	w.waits(job, "t had files and now has none")
	w.Must(os.Rename(away, filepath.Join(folder, "a.csv.gz")))
	if got := w.Do("c", "get", w.Wait(job).Id, "-"); !strings.HasSuffix(got, "\n6\n") {
		t.Errorf("the job that waited gives %q", got)
	}
	w.Must(os.Remove(filepath.Join(folder, "a.csv.gz")))
	w.Do("b", "attach", "t", folder)
	sum("3")

	// A file that was loaded is moved to the store later.
	w.write("u/own.csv", "kg\n10\n")
	w.Do("a", "attach", "t", "s3://logs/u")
	w.write("u/moved.csv", text)
	w.refused("c", "(?s)u/moved.csv has the same bytes as a file that site c loaded.*`braid attach` at a with --append", "sql", "FROM t")
	w.Do("a", "attach", "t", "s3://logs/u", "--append")
	w.write("u/again.csv", text)
	sum("19")

	// Spark has moved only some of its files into place.
	const attempt = "u/_temporary/0/task_1/late.csv"
	w.write(attempt, "kg\n100\n")
	w.refused("b", "u/_temporary .*still writing", "load", "other", filepath.Join(w.shared, "u"))
	w.refused("b", "u/_temporary .*still writing", "attach", "other", filepath.Join(w.shared, "u"))
	job = w.Submit("c", "SELECT sum(kg) FROM t")
	w.waits(job, "s3://logs/u/_temporary .*still writing")
	w.write("u/late.csv", "kg\n100\n")
	w.s3.Remove(t, attempt)
	if got := w.Do("c", "get", w.Wait(job).Id, "-"); !strings.HasSuffix(got, "\n119\n") {
		t.Errorf("the job that waited for Spark gives %q", got)
	}
}

func numberLines(from, to int) string {
	lines := "n\n"
	for n := from; n <= to; n++ {
		lines += fmt.Sprintln(n)
	}
	return lines
}

func TestALaterFileThatRepeatsRowsFailsJobsUntilItIsExplained(t *testing.T) {
	t.Parallel()
	w := start(t)
	const day = "t/day=2024-03-01/"
	text := numberLines
	count := func(want string) {
		t.Helper()
		if got := w.Do("c", "sql", "SELECT count(*) AS n FROM t"); got != "n\n"+want+"\n" {
			t.Fatalf("the count is %q, want %s", got, want)
		}
	}
	w.write(day+"hour=5/a.csv", text(1, 100))
	w.write(day+"hour=5/equal.csv", text(1, 100)) // as in one load, both count
	if said := w.Do("a", "attach", "t", "s3://logs/t"); !strings.Contains(said, "equal.csv seem to have the same rows") {
		t.Errorf("attach printed %q", said)
	}
	for key, c := range map[string]struct{ content, how string }{
		day + "hour=5/a copy.csv":              {text(1, 100), "has the same bytes as"},
		day + "hour=05/a.csv":                  {text(1, 100), "has the same bytes as"},
		"t/backup/day=2024-03-01/hour=5/a.csv": {text(1, 100), "has the same bytes as"},
		day + "hour=5/a-1.csv":                 {text(1, 130), "has rows in common with"},
	} {
		w.write(key, c.content)
		w.refused("c", "(?s)"+key+" "+c.how+" s3://logs/"+day+"hour=5/.*move one of them away.*--append", "sql", "FROM t")
		w.s3.Remove(t, key)
	}
	w.write(day+"hour=6/a.csv", text(1, 100)) // its rows differ by their hour
	count("300")

	w.write(day+"hour=6/a.jsonl", `{"n": 1}`)
	w.refused("c", "a.jsonl may be another format of", "sql", "FROM t")
	w.s3.Remove(t, day+"hour=6/a.jsonl")

	// A file is corrected after a job has read it, and no other job has listed it since.
	repeat := []string{"submit", "--request-id", "r", "--wait", "SELECT count(*) FROM t WHERE hour = 6"}
	w.Do("c", repeat...)
	w.Do("c", repeat...)
	w.write(day+"hour=6/a.csv", text(2, 101))
	w.refused("c", "read rows of t that have been dropped or changed since", repeat...)
	w.write(day+"hour=6/a.csv", text(1, 100))
	count("300")

	// A load and an attached file, in either order.
	local := t.TempDir()
	loadable := func(name, content string) string {
		folder := filepath.Join(local, name)
		w.Must(os.MkdirAll(filepath.Join(folder, day, "hour=6"), 0o700))
		w.Must(os.WriteFile(filepath.Join(folder, day, "hour=6", name+".csv"), []byte(content), 0o600))
		return folder
	}
	w.refused("a", "(?s)has rows in common with a file that site a had in.*put it in that one's place", "load", "t", loadable("grown", text(1, 101)))
	w.refused("a", "has the name, but not the bytes, of a file that site a had in", "load", "t", loadable("a", text(201, 300)))
	w.Do("a", "forgo", "t")
	w.write(day+"hour=6/a.csv", text(1, 101))
	w.Do("a", "load", "t", loadable("b", text(501, 600)))
	count("401")
	w.write(day+"hour=6/c.csv", text(501, 601))
	w.refused("c", "c.csv has rows in common with a file that site a loaded", "sql", "FROM t")
	w.Do("a", "attach", "t", "s3://logs/t", "--append")
	count("502")
	for _, story := range []func(func(from, to int) string){w.sameFileAtTwoSites, w.sealedFilesVanish, w.twinsComeTogether, w.markerGoes, w.copyInAnotherDay, w.copyOnTheThirdDay, w.secondDayOfASnapshot,
		w.secondDayOfManyCountries, w.changedCopies, w.copyOverAnotherFile, w.fileIsCutInItsLastValue} {
		story(text)
	}
}

func (w *world) copyInAnotherDay(text func(from, to int) string) {
	for day := 1; day <= 3; day++ {
		w.write(fmt.Sprintf("events/day=2024-03-0%d/x.csv", day), text(1000*day+1, 1000*day+100))
		w.write(fmt.Sprintf("stock/day=2024-03-0%d/x.csv", day), text(day, day+99))
	}
	w.Do("a", "attach", "events", "s3://logs/events")
	w.Do("a", "attach", "stock", "s3://logs/stock")
	w.write("events/day=2024-03-04/x.csv", text(3001, 3100))
	w.write("stock/day=2024-03-04/x.csv", text(3, 102)) // a snapshot of a day on which nothing changed
	const counts = "SELECT (SELECT count(*) FROM events) AS events, count(*) AS stock FROM stock"
	w.refused("c", "(?s)events/day=2024-03-04/x.csv has the same bytes as .*day=2024-03-03/x.csv.*move one of them away", "sql", counts)
	w.s3.Remove(w.t, "events/day=2024-03-03/x.csv")
	w.Do("a", "attach", "events", "s3://logs/events") // that day is meant to be gone
	if got := w.Do("c", "sql", counts); got != "events,stock\n300,400\n" {
		w.t.Errorf("the counts are %q", got)
	}
}

func (w *world) copyOnTheThirdDay(text func(from, to int) string) {
	w.write("young/day=2024-03-01/x.csv", text(1, 100))
	w.write("young/day=2024-03-02/x.csv", text(1001, 1100))
	w.Do("a", "attach", "young", "s3://logs/young")
	w.write("young/day=2024-03-03/x.csv", text(1, 100))
	w.refused("c", "day=2024-03-03/x.csv has the same bytes as .*day=2024-03-01/x.csv", "sql", "SELECT count(*) FROM young")
}

func (w *world) copyOverAnotherFile(text func(from, to int) string) {
	for table, former := range map[string]string{"blank": text(1, 0), "filled": text(1001, 1050)} {
		w.write(table+"/day=2024-03-01/log.csv", text(1, 100))
		w.write(table+"/day=2024-03-01/backup.csv", former)
		w.Do("a", "attach", table, "s3://logs/"+table)
		w.write(table+"/day=2024-03-01/backup.csv", text(1, 100))
		w.write(table+"/day=2024-03-01/log.csv", text(1, 105))
		w.refused("a", "backup.csv has rows in common with .*log.csv", "attach", table, "s3://logs/"+table)
	}
}

// Neither two countries nor a day without rows show that a location's files differ from day to day.
func (w *world) secondDayOfASnapshot(text func(from, to int) string) {
	w.write("prices/day=2024-03-01/country=de/x.csv", text(1, 100))
	w.write("prices/day=2024-03-01/country=fr/x.csv", text(1001, 1100))
	w.write("staff/day=2024-02-29/x.csv", text(1, 0))
	w.write("staff/day=2024-03-01/x.csv", text(1, 100))
	w.Do("a", "attach", "prices", "s3://logs/prices")
	w.Do("a", "attach", "staff", "s3://logs/staff")
	w.write("prices/day=2024-03-02/country=de/x.csv", text(1, 100))
	w.write("prices/day=2024-03-02/country=fr/x.csv", text(1001, 1100))
	w.write("staff/day=2024-03-02/x.csv", text(1, 100))
	if got := w.Do("c", "sql", "SELECT (SELECT count(*) FROM prices) AS prices, count(*) AS staff FROM staff"); got != "prices,staff\n400,200\n" {
		w.t.Errorf("the counts are %q", got)
	}
}

func (w *world) secondDayOfManyCountries(text func(from, to int) string) {
	write := func(day int) {
		for n, country := range []string{"de", "fr", "it", "pl"} {
			w.write(fmt.Sprintf("lists/day=2024-03-0%d/country=%s/x.csv", day, country), text(1000*n+1, 1000*n+100))
		}
	}
	write(1)
	w.Do("a", "attach", "lists", "s3://logs/lists")
	write(2)
	if got := w.Do("c", "sql", "SELECT count(*) AS n FROM lists"); got != "n\n800\n" {
		w.t.Errorf("the count is %q", got)
	}
}

func (w *world) changedCopies(text func(from, to int) string) {
	const refusal, sql = "has nearly all the rows of .*day=2024-03-01/x.csv", "SELECT count(*) FROM strays"
	w.write("strays/day=2024-03-01/x.csv", text(1, 100))
	w.Do("a", "attach", "strays", "s3://logs/strays")
	w.write("strays/day=2024-03-02/mended.csv", text(1, 101))
	w.refused("c", "mended.csv "+refusal, "sql", sql)
	w.s3.Remove(w.t, "strays/day=2024-03-02/mended.csv")
	w.write("strays/day=2024-03-02/x.csv", text(1001, 1100))
	w.Do("c", "sql", sql)
	w.write("strays/day=2024-03-03/x.csv", text(1, 101))
	w.refused("c", "day=2024-03-03/x.csv "+refusal, "sql", sql)
}

func (w *world) fileIsCutInItsLastValue(func(from, to int) string) {
	w.write("cut/day=2024-03-01/x.csv", "n\n100\n")
	w.Do("a", "attach", "cut", "s3://logs/cut")
	w.write("cut/day=2024-03-02/x.csv", "n\n25")
	w.refused("c", "day=2024-03-02/x.csv: it does not end with a line break", "sql", "SELECT sum(n) AS n FROM cut")
	w.write("cut/day=2024-03-02/x.csv", "n\n2500\n")
	if got := w.Do("c", "sql", "SELECT sum(n) AS n FROM cut"); got != "n\n2600\n" {
		w.t.Errorf("the sum is %q", got)
	}
	w.write("cut/day=2024-03-03/x.csv", "n\n1")
	w.Do("a", "attach", "cut", "s3://logs/cut", "--trust-rows")
	if got := w.Do("c", "sql", "SELECT sum(n) AS n FROM cut"); got != "n\n2601\n" {
		w.t.Errorf("with --trust-rows the sum is %q", got)
	}
}

func (w *world) sealedFilesVanish(text func(from, to int) string) {
	for day := 1; day <= 2; day++ {
		w.write(fmt.Sprintf("sealed/day=2024-03-0%d/x.csv", day), text(day, day))
	}
	w.Do("a", "attach", "v", "s3://logs/sealed")
	w.Do("a", "seal", "v", "day=2024-03-02")
	w.s3.Remove(w.t, "sealed/day=2024-03-02/x.csv")
	w.waits(w.Submit("c", "FROM v WHERE day = '2024-03-02'"), "site a "+incomplete+" in day=2024-03-02")
	w.Do("a", "attach", "v", "s3://logs/sealed") // the seal went with the files, so the day is still owed
	w.waits(w.Submit("c", "FROM v WHERE day = '2024-03-02'"), "site a has not loaded day=2024-03-02")
}

// A writer that has no _temporary folder takes _SUCCESS away first, and puts it back last.
func (w *world) markerGoes(text func(from, to int) string) {
	const day, total = "marked/day=2024-03-01/", "SELECT sum(n) AS n FROM m"
	gives := func(job *api.Job, want string) {
		if w.Wait(job); w.Do("c", "get", job.Id, "-") != "n\n"+want+"\n" {
			w.t.Errorf("the sum is not %s", want)
		}
	}
	w.write("marked/day=2024-02-29/a.csv", text(0, 0))
	w.write(day+"a.csv", text(1, 1))
	w.Do("a", "attach", "m", "s3://logs/marked")
	w.write(day+"b.csv", text(10, 10))
	w.write(day+"_SUCCESS", "")
	gives(w.Submit("c", total), "11")

	w.s3.Remove(w.t, day+"_SUCCESS")
	w.s3.Remove(w.t, day+"b.csv")
	job := w.Submit("c", total+" WHERE day = '2024-03-01'")
	w.waits(job, "site a has lost rows or a _SUCCESS file in day=2024-03-01")
	gives(w.Submit("c", total+" WHERE day = '2024-02-29'"), "0")
	w.s3.Remove(w.t, day+"a.csv")
	w.holds(total, incomplete)
	w.write(day+"a2.csv", text(1, 1))
	w.holds(total, incomplete)
	w.write(day+"c.csv", text(200, 200))
	w.write(day+"_SUCCESS", "")
	gives(job, "201")

	w.s3.Remove(w.t, day+"_SUCCESS")
	w.s3.Remove(w.t, day+"c.csv")
	job = w.Submit("c", total)
	w.waits(job, "repeat `braid attach` at a")
	w.Do("a", "attach", "m", "s3://logs/marked")
	w.write(day+"d.csv", text(3000, 3000))
	w.Wait(job)
	gives(w.Submit("c", total), "3001")
}

func (w *world) twinsComeTogether(text func(from, to int) string) {
	w.write("twins/x.csv", text(1, 1))
	w.Do("a", "attach", "w", "s3://logs/twins")
	w.write("twins/p.csv", text(100, 200))
	w.write("twins/q.csv", text(100, 200))
	w.refused("c", "p.csv and .*q.csv seem to have the same rows", "sql", "FROM w")
}

// The two sites list the file at the same time.
func (w *world) sameFileAtTwoSites(text func(from, to int) string) {
	w.write("both/day=2024-03-01/x.csv", text(1, 10))
	w.Do("a", "attach", "u", "s3://logs/both")
	w.write("mine/day=2024-03-01/y.csv", text(11, 20))
	w.Do("b", "attach", "u", filepath.Join(w.shared, "mine"))
	w.write("both/day=2024-03-02/z.csv", text(21, 30))
	w.write("mine/day=2024-03-02/z.csv", text(21, 30))
	w.refused("c", "z.csv has the same bytes as a file that site [ab] had in", "sql", "FROM u")
}

// attachWithOtherFlags follows both remedies: the same flags again change nothing, and after a detach the new ones hold.
func (w *world) attachWithOtherFlags() {
	w.write("moved/a.csv", "kg\n1\n-1\n")
	w.Do("a", "attach", "moved", "s3://logs/moved")
	w.refused("a", "repeat those, or detach it first", "attach", "moved", "s3://logs/moved", "--null", "-1")
	w.Do("a", "attach", "moved", "s3://logs/moved")
	const moved = "SELECT count(*) AS n, sum(kg) AS kg FROM moved"
	if got := w.Do("c", "sql", moved); got != "n,kg\n2,0\n" {
		w.t.Errorf("attached again as before, the answer is %q", got)
	}
	w.write("moved/b.csv", "kg\n007\n")
	w.refused("c", "(?s)--type 'kg=BIGINT'.*first `braid detach moved --site a`", "sql", moved)
	w.Do("a", "detach", "moved")
	w.Do("a", "attach", "moved", "s3://logs/moved", "--null", "-1", "--type", "kg=BIGINT")
	if got := w.Do("c", "sql", moved); got != "n,kg\n3,8\n" {
		w.t.Errorf("attached anew, the answer is %q", got)
	}
}
