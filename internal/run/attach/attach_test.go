package attach_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/s3test"
	"braid/internal/lab/scenario"
	"braid/internal/source/origin"
)

// A world has a store at site a, of three nodes, and a shared folder at site b.
// Each file of the store has a twin in a local folder, for the oracle.
type world struct {
	*labtest.Cluster
	t             testing.TB
	s3            *s3test.Server
	twins, shared string
}

func start(t *testing.T) *world {
	w := &world{t: t, s3: s3test.Start(t), twins: t.TempDir(), shared: t.TempDir()}
	sites := labtest.Sites(3, 1)
	sites[0].Nodes = 3
	w.Cluster = labtest.StartWith(t, cluster.Config{Sites: sites, Attach: map[piece.Site]origin.Config{
		"a": {Stores: []origin.Store{w.s3.Store}}, "b": {Folders: []string{w.shared}},
	}})
	return w
}

// rows are a hundred, and no two calls with different seeds sum alike.
func rows(seed int) string {
	return fmt.Sprintf("SELECT range %% 7 AS k, range + 1000 * %d AS v FROM range(100)", seed)
}

func (w *world) put(key, sql string) {
	w.t.Helper()
	w.Must(oracle.Write(filepath.Join(w.twins, key), sql))
	w.s3.Put(w.t, key, filepath.Join(w.twins, key))
}

func (w *world) remove(key string) {
	w.t.Helper()
	w.Must(os.Remove(filepath.Join(w.twins, key)))
	w.s3.Remove(w.t, key)
}

// expect gives the oracle a copy of a table's files as they are now.
func (w *world) expect(table string) {
	files := scenario.Folder{Table: table}
	for _, top := range []string{w.twins, w.shared} {
		frozen := w.t.TempDir()
		w.Must(os.CopyFS(frozen, os.DirFS(top)))
		_ = filepath.WalkDir(filepath.Join(frozen, table), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files.Files = append(files.Files, path)
			}
			return nil
		})
	}
	w.Data = []scenario.Folder{files}
}

// check runs a query from the site that has nothing attached.
func (w *world) check(table, sql string) {
	w.t.Helper()
	w.expect(table)
	w.Check(w.Submit("c", sql))
}

func (w *world) refused(site piece.Site, pattern string, args ...string) {
	w.t.Helper()
	if out, err := w.Braid(w.Context(), site, args...); err == nil || !regexp.MustCompile(pattern).MatchString(err.Error()) {
		w.t.Errorf("braid %v printed %q and gave %v, want an error like %s", args, out, err, pattern)
	}
}

func (w *world) fails(job *api.Job, pattern string) {
	w.t.Helper()
	if job = w.Wait(job); job.State != api.State_FAILED || !regexp.MustCompile(pattern).MatchString(job.Reason) {
		w.t.Fatalf("the job is %s (%s), want it failed for %s", job.State.Word(), job.Reason, pattern)
	}
}

func (w *world) waits(job *api.Job, pattern string) {
	w.t.Helper()
	labtest.Eventually(w.t, func() error {
		if status := w.Do("c", "status", job.Id); !regexp.MustCompile(pattern).MatchString(status) {
			return fmt.Errorf("the status is %q, want it like %s", status, pattern)
		}
		return nil
	})
}

// keptForLoads lists the splits, and the lists of them, on site a's disks.
func (w *world) keptForLoads() (all []string) {
	for _, n := range w.Nodes("a") {
		paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "kept", "load-*", "*"))
		all = append(all, paths...)
	}
	return all
}

// awaitSplits waits until site a's disks hold so many different splits.
func (w *world) awaitSplits(want int) {
	w.t.Helper()
	labtest.Eventually(w.t, func() error {
		hashes := map[string]bool{}
		for _, path := range w.keptForLoads() {
			if cluster.IsParquet(path) {
				hashes[filepath.Base(path)] = true
			}
		}
		if len(hashes) != want {
			return fmt.Errorf("site a holds %d splits, want %d", len(hashes), want)
		}
		return nil
	})
}

const byDay = "SELECT day, k, count(*) AS n, sum(v)::DOUBLE AS v FROM scans GROUP BY ALL"

func TestEachJobReadsTheFilesAsTheyAreWhenItIsSubmitted(t *testing.T) {
	t.Parallel()
	w := start(t)
	const parquet, text, other = "scans/day=2027-01-04/a.parquet", "scans/day=2027-01-05/b.csv.gz", "scans/day=2027-01-05/c d+[e].jsonl"
	w.put(parquet, "SELECT k, v::INTEGER AS v FROM ("+rows(1)+")")
	w.put(text, rows(2))
	w.put(other, rows(3))
	w.s3.Put(t, "scans/_staging/half.parquet", filepath.Join(w.twins, text))
	w.s3.Put(t, "scans-old/a.parquet", filepath.Join(w.twins, parquet))
	w.Must(oracle.Write(filepath.Join(w.shared, "scans/day=2027-01-04/x.parquet"), rows(4)))
	if got := w.Do("a", "attach", "scans", "s3://logs/scans/"); got != "attached scans at a to s3://logs/scans, which has 3 files\nnew columns: k BIGINT, v BIGINT, day DATE\n" {
		t.Errorf("attach printed %q", got)
	}
	w.Do("b", "attach", "scans", filepath.Join(w.shared, "scans"))
	w.Do("c", "declare", "scans", "--irregular") // b has only the first day
	if got := w.Do("c", "tables"); !regexp.MustCompile(`scans +a +300 .* s3://logs/scans\nscans +b +100 .*/scans\n`).MatchString(got) {
		t.Errorf("tables printed\n%s", got)
	}
	w.check("scans", byDay)
	w.awaitSplits(2) // the Parquet file is on no node

	before := w.s3.Reads(parquet)
	w.check("scans", "SELECT sum(v)::DOUBLE FROM scans WHERE day = '2027-01-05'")
	if w.s3.Reads(parquet) != before {
		t.Error("a file of another partition was fetched")
	}

	w.put(other, "SELECT k, v + 0.5 AS v, 'new' AS note FROM ("+rows(5)+")")
	w.put("scans/day=2027-01-06/twin.parquet", rows(6))
	w.put("scans/day=2027-01-06/twin2.parquet", rows(6))
	w.remove(parquet)
	w.Do("a", "attach", "scans", "s3://logs/scans", "--append") // for the twins
	w.Must(oracle.Write(filepath.Join(w.shared, "scans/day=2027-01-04/x.parquet"), rows(7)))
	w.check("scans", byDay)
	w.check("scans", "SELECT note, count(*) FROM scans GROUP BY note")
	w.awaitSplits(2) // the old version's has gone, and the other in its partition has not
	w.check("scans", byDay)
	if got := []int{w.s3.Reads(text), w.s3.Reads(other)}; !slices.Equal(got, []int{1, 2}) {
		t.Errorf("the text files were read %v times, want once for each version", got)
	}

	w.refused("c", "remove those files", "drop", "--table", "scans", "--partition", "day=2027-01-05")
	w.Do("c", "detach", "scans", "--site", "a")
	w.Must(os.RemoveAll(filepath.Join(w.twins, "scans")))
	w.check("scans", byDay)
	labtest.Eventually(w.t, func() error {
		if left := w.keptForLoads(); len(left) > 0 {
			return fmt.Errorf("site a is detached, and still holds %v", left)
		}
		return nil
	})
	w.Do("c", "drop", "--table", "scans")
	w.refused("c", "does not exist", "sql", byDay)
	w.refused("b", "is not attached at b", "detach", "scans")
	w.keepsItsSecret()
}

// keepsItsSecret looks everywhere but in the configuration of site a's nodes.
func (w *world) keepsItsSecret(more ...string) {
	w.Do("c", "backup", filepath.Join(w.Dir(), "backup"))
	for _, top := range []string{w.Dir(), w.Logs} {
		_ = filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return nil
			}
			text, _ := os.ReadFile(path)
			isConfig := slices.ContainsFunc(w.Nodes("a"), func(n *cluster.Node) bool { return n.Config() == path })
			for _, secret := range append(more, w.s3.SecretKey, w.s3.AccessKey) {
				if has := bytes.Contains(text, []byte(secret)); has != isConfig {
					w.t.Errorf("%s has a secret of site a's: %v", path, has)
				}
			}
			return nil
		})
	}
}

func TestManyFilesAreReadInLotsThatAgree(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.put("t/0.parquet", "SELECT 1::INTEGER AS v")
	for i := range kernel.FilesAtOnce {
		key := fmt.Sprintf("t/copy%d.parquet", i)
		w.Must(os.Link(filepath.Join(w.twins, "t/0.parquet"), filepath.Join(w.twins, key)))
		w.s3.Put(t, key, filepath.Join(w.twins, key))
	}
	w.put("t/wide.parquet", "SELECT 5000000000 AS v, 'late' AS note")
	w.Do("a", "attach", "t", "s3://logs/t")
	w.check("t", "SELECT v, note, count(*) FROM t GROUP BY ALL")
	w.awaitSplits(0)
}

func TestWhatCannotBeAttachedIsRefusedByName(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.put("t/good.parquet", rows(1))
	own := filepath.Dir(w.Nodes("b")[0].Config())
	w.Must(os.Symlink(own, filepath.Join(w.shared, "out")))
	const notAllowed = "in no store or folder that this node allows"
	w.refused("b", notAllowed, "attach", "t", "s3://logs/t")
	w.refused("a", notAllowed, "attach", "t", "s3://logs/../keys")
	w.refused("a", notAllowed, "attach", "t", w.shared)
	w.refused("b", notAllowed, "attach", "t", own)
	w.refused("b", notAllowed, "attach", "t", w.shared+"/..")
	w.refused("b", "escapes", "attach", "t", w.shared+"/out")
	w.refused("b", "out cannot be attached: it is a link", "attach", "t", w.shared)
	w.refused("a", "no files with rows", "attach", "t", "s3://logs/nothing")
	w.refused("a", "is not a type", "attach", "t", "s3://logs/t", "--type", "v=INT)) || (SELECT 'x' --")
	w.refused("c", "does not exist", "sql", "FROM t")

	w.Do("a", "attach", "t", "s3://logs/t", "--type", "k=text")
	w.refused("a", "detach it first", "attach", "t", "s3://logs/u")
	if got := w.Do("c", "sql", "SELECT typeof(k) AS t, count(*) AS n FROM t WHERE k = '6' GROUP BY ALL"); got != "t,n\nVARCHAR,14\n" {
		t.Errorf("with --type, the answer is %q", got)
	}
	w.put("t/clash.parquet", "SELECT 1 AS k, DATE '2027-01-04' AS v")
	w.refused("c", `s3://logs/t/clash.parquet: column "v" is DATE`, "sql", "FROM t")
	w.remove("t/clash.parquet")
	w.put("t/words.csv", "SELECT 1 AS k, 'many' AS v")
	w.refused("c", `s3://logs/t/words.csv: line 2: "man`, "sql", "FROM t")
	w.s3.Put(t, "t/words.txt", filepath.Join(w.twins, "t/words.csv"))
	w.refused("c", "s3://logs/t/words.txt: its name does not say its format", "sql", "FROM t")
}

func TestAJobWaitsForItsStoreAndForSeals(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.put("scans/day=2027-01-04/a.parquet", rows(1))
	w.Do("a", "attach", "scans", "s3://logs/scans")

	deny := func(denied func(key string) bool) {
		w.s3.Intercept(func(res http.ResponseWriter, r *http.Request, pass http.Handler) {
			if denied(s3test.KeyOf(r)) {
				r.Header.Del("Authorization")
			}
			pass.ServeHTTP(res, r)
		})
	}
	deny(func(string) bool { return true })
	job := w.Submit("c", byDay)
	w.waits(job, "site a cannot list table scans: list s3://logs/scans: Access Denied")
	w.refused("c", "the deadline passed while site a", "sql", "--deadline", "1s", byDay)
	w.put("scans/day=2027-01-05/b.csv", rows(2))
	deny(func(key string) bool { return strings.HasSuffix(key, ".parquet") })
	w.waits(job, "site a cannot read table scans: read s3://logs/scans/day=2027-01-04/a.parquet: Access Denied")
	w.refused("a", "a.parquet: Access Denied", "attach", "again", "s3://logs/scans", "--patience", "1s")
	w.s3.Intercept(nil)
	w.expect("scans")
	w.Check(job)

	w.Do("a", "declare", "scans", "--sites", "a", "--seal-by", "day")
	job = w.Submit("c", "SELECT sum(v)::DOUBLE FROM scans WHERE day = '2027-01-05'")
	w.waits(job, "has not sealed day=2027-01-05")
	w.put("scans/day=2027-01-05/late.parquet", rows(3))
	w.Do("a", "seal", "scans", "day=2027-01-05")
	w.expect("scans")
	w.Check(job)
}

func TestAJobWaitsForALateDayInAttachedFiles(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.put("scans/day=2024-03-01/a.parquet", rows(1))
	w.Do("a", "attach", "scans", "s3://logs/scans")
	w.Must(oracle.Write(filepath.Join(w.shared, "scans/day=2024-03-01/x.parquet"), rows(2)))
	w.Must(oracle.Write(filepath.Join(w.shared, "scans/day=2024-03-02/x.parquet"), rows(3)))
	w.Do("b", "attach", "scans", filepath.Join(w.shared, "scans"))
	job := w.Submit("c", byDay)
	w.waits(job, "site a has not loaded day=2024-03-02")
	w.put("scans/day=2024-03-02/a.parquet", rows(4))
	w.expect("scans")
	w.Check(job)

	// A site that is dark cannot list its files, and one flag goes on without them.
	w.Fault("kill: a")
	job = w.Submit("c", "SELECT count(*) AS n FROM scans")
	labtest.Eventually(t, func() error {
		if status := w.Do("c", "status", job.Id); !strings.Contains(status, "braid retry "+job.Id+" --allow-partial") {
			return errors.New(status)
		}
		return nil
	})
	w.Do("c", "retry", job.Id, "--allow-partial")
	if why := w.Wait(job).Shortfalls(); !strings.Contains(why, "site a cannot be asked to list") {
		t.Errorf("the job ran without %q", why)
	}
	if got := w.Do("b", "get", job.Id, "-"); got != "n\n200\n" {
		t.Errorf("got %q, want b's rows", got)
	}
}

func TestGetWritesToAStore(t *testing.T) {
	t.Parallel()
	s3 := s3test.Start(t)
	w := &world{t: t, Cluster: labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(1, 1), Env: s3.UserEnv()})}
	const sql = "FROM t ORDER BY v"
	w.Load("a", "t", rows(1))
	job := w.Wait(w.Submit("a", sql)).Id

	w.Do("a", "get", job, "s3://logs/one/rows.parquet")
	w.Must(oracle.Check(w.Data, sql, s3.Save(t, "one/"), oracle.InOrder))
	w.refused("a", "s3://logs/one is not empty", "get", job, "s3://logs/one")

	s3.Intercept(func(res http.ResponseWriter, r *http.Request, pass http.Handler) {
		if strings.HasSuffix(s3test.KeyOf(r), ".parquet") {
			r.Header.Del("Authorization")
		}
		pass.ServeHTTP(res, r)
	})
	w.refused("a", "write to s3://logs/parts", "get", job, "s3://logs/parts")
	if left, _ := os.ReadDir(s3.Save(t, "parts/")); len(left) > 0 {
		t.Errorf("a get that failed left %v", left)
	}
	s3.Intercept(nil)
	w.Do("a", "get", job, "s3a://logs/parts")
	w.Do("a", "get", job, "s3n://logs/parts/")
	w.refused("a", "s3://logs/parts is not empty", "get", w.Wait(w.Submit("a", sql+" DESC")).Id, "s3://logs/parts")
	saved := s3.Save(t, "parts/")
	_, err := os.Stat(filepath.Join(saved, "_SUCCESS"))
	w.Must(err)
	w.Must(oracle.Check(w.Data, sql, saved, oracle.InOrder))
}

// flip passes a request on, and changes one byte of the answer but none of its headers.
func flip(res http.ResponseWriter, r *http.Request, pass http.Handler) {
	answer := httptest.NewRecorder()
	pass.ServeHTTP(answer, r)
	body := answer.Body.Bytes()
	if s3test.KeyOf(r) != "" && len(body) > 0 {
		body[len(body)/2] ^= 1
	}
	maps.Copy(res.Header(), answer.Header())
	res.WriteHeader(answer.Code)
	res.Write(body)
}

func TestAFolderIsNotBothLoadedAndAttached(t *testing.T) {
	t.Parallel()
	w := start(t)
	folder := filepath.Join(w.shared, "scans")
	w.Must(oracle.Write(folder+"/day=1/rows.parquet", rows(1)))
	w.Do("b", "load", "scans", folder)
	w.refused("b", "would count twice.*`braid drop --table scans --site b`", "attach", "scans", folder)
	w.Do("b", "drop", "--table", "scans", "--site", "b")
	w.Do("b", "attach", "scans", folder)
	w.check("scans", byDay)

	const detach = "`braid detach scans --site b`"
	w.refused("b", detach, "load", "scans", folder)
	w.refused("b", detach, "drop", "--table", "scans", "--partition", "day=1")
	w.refused("b", detach, "drop", "--table", "scans", "--column", "k")
	w.Do("b", "detach", "scans", "--site", "b")
	w.Do("b", "load", "scans", folder)
	w.check("scans", byDay)
}
