package attach_test

import (
	"archive/tar"
	"bytes"
	"compress/bzip2"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/s3test"
	"braid/internal/lab/scenario"
	"braid/internal/source/origin"
)

// A lakeWorld is a world whose site a also has an Iceberg REST catalog. Its tables are written by testdata/writer.py.
type lakeWorld struct {
	*world
	*writer
}

type writer struct {
	secret  string // the catalog's
	mu      sync.Mutex
	input   io.Writer
	replies *json.Decoder
}

const inCatalog = "iceberg://lake/freight/raw data/"

func startLake(t testing.TB) lakeWorld {
	python := labtest.Python(t, "pyiceberg", "deltalake")
	w := lakeWorld{&world{t: t, s3: s3test.Start(t), shared: t.TempDir()}, &writer{secret: rand.Text()}}
	cmd := exec.CommandContext(t.Context(), python, "-B", "testdata/writer.py", t.TempDir(), w.secret)
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), w.s3.UserEnv()...), t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	w.input, _ = cmd.StdinPipe()
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // it is killed
	w.replies = json.NewDecoder(output)
	catalog := origin.Catalog{Name: "lake", URI: w.py("URI"), Warehouse: "north", ClientID: "braid", ClientSecret: w.secret}
	wrong := catalog
	wrong.Name, wrong.ClientSecret = "wrong", w.secret+"x"
	const user = "PYICEBERG_CATALOG__LAKE__"
	env := append(w.s3.UserEnv(), user+"URI="+catalog.URI, user+"WAREHOUSE=north", user+"CREDENTIAL=braid:"+w.secret)
	w.Cluster = labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: env, Attach: map[piece.Site]origin.Config{
		"a": {Stores: []origin.Store{w.s3.Store}, Folders: []string{w.shared}, Catalogs: []origin.Catalog{catalog, wrong}}, "b": {Folders: []string{w.shared}},
	}})
	return w
}

// in gives the world to a subtest.
func (w lakeWorld) in(t *testing.T) lakeWorld {
	own := *w.world
	own.t, own.Cluster = t, w.Cluster.For(t)
	return lakeWorld{&own, w.writer}
}

// py gives the value of a Python expression, which must be a string or None.
func (w lakeWorld) py(format string, args ...any) string {
	w.t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	var reply struct {
		Value any
		Error string
	}
	fmt.Fprintf(w.input, format+"\n", args...)
	if err := w.replies.Decode(&reply); err != nil || reply.Error != "" {
		w.t.Fatalf("%s: %v\n%s", fmt.Sprintf(format, args...), err, reply.Error)
	}
	value, _ := reply.Value.(string)
	return value
}

// create makes a table with few columns, partitioned by day: in Delta by a column for that, and in Iceberg by its time.
func (w lakeWorld) create(format, name, location string) {
	w.t.Helper()
	if format == "Delta" {
		w.py("tables.update(%s=Delta(%q, few(0), ['day']))", name, location)
	} else {
		w.py("tables.update(%s=Iceberg(%[1]q, %q, few(0), [('at', 'day')]))", name, location)
	}
}

// expect gives the oracle the rows that the libraries read now from some of the writer's tables.
func (w lakeWorld) expect(table string, written ...string) {
	w.t.Helper()
	w.Data = []scenario.Folder{{Table: table}}
	for _, name := range written {
		path := filepath.Join(w.t.TempDir(), "rows.parquet")
		w.py("save(%q, %q)", name, path)
		w.Data[0].Files = append(w.Data[0].Files, path)
	}
}

// checkAll runs queries at once, with the table's name for each @.
func (w lakeWorld) checkAll(table string, queries ...string) {
	w.t.Helper()
	var jobs []*api.Job
	for _, sql := range queries {
		jobs = append(jobs, w.Submit("c", strings.ReplaceAll(sql, "@", table)))
	}
	for _, job := range jobs {
		w.Check(job)
	}
}

// counts has one scan for each filter, so that each skips files by itself.
func counts(filters ...string) string {
	for i, filter := range filters {
		filters[i] = fmt.Sprintf("SELECT %d AS filter, id FROM @ WHERE %s", i, filter)
	}
	return strings.Join(filters, " UNION ALL ")
}

func TestIcebergAndDeltaTables(t *testing.T) {
	t.Parallel()
	w := startLake(t)
	t.Run("at once", func(t *testing.T) {
		for name, test := range map[string]func(lakeWorld){
			"Iceberg in S3, by a catalog": func(w lakeWorld) { w.lives("ice", "iceberg_life", "s3://logs/ice", "a", inCatalog+"ice") },
			"Delta in a folder":           func(w lakeWorld) { w.lives("delta", "delta_life", w.shared+"/del ta", "b", w.shared+"/del ta") },
			"Delta in S3":                 func(w lakeWorld) { w.lives("mapped", "mapped_life", "s3://logs/mapped", "a", "s3://logs/mapped") },
			"written by Spark":            lakeWorld.readsSparksTables,
			"at two sites":                lakeWorld.joinsSites,
			"odd files":                   lakeWorld.failsOnOddFiles,
			"beside loaded rows":          lakeWorld.joinsLoadedRows,
			"a NUL in a partition":        lakeWorld.keepsNUL,
			"NaN in plain files":          lakeWorld.keepsNaN,
			"a cut list of manifests":     lakeWorld.waitsForACutList,
			"touched files":               lakeWorld.knowsFilesByTheirBytes,
			"equality deletes":            lakeWorld.appliesEqualityDeletes,
			"refusals":                    lakeWorld.refusesByName,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(w.in(t))
			})
		}
	})
	// These hinder the store.
	for _, format := range []string{"Iceberg", "Delta"} {
		t.Run(format+" under a job", func(t *testing.T) { w.in(t).pinsOneSnapshot(format) })
	}
	t.Run("lost disks", func(t *testing.T) { w.in(t).listsAgainAfterLosingItsDisks() })
	w.keepsItsSecret(w.secret)
}

// lives compares a table with its library's reading, after each step of a life in writer.py.
func (w lakeWorld) lives(table, life, root string, site piece.Site, location string) {
	w.py("lives.update(%s=%s(%[1]q, %[3]q))", table, life, root)
	for i := 0; ; i++ {
		step := w.py("next(lives[%q], None)", table)
		if step == "" {
			return
		}
		if w.t.Log(step); i == 0 {
			w.Do(site, "attach", table, location)
			w.Do(site, "declare", table, "--irregular") // or a filter that passes no partition waits for the next
		}
		w.expect(table, table)
		w.checkAll(table, "FROM @", "SELECT id, box.w, stops[1].n FROM @", counts(
			`"at" > '2024-03-01 00:39:00.0005Z'`, "local < '1969-12-31 23:59:59.9994'", "local > '1969-12-31 23:59:59.9993'",
			"price > 12345678901234567138", "price < 12345678901234567012", "kg >= 34.75", "note > repeat('z', 70) || '😀'",
			"note IS NULL", "depot IS NULL", "depot = 'Köln/Süd 1=%' AND day = '2024-03-01'", "ratio > 1000", "fragile IS NOT NULL AND id > 200"))
	}
}

func (w lakeWorld) readsSparksTables() {
	packed, err := os.Open("testdata/spark.tar.bz2")
	w.Must(err)
	defer packed.Close()
	dir, archive := filepath.Join(w.shared, "copies"), tar.NewReader(bzip2.NewReader(packed))
	for f, err := archive.Next(); err != io.EOF; f, err = archive.Next() {
		w.Must(err)
		data, err := io.ReadAll(archive)
		path := filepath.Join(dir, f.Name)
		w.Must(errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)))
		w.s3.Put(w.t, f.Name, path)
	}
	w.s3.Put(w.t, "spark/iceberg_v1/metadata/12345678-0000-4000-8000-000000000000.metadata.json", "testdata/spark.py") // a writer's draft
	for _, table := range []string{"delta_parts", "delta_names", "delta_ids", "delta_legacy", "iceberg_v1", "iceberg_positions", "iceberg_vectors"} {
		w.Do("a", "attach", table, "s3://logs/spark/"+table)
		rows, _ := filepath.Glob(filepath.Join(dir, "rows", table, "*"))
		w.Data = []scenario.Folder{{Table: table, Files: rows}}
		w.checkAll(table, "FROM @", counts(`"at" > '2024-03-02 00:39:00.0005Z'`, "note >= repeat('z', 40) || '9'", "id BETWEEN 100 AND 159"))
	}
	// Spark writes Delta's times without a zone.
	if got := w.Do("c", "sql", "--time-zone", "Asia/Tokyo", `SELECT hour("at") AS h FROM delta_parts WHERE id = 1`); got != "h\n7\n" {
		w.t.Errorf("in Tokyo, 22:01 UTC is at hour %q", got)
	}
	w.refused("a", "it uses data files in AVRO, which braid does not implement", "attach", "avro", "s3://logs/spark/avro")
	w.refused("a", `it uses the type variant \(in "v"\)`, "attach", "variant", "s3://logs/spark/variant")

	// An Iceberg table's copy still names the old files. A deletion vector has a checksum.
	w.refused("b", "its metadata names the files of s3://logs/spark/iceberg_v1", "attach", "copied", dir+"/spark/iceberg_v1")
	vectors, _ := filepath.Glob(dir + "/spark/delta_parts/deletion_vector_*")
	for _, name := range vectors {
		data, err := os.ReadFile(name)
		w.Must(err)
		data[len(data)-5] ^= 1
		w.Must(os.WriteFile(name, data, 0o644))
	}
	w.Do("b", "attach", "copied", dir+"/spark/delta_parts")
	w.refused("c", "the deletion vector of .*parquet is damaged", "sql", "SELECT count(*) FROM copied")
}

func (w lakeWorld) waitsForACutList() {
	w.create("Iceberg", "cut", w.shared+"/cut")
	w.py("tables['cut'].append(few(1, 1))")
	w.Do("b", "attach", "cut", w.shared+"/cut", "--trust-newest")
	before, _ := filepath.Glob(w.shared + "/cut/metadata/snap-*.avro")
	w.py("tables['cut'].append(few(100, 1))")
	lists, _ := filepath.Glob(w.shared + "/cut/metadata/snap-*.avro")
	list := slices.DeleteFunc(lists, func(name string) bool { return slices.Contains(before, name) })[0]
	whole, err := os.ReadFile(list)
	w.Must(err)
	const sync = 16 // bytes, with which an Avro file's header ends, and each of its blocks
	w.Must(os.WriteFile(list, whole[:bytes.Index(whole, whole[len(whole)-sync:])+sync], 0o644))
	job := w.Submit("c", "SELECT count(*) FROM cut")
	w.waits(job, "is damaged: it leads to 0 files")
	w.Must(os.WriteFile(list, whole, 0o644))
	w.expect("cut", "cut")
	w.Check(job)
}

func (w lakeWorld) joinsSites() {
	const sum = `SELECT count(*) AS n, sum(id)::BIGINT AS ids FROM both_sites WHERE "at" >= '2024-03-%02d' AND "at" < '2024-03-%02d'`
	w.create("Iceberg", "north", "s3://logs/north")
	w.create("Iceberg", "south", w.shared+"/south")
	w.py("[tables['north'].append(few(100 * day, day)) for day in (1, 2, 3)], [tables['south'].append(few(1000 * day, day)) for day in (1, 3)]")
	w.Do("a", "attach", "both_sites", inCatalog+"north")
	w.refused("b", "without its catalog.*--trust-newest", "attach", "both_sites", w.shared+"/south")
	if got := w.Do("b", "attach", "both_sites", w.shared+"/south", "--trust-newest"); !strings.Contains(got, "which has 2 files\nIceberg table, snapshot ") {
		w.t.Errorf("attach printed %q", got)
	}

	// A filter on the time names the day's partition, though it has no column of its own.
	job := w.Submit("c", fmt.Sprintf(sum, 2, 3))
	w.waits(job, "site b has not loaded at_day=2024-03-02")
	w.expect("both_sites", "north", "south")
	w.checkAll("both_sites", fmt.Sprintf(sum, 1, 2))
	w.py("tables['south'].append(few(2000, 2))")
	w.expect("both_sites", "north", "south")
	w.Check(job)

	w.Do("a", "declare", "both_sites", "--sites", "a,b", "--seal-by", "at_day")
	w.Do("a", "seal", "both_sites", "at_day=2024-03-03")
	job = w.Submit("c", fmt.Sprintf(sum, 3, 4))
	w.waits(job, "site b has not sealed at_day=2024-03-03")
	w.py("tables['south'].append(few(3500, 3))")
	w.Do("b", "seal", "both_sites", "at_day=2024-03-03")
	w.expect("both_sites", "north", "south")
	w.Check(job)

	// A name goes once no site has it.
	const rename, renamed = "tables[%q].table.update_schema().rename_column('id', 'number').commit()", `SELECT count(%s) FROM both_sites WHERE "at" >= '2024-03-03' AND "at" < '2024-03-04'`
	w.py(rename, "north")
	job = w.Wait(w.Submit("c", fmt.Sprintf(renamed, "id")))
	if !strings.Contains(fmt.Sprint(job.Warnings), "the Iceberg table of site a has no column id") {
		w.t.Errorf("with a column renamed at one site, the warnings are %q", job.Warnings)
	}
	w.py(rename, "south")
	w.refused("c", `(?i)column.*"?id"?`, "sql", fmt.Sprintf(renamed, "id"))
	w.expect("both_sites", "north", "south")
	w.checkAll("both_sites", fmt.Sprintf(renamed, "number"))
}

func (w lakeWorld) refusesByName() {
	delta, ice := w.shared+"/odd_delta", w.shared+"/odd_ice"
	w.create("Delta", "odd_delta", delta)
	w.create("Iceberg", "odd_ice", ice)
	w.py("tables['odd_delta'].append(few(0)), tables['odd_ice'].append(few(0))")
	w.refused("b", "is a Delta Lake table.*`braid attach TABLE "+delta+"`", "load", "odd", delta)
	w.refused("b", "is an Iceberg table.*`braid attach TABLE "+ice+"`", "attach", "odd", ice+"/data")
	w.refused("b", "has a schema of its own", "attach", "odd", delta, "--type", "id=BIGINT")
	w.Do("b", "attach", "odd", delta)
	w.refused("a", "has the same table ID as", "attach", "odd", delta)

	// Each commit here is taken back after its refusal.
	log := delta + "/_delta_log/"
	const add = `{"add":{"path":%q,"partitionValues":{"day":"2024-03-01"},"size":1}}`
	for commit, refusal := range map[string]string{
		`{"protocol":{"minReaderVersion":4}}`:                                     "it uses Delta's reader version 4",
		`{"protocol":{"minReaderVersion":3,"readerFeatures":["catalogManaged"]}}`: "it uses the Delta feature catalogManaged",
		fmt.Sprintf(add, "hdfs://logs/a.parquet"):                                 `it uses a file system other than S3, GCS, Azure or a mounted one \(hdfs:`,
		fmt.Sprintf(add, "../../../../../../../etc/passwd"):                       "/etc/passwd is in no store or folder that this node allows",
		`{"add":{"path":"a.parq`:                                                  "0002.json: unexpected EOF",
	} {
		w.Must(os.WriteFile(log+"00000000000000000002.json", []byte(commit), 0o644))
		w.refused("b", refusal, "attach", "odd", delta)
	}
	w.Must(os.Rename(log+"00000000000000000002.json", log+"00000000000000000003.json"))
	job := w.Submit("c", "FROM odd")
	w.waits(job, "lacks version 2")
	w.Must(os.Rename(log, delta+"/away"))
	w.waits(job, "site b cannot list table odd: list .*_delta_log") // and its files are not taken for plain ones
	w.Must(os.Remove(delta + "/away/00000000000000000003.json"))
	w.Must(os.Rename(delta+"/away", log))
	w.expect("odd", "odd_delta")
	w.Check(job)

	w.refused("b", "is in no catalog that this node knows", "attach", "odd_ice", inCatalog+"odd_ice")
	w.refused("a", "404 Not Found", "attach", "odd_ice", inCatalog+"nothing")
	w.refused("a", "the request for a token got 401 Unauthorized; check", "attach", "odd_ice", "iceberg://wrong/freight/raw data/odd_ice")
	w.py("Rest.extras.update(odd_ice={'config': {'scan-planning-mode': 'server'}})")
	w.refused("a", "demands server-side scan planning", "attach", "odd_ice", inCatalog+"odd_ice")
	w.py("Rest.extras.clear()")
	w.Do("a", "attach", "odd_ice", inCatalog+"odd_ice")

	// What a failed commit leaves is not read through the catalog, and is a doubt without it.
	newest := w.py("tables['odd_ice'].table.metadata_location")
	w.Must(os.WriteFile(newest[:len(ice+"/metadata/00000")]+"-00000000-0000-4000-8000-000000000000.metadata.json", []byte("{}"), 0o644))
	w.refused("b", "either of .* may be the table's present state", "attach", "guessed", ice, "--trust-newest")
	w.expect("odd_ice", "odd_ice")
	w.checkAll("odd_ice", "FROM @")
}

func (w lakeWorld) appliesEqualityDeletes() {
	left := func(want string) {
		w.t.Helper()
		if got := w.Do("c", "sql", "SELECT n FROM upserts ORDER BY n"); strings.Join(strings.Fields(got)[1:], " ") != want {
			w.t.Errorf("the rows left are %q, want %s", got, want)
		}
	}
	w.py("upserts('upserts', 's3://logs/upserts')")
	w.Do("a", "attach", "upserts", inCatalog+"upserts")
	left("2 4 9 10 11")
	// Older files have this key as an INTEGER, and lack the new tag, which is NULL for them.
	w.py("tables['upserts'].delete_by_equality(pa.table({'parcel': [2, 1], 'tag': [None, 'x']}), ['parcel', 'tag'])")
	left("2 9 10 11")
	w.py("tables['upserts'].delete_by_equality(pa.table({'tag': ['x']}), ['parcel'])")
	w.refused("c", `its deletes in .*: the file lacks "parcel", by which it deletes`, "sql", "FROM upserts")
}

func (w lakeWorld) knowsFilesByTheirBytes() {
	location := w.shared + "/touched"
	w.create("Delta", "touched", location)
	w.py("tables['touched'].append(few(0))")
	w.expect("touched", "touched")
	path := w.py("tables['touched'].files()[0]")
	sound, err := os.ReadFile(path)
	w.Must(err)
	writeAndAttach := func(data []byte) {
		w.Must(os.WriteFile(path, data, 0o644))
		w.Do("b", "attach", "touched", location)
	}
	// Bytes that no map could read are not remembered, or the file could not be restored.
	writeAndAttach(make([]byte, len(sound)))
	w.refused("c", "parquet", "sql", "FROM touched")
	writeAndAttach(sound)

	// A file that nobody knows, and that has been written again, is read only when someone says so.
	w.Must(os.Chtimes(path, time.Now(), time.Now()))
	w.refused("c", "has changed or vanished.*repeat `braid attach`", "sql", "FROM touched")
	w.Do("b", "attach", "touched", location)
	w.checkAll("touched", "FROM @")

	w.Must(os.Chmod(path, 0o664))
	w.checkAll("touched", "SELECT sum(id)::BIGINT AS ids FROM @")

	writeAndAttach(bytes.Replace(sound, []byte("delta-rs"), []byte("delta-rt"), 1)) // in the footer, so that it still reads
	w.refused("c", "has other bytes than when it was first read", "sql", "SELECT max(id) FROM touched")
	writeAndAttach(sound)
	w.checkAll("touched", "SELECT min(id) AS low FROM @")

	// A table that is made again has another ID, and may use its forerunner's names for other bytes.
	commit := location + "/_delta_log/00000000000000000000.json"
	log, err := os.ReadFile(commit)
	w.Must(err)
	w.Must(os.WriteFile(commit, bytes.Replace(log, []byte(`"metaData":{"id":"`), []byte(`"metaData":{"id":"new`), 1), 0o644))
	writeAndAttach(bytes.Replace(sound, []byte("delta-rs"), []byte("delta-rt"), 1))
	w.checkAll("touched", "SELECT max(id) AS high FROM @")
}

// failsOnOddFiles has files that are found out only when they are read.
func (w lakeWorld) failsOnOddFiles() {
	w.create("Iceberg", "imports", w.shared+"/imports")
	w.Do("a", "attach", "imports", inCatalog+"imports")
	for _, c := range []struct{ change, refusal string }{
		{"t.add_file(few(0))", "its columns have no field IDs, and its table has no name mapping"},
		{"t.map_names(), t.add_file(few(0), claimed_rows=39)", "it has 40 rows, and its table's log says 39"},
		{"t.add_file(pa.table({'id': [1.5]}))", `it holds "id" as DOUBLE, and its table has INTEGER`},
		{"t.add_file(pa.table({'id': [1], 'n': [2]})), t.table.update_schema().rename_column('id', 'n').commit()", `"n" is the table's name for more than one of its columns`},
	} {
		w.py("[(t.table.delete(), %s) for t in [tables['imports']]]", c.change)
		w.refused("c", "/imports/.*parquet: "+c.refusal, "sql", "FROM imports")
	}
}

func (w lakeWorld) keepsNUL() {
	w.py(`tables.update(nul=Delta(%q, pa.table({'k': [0], 'p': ['a']}), ['p']))`, w.shared+"/nul")
	w.py(`tables['nul'].append(pa.table({'k': [1, 2], 'p': ['a\0b', 'a']}))`)
	w.Do("b", "attach", "nul", w.shared+"/nul")
	if got := w.Do("c", "sql", "SELECT k, hex(p) AS p FROM nul WHERE p > 'a'"); got != "k,p\n1,610062\n" {
		w.t.Errorf("got %q, want the row with a NUL", got)
	}
}

// keepsNaN is here because it needs pyarrow, which leaves NaN out of a file's statistics.
func (w lakeWorld) keepsNaN() {
	w.Must(os.Mkdir(w.shared+"/plain", 0o755))
	w.py("pq.write_table(rows(0).select(['ratio']), %q)", w.shared+"/plain/a.parquet")
	w.Do("b", "attach", "plain", w.shared+"/plain")
	if got := w.Do("c", "sql", "SELECT count(*) AS n FROM plain WHERE ratio > 1000"); got != "n\n5\n" {
		w.t.Errorf("got %q, want the 5 that are NaN", got)
	}
}

func (w lakeWorld) joinsLoadedRows() {
	w.py("tables.update(mixed=Delta(%q, rows(0).select(['id', 'box']))), tables['mixed'].append(rows(0, count=3).select(['id', 'box']))", w.shared+"/mixed")
	w.Load("a", "mixed", "SELECT 1::BIGINT << 40 AS id, {d: 7, h: 8.5} AS box, 'x' AS note")
	w.Do("b", "attach", "mixed", w.shared+"/mixed")
	const want = "id,d,h,w,note\n0,,,,\n1,,-1.0,1,\n2,,-2.0,2,\n1099511627776,7,8.5,,x\n"
	if got := w.Do("c", "sql", "SELECT id, box.d, box.h, box.w, note FROM mixed ORDER BY id"); got != want {
		w.t.Errorf("got %q, want %q", got, want)
	}
	w.Load("a", "rounded", "SELECT 1.5::DOUBLE AS price")
	w.py("tables.update(rounded=Delta(%q, rows(0).select(['price'])))", w.shared+"/rounded")
	w.refused("b", `column "price" is DECIMAL\(22,2\) at b and DOUBLE elsewhere`, "attach", "rounded", w.shared+"/rounded")
}

func (w lakeWorld) pinsOneSnapshot(format string) {
	table := "moving_" + strings.ToLower(format)
	location, sum := "s3://logs/"+table, "SELECT count(*) AS n, sum(id)::BIGINT AS ids FROM "+table
	if w.create(format, table, location); format == "Iceberg" {
		location = inCatalog + table
	}
	w.py("[tables[%q].append(few(100 * day, day)) for day in (1, 2, 3)]", table)
	keyOf := func(day int) string {
		return strings.TrimPrefix(w.py("next(f for f in tables[%q].files() if 'day=2024-03-%02d' in f)", table, day), "s3://logs/")
	}
	keys := []string{keyOf(1), keyOf(2), keyOf(3)}
	w.expect(table, table)
	reads := func() []int { return []int{w.s3.Reads(keys[0]), w.s3.Reads(keys[1]), w.s3.Reads(keys[2])} }
	before := reads()
	w.Do("a", "attach", table, location)
	w.checkAll(table, sum+" WHERE id BETWEEN 210 AND 220", sum+` WHERE "at" < '2024-03-02'`)
	if got := reads(); !slices.Equal(got, []int{before[0] + 1, before[1] + 1, before[2]}) {
		w.t.Errorf("the days' files had been read %v times and now %v, want only the first two, once each", before, got)
	}

	// during commits once a node has asked for a file to map it. The writers' own requests are not held up.
	during := func(commit string) *api.Job {
		w.expect(table, table)
		key, reached, release := keyOf(1), make(chan struct{}, 1), make(chan struct{})
		defer close(release)
		w.s3.Intercept(func(res http.ResponseWriter, r *http.Request, pass http.Handler) {
			if s3test.KeyOf(r) == key && r.Method == http.MethodGet && strings.Contains(r.UserAgent(), "minio-go") {
				select {
				case reached <- struct{}{}:
				default:
				}
				<-release
			}
			pass.ServeHTTP(res, r)
		})
		job := w.Submit("c", sum)
		select {
		case <-reached:
		case <-time.After(labtest.Patience):
			w.t.Fatal("no node asked for the file")
		}
		w.py("tables[%q].%s", table, commit)
		w.Do("a", "attach", table, location) // as another job would list it
		return job
	}
	w.Check(during("replace(few(1000))"))
	job := during("replace_and_vacuum(few(2000))")
	w.fails(job, "has changed or vanished.*vacuumed.*`braid retry`")
	w.Do("c", "retry", job.Id)
	w.expect(table, table)
	w.Check(job)

	// The store's checksum finds a changed byte, which no hash of braid's could.
	key := keyOf(1)
	w.s3.Intercept(func(res http.ResponseWriter, r *http.Request, pass http.Handler) {
		if s3test.KeyOf(r) == key {
			flip(res, r, pass)
		} else {
			pass.ServeHTTP(res, r)
		}
	})
	w.fails(w.Submit("c", sum), "parquet has changed")
	w.s3.Intercept(nil)
	w.racesCommits(table)
}

// racesCommits has commit n replace all rows with 2n others, whose ids begin at 1000n. A job must have
// one commit's, and none from before it began.
func (w lakeWorld) racesCommits(table string) {
	var jobs []*api.Job
	for n := 1; n <= 6; n++ {
		w.py("tables[%q].replace(pa.concat_tables(few(1000 * %d, day, %[2]d) for day in (1, 2)))", table, n)
		jobs = append(jobs, w.Submit("c", "SELECT count(*) AS n, min(id) AS low, max(id) AS high FROM "+table))
	}
	for i, job := range jobs {
		var rows, low, high int
		_, err := fmt.Sscanf(w.Do("c", "get", w.Wait(job).Id, "-"), "n,low,high\n%d,%d,%d", &rows, &low, &high)
		if n := low / 1000; err != nil || n <= i || rows != 2*n || high != low+n-1 {
			w.t.Errorf("the job after commit %d found %d rows, from %d to %d (%v)", i+1, rows, low, high, err)
		}
	}
}

func (w lakeWorld) listsAgainAfterLosingItsDisks() {
	w.create("Iceberg", "lost", "s3://logs/lost")
	w.py("tables['lost'].append(few(0))")
	w.Do("a", "attach", "lost", inCatalog+"lost")
	restart := w.Fault("kill: a")
	w.Must(os.RemoveAll(filepath.Join(w.Nodes("a")[0].Data, "store")))
	restart()
	w.expect("lost", "lost")
	w.checkAll("lost", "FROM @")
}
