package service_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/oracle"
	"braid/internal/lab/tier"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
)

// days makes one file in each of n partitions, which is one split each.
func days(t *testing.T, n int) string {
	dir := t.TempDir()
	for day := range n {
		write(dir, fmt.Sprintf("day=%d/log.csv", day), fmt.Sprintf("kg\n%d\n", day))
	}
	return dir
}

func (c *cluster) splits(table string) (splits []piece.Split) {
	for _, l := range must(c.ledger.Table(c.ctx, table)).Loads {
		splits = append(splits, must(c.ledger.Splits(c.ctx, l))...)
	}
	return splits
}

func TestSplitsAreSpreadEvenlyOverTheirOwnSite(t *testing.T) {
	c := start(t, "a/0", "a/1", "a/2", "a/3", "b/0", "b/1")
	for site, want := range map[piece.Site]map[piece.Node]int{
		"a": {"a/0": 6, "a/1": 6, "a/2": 6, "a/3": 6},
		"b": {"b/0": 8, "b/1": 8},
	} {
		dir := t.TempDir()
		for day := range 8 {
			write(dir, fmt.Sprintf("day=%d/log.csv", day), "site\n"+string(site)+"\n")
		}
		must(c.load(site, string(site), dir))
		held := map[piece.Node]int{}
		for _, split := range c.splits(string(site)) {
			for _, node := range c.holders(split.Hash) {
				held[node]++
			}
		}
		if !maps.Equal(held, want) {
			t.Errorf("8 splits loaded at %s lie at %v", site, held)
		}
	}
}

func TestASoundLoadAsksTheLeadForNoFile(t *testing.T) {
	c := start(t, "a/0", "a/1", "a/2", "a/3", "a/4", "a/5", "b/0", "b/1")
	for site, splits := range map[piece.Site]int{"a": 1, "b": 3} {
		must(c.load(site, string(site), days(t, splits)))
	}
	must(c.load("a", "many", days(t, 12)))
	if n := c.locates.Load(); n != 0 {
		t.Errorf("three loads asked the lead %d times", n)
	}
}

func TestALoadAddsEachFileOnceAndEqualFilesEach(t *testing.T) {
	c := start(t, "a/0")
	dir := write(t.TempDir(), "north/0.csv", "kg\n1\n", "south/0.csv", "kg\n1\n", "_SUCCESS", "")
	link := filepath.Join(t.TempDir(), "link")
	must(0, os.Symlink(dir, link))
	step := func(what string, site piece.Site, want int64, paths ...string) {
		t.Helper()
		if must(c.load(site, "scans", paths...)); c.rows("scans") != want {
			t.Fatalf("after %s the table has %d rows, want %d", what, c.rows("scans"), want)
		}
	}
	step("two files with equal bytes, one named twice", "a", 2, dir, filepath.Join(dir, "north"))
	step("a repeat", "a", 2, dir)
	step("a repeat through a link", "a", 2, link)
	step("one more file in the folder", "a", 3, write(dir, "north/1.csv", "kg\n2\n"))
}

// Spark gives the files of each run new names.
func TestParquetThatWasWrittenAgainUnderAnotherNameIsRefused(t *testing.T) {
	c, dir := start(t, "a/0"), t.TempDir()
	for name, rows := range map[string]string{"first": "range AS id, 1 AS kg FROM range(9000)", "next": "range AS id, 1 AS kg FROM range(9000, 18000)",
		"corrected": "range AS id, 1 + (id = 7)::INT AS kg FROM range(9500)"} {
		must(0, oracle.Write(filepath.Join(dir, name+".parquet"), "SELECT "+rows))
	}
	must(c.load("a", "scans", dir+"/first.parquet"))
	must(c.load("a", "scans", dir+"/next.parquet"))
	_, err := c.load("a", "scans", dir+"/corrected.parquet")
	wantCode(t, "the corrected file", err, connect.CodeInvalidArgument)
}

func TestTheSameLoadTwiceAtOnceAddsItsRowsOnce(t *testing.T) {
	c := start(t, "a/0", "a/1")
	dir := days(t, 3)
	c.loadTogether(t, map[string]load.Spec{"a/first": {Paths: []string{dir}}, "a/second": {Paths: []string{dir}}})
	if table := must(c.ledger.Table(c.ctx, "scans")); c.rows("scans") != 3 || len(table.Loading) > 0 {
		t.Errorf("%d rows, and loads still open: %v", c.rows("scans"), table.Loading)
	}
}

func TestSitesThatLoadAtOnceAgreeOnTypes(t *testing.T) {
	c := start(t, "a/0", "b/0")
	c.loadTogether(t, map[string]load.Spec{
		"a/": {Paths: []string{write(t.TempDir(), "1.csv", "kg,note\n1,\n")}},
		"b/": {Paths: []string{write(t.TempDir(), "1.jsonl", `{"KG": 1.5, "note": "late", "zip": "A1"}`)}},
	})
	must(c.load("a", "scans", write(t.TempDir(), "2.csv", "zip\n20095\n"))) // looks like a number, but the table knows better
	got := strings.ToUpper(fmt.Sprint(must(c.ledger.Table(c.ctx, "scans")).Columns))
	columns := []piece.Column{{Name: "kg", Type: "DOUBLE"}, {Name: "note", Type: "VARCHAR"}, {Name: "zip", Type: "VARCHAR"}}
	if want := strings.ToUpper(fmt.Sprint(columns)); got != want {
		t.Errorf("the columns are %s, want %s", got, want)
	}
}

// loadTogether runs loads, named "site/...", so that all begin before any commits.
func (c *cluster) loadTogether(t *testing.T, specs map[string]load.Spec) {
	var begun, done sync.WaitGroup
	begun.Add(len(specs))
	for name, spec := range specs {
		arrive := sync.OnceFunc(begun.Done)
		spec.Table, spec.Progress = "scans", func(load.Progress) {
			arrive()
			begun.Wait()
		}
		done.Go(func() {
			defer arrive()
			if _, err := load.Files(c.ctx, c.admin(piece.Node(name).Site()), c.pool, spec); err != nil {
				t.Errorf("load %s: %v", name, err)
			}
		})
	}
	done.Wait()
}

func TestAFailedLoadAddsNothingAndNamesTheCause(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "scans", write(t.TempDir(), "0.csv", "kg\n1\n")))
	clash := t.TempDir()
	words := []piece.Column{{Name: "kg", Type: "VARCHAR"}}
	split := must(c.pool.Convert(c.ctx, kernel.Conversion{Sources: []kernel.Source{{Path: write(t.TempDir(), "w.csv", "kg\nheavy\n") + "/w.csv"}}, Columns: words, Dir: t.TempDir()}))
	must(0, os.Rename(split[0].Path, filepath.Join(clash, "words.parquet")))
	for dir, want := range map[string][]string{
		write(t.TempDir(), "day=1/good.csv", "kg\n2\n", "day=1/bad.csv", "kg\n3\nheavy\n"): {"bad.csv", "line 3", "correct the file"},
		write(t.TempDir(), "good.csv", "kg\n2\n", "notes.txt", "?"):                        {"notes.txt", "format"},
		clash: {"words.parquet", `"kg" is VARCHAR, but BIGINT`, "--type"},
	} {
		_, err := c.load("a", "scans", dir)
		if slices.ContainsFunc(want, func(word string) bool { return !strings.Contains(fmt.Sprint(err), word) }) {
			t.Errorf("got %v, want all of %q", err, want)
		}
	}
	if table := must(c.ledger.Table(c.ctx, "scans")); c.rows("scans") != 1 || len(table.Columns) != 1 || len(table.Loading) > 0 {
		t.Errorf("the table is now %+v", table)
	}
}

func TestALoadSurvivesOneNodeDyingAndAnotherStalling(t *testing.T) {
	tier.Slow(t)
	c := start(t, "a/0", "a/1", "a/2", "a/3", "a/4")
	profile := c.profile("a", c.token)
	profile.Addresses = profile.Addresses[2:4]
	strike := sync.OnceFunc(func() {
		c.Stop("a/3")
		c.Isolate("a/4")
	})
	must(load.Files(c.ctx, c.connect(profile), c.pool, load.Spec{Table: "scans", Paths: []string{days(t, 40)}, Progress: func(p load.Progress) {
		if p.Splits > 0 {
			strike()
		}
	}}))
	for _, split := range c.splits("scans") {
		if holders := c.holders(split.Hash); len(holders) < 3 {
			t.Errorf("%s is only at %v", split.Partition, holders)
		}
	}
	if c.rows("scans") != 40 {
		t.Errorf("the table has %d rows", c.rows("scans"))
	}
}

func TestANodeRefusesLoadsThatCouldHarmATable(t *testing.T) {
	tier.Slow(t)
	c := start(t, "a/0", "b/0")
	astray := c.profile("b", c.token)
	astray.Site = "a"
	_, err := load.Files(c.ctx, c.connect(astray), c.pool, load.Spec{Table: "scans", Paths: []string{days(t, 1)}})
	wantCode(t, "a load that reaches another site", err, connect.CodeFailedPrecondition)

	ctx, a := c.direct("a/0")
	begun := must(a.BeginLoad(ctx, &api.BeginLoadRequest{Table: "scans", Site: "a", Sources: []*api.Source{{Id: make([]byte, len(piece.ID{}))}}}))
	for _, spelled := range []string{"INTEGER)), (SELECT (1", "int", "INTEGER)); SELECT ((1"} {
		_, err = a.CommitLoad(ctx, &api.CommitLoadRequest{Load: begun.Load, Columns: []*api.Column{{Name: "kg", Type: spelled}}})
		wantCode(t, "the type "+spelled, err, connect.CodeInvalidArgument)
	}
	_, err = a.CommitLoad(ctx, &api.CommitLoadRequest{Load: begun.Load, Splits: []*api.Split{{File: &api.File{Hash: make([]byte, 32), Size: 1}}}})
	wantCode(t, "a split that was never stored", err, connect.CodeUnavailable)

	ctx, b := c.direct("b/0")
	begun.Load.Site = "b"
	_, err = b.CommitLoad(ctx, &api.CommitLoadRequest{Load: begun.Load})
	wantCode(t, "another site's load", err, connect.CodeNotFound)
}

func TestALateCopyOfADropSparesWhatWasLoadedSince(t *testing.T) {
	c := start(t, "a/0")
	dir := days(t, 2)
	must(c.load("a", "scans", dir))
	drop := &api.DropRequest{Subject: &api.DropRequest_Table{Table: "scans"}, Partition: "day=1", Version: must(c.admin("a").Tables(c.ctx))[0].Version}
	must(0, c.admin("a").Drop(c.ctx, drop))
	if again := must(c.load("a", "scans", dir)); again.Files != 1 {
		t.Fatalf("after the drop, loading again gave %+v", again)
	}
	if must(0, c.admin("a").Drop(c.ctx, drop)); c.rows("scans") != 2 {
		t.Errorf("the table has %d rows", c.rows("scans"))
	}
}

func TestALoadOfVeryManyFilesCanBeAnnounced(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "t", days(t, 1)))
	at := c.admin("a")
	given := must(at.AnnounceLoad(c.ctx, &api.AnnounceLoadRequest{Table: "t"})).Load
	found := &api.FoundPartition{Name: "day=7", Folder: "/in"}
	for i := range uint64(500_000) {
		found.Files = append(found.Files, &api.FoundFile{Path: 1 + i, Stamp: 1 + i})
	}
	must(at.AnnounceLoad(c.ctx, &api.AnnounceLoadRequest{Table: "t", Command: &api.LoadCommand{Id: given.Id}, Stage: api.LoadStage_GAVE_UP, Found: []*api.FoundPartition{found}}))
	must(0, c.ledger.Log.Publisher.Flush(c.ctx, tabledb.TableID("t")))
	if failures := must(c.ledger.Table(c.ctx, "t")).Failures("a"); len(failures) != 1 || !slices.Equal(failures[0].Partitions, []string{"day=7"}) {
		t.Errorf("the failures are %+v", failures)
	}
}

func TestForgoingAFailedFirstLoadGivesItsNameBack(t *testing.T) {
	c := start(t, "a/0")
	ada, admin := c.user("ada", "submit"), c.admin("a")
	must(c.load("a", "dropped", days(t, 1)))
	must(c.ledger.DropAsOf(c.ctx, "dropped", tabledb.Selection{}, 0))
	for name, want := range map[string]bool{"mistyped": true, "dropped": false} {
		if _, err := c.load("a", name, filepath.Join(t.TempDir(), "missing")); err == nil {
			t.Fatal("a folder that is not there was loaded")
		}
		_, err := ada.Submit(c.ctx, &api.SubmitRequest{Name: name, Sql: "SELECT 1"})
		wantCode(t, "the name of a table that is owed rows", err, connect.CodePermissionDenied)
		must(0, admin.Forgo(c.ctx, name, nil))
		if _, err := ada.Submit(c.ctx, &api.SubmitRequest{Name: name, Sql: "SELECT 1"}); (err == nil) != want {
			t.Errorf("a job named %s: %v", name, err)
		}
	}
}

func TestAFirstLoadIsRefusedIfAJobHasTakenItsName(t *testing.T) {
	c := start(t, "a/0")
	at := c.admin("a")
	begun := must(at.BeginLoad(c.ctx, &api.BeginLoadRequest{Table: "scans", Sources: []*api.Source{{Id: make([]byte, len(piece.ID{}))}}}))
	c.submit(at, "scans")
	wantCode(t, "the commit", begun.Commit(c.ctx, []*api.Column{{Name: "kg", Type: "BIGINT"}}, nil), connect.CodeInvalidArgument)
}
