package load_test

// These tests load into real nodes that share a folder with the loader. They count files, and never time.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"braid/api"
	"braid/client"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/run/load"
	"braid/internal/source/origin"
)

type site struct {
	*labtest.Cluster
	t                testing.TB
	pool             *kernel.Pool
	shared, receipts string
}

func startSite(t testing.TB, nodes int) *site {
	s := &site{t: t, shared: t.TempDir(), receipts: t.TempDir(), pool: kernel.NewPool(kernel.Config{Slots: 1, Dir: t.TempDir()})}
	t.Cleanup(s.pool.Close)
	// The ledger has two more sites, so that it outlives any node of this one.
	sites := labtest.Sites(3, 1)
	sites[0].Nodes = nodes
	s.Cluster = labtest.StartWith(t, cluster.Config{Sites: sites, Attach: map[piece.Site]origin.Config{"a": {Folders: []string{s.shared}}}})
	return s
}

// write makes files from pairs of names and contents. Parquet is given as a query.
func (s *site) write(dir string, pairs ...string) string {
	for pair := range slices.Chunk(pairs, 2) {
		path := filepath.Join(dir, pair[0])
		if s.Must(os.MkdirAll(filepath.Dir(path), 0o700)); strings.HasPrefix(pair[1], "SELECT") {
			s.Must(oracle.Write(path, pair[1]))
		} else {
			s.Must(os.WriteFile(path, []byte(pair[1]), 0o600))
		}
	}
	return dir
}

// bins makes files that are each a batch, with one row whose kg is the file's number.
func (s *site) bins(dir string, count int) string {
	for i := range count {
		s.write(dir, fmt.Sprintf("bin=%d/log.csv", i), fmt.Sprintf("kg\n%d\n", i))
	}
	return dir
}

func (s *site) load(ctx context.Context, table, dir string, progress func(load.Progress)) (load.Progress, error) {
	return load.Files(ctx, s.At("a"), s.pool, load.Spec{Table: table, Paths: []string{dir}, Loader: "dock", Receipts: s.receipts, Progress: progress})
}

func (s *site) mustLoad(table, dir string, progress func(load.Progress)) load.Progress {
	s.t.Helper()
	done, err := s.load(s.Context(), table, dir, progress)
	s.Must(err)
	return done
}

// interrupt stops a load once it has stored some batches, and gives how many it had in the end.
func (s *site) interrupt(table, dir string, after int) (stored int) {
	s.t.Helper()
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	if _, err := s.load(ctx, table, dir, func(p load.Progress) {
		if stored = p.Splits; stored >= after {
			cancel()
		}
	}); err == nil {
		s.t.Fatal("the load was not interrupted")
	}
	return stored
}

func (s *site) query(sql string) string { return s.Do("b", "sql", "--format", "csv", sql) }

// wantBins checks that a table has each of the rows that bins makes, once.
func (s *site) wantBins(table string, count int) {
	s.t.Helper()
	got := s.query("SELECT count(*) AS n, count(DISTINCT bin) AS bins, sum((kg = bin)::INT) AS sound FROM " + table)
	if want := fmt.Sprintf("n,bins,sound\n%d,%[1]d,%[1]d\n", count); got != want {
		s.t.Errorf("table %s has %q, want %q", table, got, want)
	}
}

// awaitOwners waits until the site's disks have files of just so many loads.
func (s *site) awaitOwners(want int) {
	s.t.Helper()
	labtest.Eventually(s.t, func() error {
		owners := map[string]bool{}
		for _, node := range s.Nodes("a") {
			paths, _ := filepath.Glob(filepath.Join(node.Data, "store", "kept", "load-*", "*"))
			for _, path := range paths {
				owners[filepath.Base(filepath.Dir(path))] = true
			}
		}
		if len(owners) != want {
			return fmt.Errorf("the disks have files of %v, want %d loads", owners, want)
		}
		return nil
	})
}

func TestNodesReadFilesAsTheLoaderWould(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	many := strings.Repeat("1\n", 30_000)
	for table, c := range map[string]struct {
		files []string
		want  string
	}{
		"mixed": {[]string{
			"day=1/a.csv", "id,kg,zip\n1,2,01067\n", "day=1/b.jsonl", `{"id":2,"box":{"w":1},"kg":1.5}`, "day=1/empty.csv", "",
			"day=2/c.parquet", "SELECT 3::INT AS id, DATE '2027-01-04' AS seen", "day=2/d.jsonl", `{"box":{"h":[2]},"ID":4}`, "day=2/e.tsv", "kg\tid\n\t5\n",
		}, "id BIGINT, kg DOUBLE, zip VARCHAR, box STRUCT"},
		"widened_late": {[]string{"a.csv", "id\n7\n", "b.csv", "id\n" + many + "1.5\n"}, "id DOUBLE"},
		"ragged":       {[]string{"a.csv", "id,kg\n1,2\n", "b.csv", "id,kg\n1,2\n3\n"}, "DIR/b.csv: line 3"},
		"wrong_late":   {[]string{"a.csv", "id\n7\n", "b.csv", "id\n" + many + "heavy\n"}, "DIR/b.csv: line 30002"},
		"cut_short":    {[]string{"a.csv.gz", "\x1f\x8b\x08\x00"}, "read DIR/a.csv.gz"},
		"stranger":     {[]string{"a.csv", "id\n7\n", "b.parquet", "SELECT 1 AS other"}, "DIR/b.parquet: its columns (other)"},
	} {
		var outcomes []string
		for i, dir := range []string{s.write(t.TempDir(), c.files...), s.write(filepath.Join(s.shared, table), c.files...)} {
			name := fmt.Sprint(table, i)
			done, err := s.load(s.Context(), name, dir, nil)
			outcome := fmt.Sprint(err, done.Notes)
			if err == nil {
				outcome += s.query("SELECT * FROM " + name + " ORDER BY id")
				if done.NodeFiles != i*done.Files {
					t.Errorf("nodes converted %d of the %d files in %s", done.NodeFiles, done.Files, dir)
				}
			}
			outcomes = append(outcomes, strings.NewReplacer(dir, "DIR", name, "TABLE").Replace(outcome))
		}
		if outcomes[0] != outcomes[1] || !strings.Contains(outcomes[0], c.want) {
			t.Errorf("%s, which should give %q\nby the loader: %.600s\nby the nodes:  %.600s", table, c.want, outcomes[0], outcomes[1])
		}
	}
	// A loader with more slots than the nodes offer reads the files itself, and must know them by the same fingerprints.
	if out := s.Do("a", "load", "--workers", "100", "mixed1", filepath.Join(s.shared, "mixed")); !strings.HasPrefix(out, "nothing to load") {
		t.Errorf("the repeat printed %q", out)
	}
	// A change of mode alters a file's stamp and not its rows. To the nodes that is another file, so the loader must read it.
	dir := s.bins(filepath.Join(s.shared, "unlike"), 1)
	done := s.mustLoad("unlike", dir, func(load.Progress) { s.Must(os.Chmod(dir+"/bin=0/log.csv", 0o400)) })
	if notes := fmt.Sprint(done.Notes); done.NodeFiles > 0 || !strings.Contains(notes, "not the file that the loader sees") || !strings.Contains(notes, "by this command itself") {
		t.Errorf("nodes converted %d files that were not the loader's, with the notes %s", done.NodeFiles, notes)
	}
	s.wantBins("unlike", 1)
	t.Run("and no others", func(t *testing.T) { testWhatNodesRefuse(t, s) })
}

func testWhatNodesRefuse(t *testing.T, s *site) {
	const rows = "kg\n1\n"
	dir := s.write(filepath.Join(s.shared, "guarded"), "a.csv", rows, "twin.csv", rows, ".hidden.csv", rows, "a.txt", rows, "delta/_delta_log/0.json", "{}", "delta/a.csv", rows)
	outside := s.write(t.TempDir(), "secret.csv", rows)
	s.Must(os.Symlink(outside, dir+"/out"))
	s.Must(os.Symlink(".hidden.csv", dir+"/link.csv"))
	seen := func(path string) *api.SharedFile {
		file, err := os.Open(path)
		s.Must(err)
		defer file.Close()
		stamp, err := origin.Stamp(file)
		s.Must(err)
		return &api.SharedFile{Path: path, Stamp: stamp, Size: int64(len(rows))}
	}
	read := func(file *api.SharedFile, conversion *api.Conversion) *api.ReadFilesResponse {
		res, err := s.At("a").ReadFiles(s.Context(), &api.ReadFilesRequest{Node: string(s.Nodes("a")[1].Name), Files: []*api.SharedFile{file}, Conversion: conversion})
		s.Must(err)
		return res
	}
	if res := read(seen(dir+"/a.csv"), nil); len(res.Files) != 1 {
		t.Fatalf("a plain file gave %v", res)
	}
	otherMount, otherBytes, otherHash := seen(dir+"/twin.csv"), seen(dir+"/a.csv"), sha256.Sum256([]byte("kg\n2\n"))
	otherMount.Path, otherBytes.Hash = dir+"/a.csv", otherHash[:]
	up, err := filepath.Rel(dir, outside)
	s.Must(err)
	for file, want := range map[*api.SharedFile]string{
		otherMount:                           "not the file that the loader sees",
		otherBytes:                           "not the file that the loader sees",
		seen(outside + "/secret.csv"):        "no store or folder that this node allows",
		seen(dir + "/" + up + "/secret.csv"): "cannot be attached",
		seen(dir + "/out/secret.csv"):        "escapes",
		seen(dir + "/.hidden.csv"):           "cannot be attached",
		seen(dir + "/link.csv"):              "it is a link",
		seen(dir + "/a.txt"):                 "does not say its format",
		seen(dir + "/delta/a.csv"):           "Delta",
	} {
		if res := read(file, nil); len(res.Files) > 0 || !strings.Contains(res.Trouble, want) {
			t.Errorf("%s gave %v, want %q", file.Path, res, want)
		}
	}
	open, err := s.At("a").BeginLoad(s.Context(), &api.BeginLoadRequest{Table: "guarded", Sources: []*api.Source{{Id: make([]byte, len(piece.ID{}))}}})
	s.Must(err)
	injection := []*api.Column{{Name: "kg", Type: "VARCHAR) || (FROM read_text('" + outside + "/secret.csv') SELECT content"}}
	if res := read(seen(dir+"/a.csv"), &api.Conversion{Load: open.Load, Columns: injection}); !strings.Contains(res.Trouble, "not a type") {
		t.Errorf("SQL for a type gave %v", res)
	}
	loads, err := s.At("a").Loads(s.Context(), &api.LoadsRequest{Table: "mixed0"})
	s.Must(err)
	if _, err := open.Reuse(s.Context(), loads.Loads[0].Id, []*api.Split{{File: &api.File{Hash: otherHash[:], Size: 1}}}); err == nil {
		t.Error("a load could ask for another table's splits")
	}
}

func TestASpreadLoadOutlivesNodesThatDieOrHang(t *testing.T) {
	const files = 40
	t.Parallel()
	s := startSite(t, 5)
	s.MayCrash = true
	// Each trap springs in a node that has stored a split, and has not said so.
	var traps []crash.Trap
	done := s.mustLoad("scans", s.bins(s.shared, files), func(p load.Progress) {
		if len(traps) == 0 && p.Splits > 0 {
			for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
				trap, err := crash.SplitStored.Arm(s.CrashDir(), signal)
				s.Must(err)
				traps = append(traps, trap)
			}
		}
	})
	for _, trap := range traps {
		if pid := trap.Disarm(); pid == 0 {
			t.Errorf("no node reached %s", trap)
		} else {
			_ = syscall.Kill(pid, syscall.SIGCONT) // one of the two is dead
		}
	}
	if done.NodeFiles < files/2 || !strings.Contains(fmt.Sprint(done.Notes), "could not read files") {
		t.Errorf("nodes converted %d of %d files, with the notes %q", done.NodeFiles, files, done.Notes)
	}
	s.wantBins("scans", files)
	var crashes []cluster.Crash
	for _, node := range s.Nodes("") {
		crashes = append(crashes, node.Crashes()...)
	}
	if len(crashes) != 1 {
		t.Errorf("one node was killed, and these died: %v", crashes)
	}
}

func TestAnInterruptedLoadResumes(t *testing.T) {
	const files = 24
	t.Parallel()
	s := startSite(t, 4)
	tables := 0
	step := func(name string, test func(table, dir string)) {
		for _, top := range []string{t.TempDir(), s.shared} {
			tables++
			t.Logf("%s, in %s", name, top)
			table := fmt.Sprint("t", tables)
			test(table, s.bins(filepath.Join(top, table), files))
		}
	}
	step("files change between two interruptions", func(table, dir string) {
		s.write(dir, "bin=0/log.csv", "kg\n-1\n", "bin=99/log.csv", "kg\n99\n")
		s.interrupt(table, dir, 4)
		stored := s.interrupt(table, dir, 12)
		s.Must(os.RemoveAll(dir + "/bin=99"))
		s.bins(dir, files+1) // all are written again, but only the first and the last differ
		if done := s.mustLoad(table, dir, nil); done.ResumedFiles < stored-2 || done.ResumedFiles >= files {
			t.Errorf("%d files were stored, and %d resumed", stored, done.ResumedFiles)
		}
		s.Do("a", "forgo", table, "bin=99") // the interrupted loads had it
		s.wantBins(table, files+1)
	})
	step("a new file widens a column", func(table, dir string) {
		s.interrupt(table, dir, 4)
		if done := s.mustLoad(table, s.write(dir, fmt.Sprintf("bin=%d/log.csv", files), fmt.Sprintf("kg\n%d.0\n", files)), nil); done.ResumedFiles > 0 {
			t.Errorf("%d files were resumed with the old type", done.ResumedFiles)
		}
		s.wantBins(table, files+1)
	})
	step("two reruns at once", func(table, dir string) {
		stored := s.interrupt(table, dir, 8)
		var begun, both sync.WaitGroup
		var done [2]load.Progress
		var errs [2]error
		begun.Add(len(done))
		for i := range done {
			arrive := sync.OnceFunc(begun.Done)
			both.Go(func() {
				defer arrive()
				done[i], errs[i] = s.load(s.Context(), table, dir, func(load.Progress) { arrive(); begun.Wait() })
			})
		}
		if both.Wait(); errs != [2]error{} || done[0].Files+done[1].Files != files || done[0].ResumedFiles+done[1].ResumedFiles < stored {
			t.Errorf("after %d files were stored, the reruns gave %+v and %v", stored, done, errs)
		}
		s.wantBins(table, files)
	})
	if left, _ := os.ReadDir(s.receipts); len(left) > 0 {
		t.Errorf("these receipts are left: %v", left)
	}
	s.awaitOwners(tables)
}

func TestAKilledLoadResumesAfterItsSiteHasRestartedAndLostDisks(t *testing.T) {
	const files = 12
	t.Parallel()
	s := startSite(t, 4)
	s.Do("a", "policy", "--idle-load", "10s")
	dir := filepath.Join(s.shared, "day=2027-01-04")
	s.mustLoad("scans", s.write(t.TempDir(), "day=2027-01-04/bin=100/log.csv", "kg\n100\n"), nil)
	s.bins(dir, files)
	s.write(dir, "bin=0/log.csv", "kg\n-1\n")
	args := []string{"load", "--workers", "1", "scans", dir}

	trap, err := crash.LoadConfirmed.Arm(s.CrashDir(), syscall.SIGSTOP)
	s.Must(err)
	// It knows one node only, so that it cannot commit at another once that one has stopped.
	profile, err := client.ReadProfile(s.Profile("a"))
	s.Must(err)
	profile.Addresses = profile.Addresses[:1]
	narrow := filepath.Join(t.TempDir(), "profile.yaml")
	s.Must(profile.Write(narrow))
	loader := s.Command(s.Context(), "a", append(args, "--profile", narrow)...)
	s.Must(s.Within("a", loader.Start))
	labtest.Eventually(t, func() error {
		if trap.Armed() {
			return fmt.Errorf("no node has reached %s", trap)
		}
		return nil
	})
	s.Must(loader.Process.Kill())
	_ = loader.Wait()
	job := s.Submit("b", "SELECT count(*) FROM scans")
	s.awaitStatus(job, "loading")

	nodes := s.Nodes("a")
	s.Must(cluster.Each(nodes, (*cluster.Node).Kill))
	s.Must(nodes[3].Wipe())
	s.Must(cluster.Each(nodes, (*cluster.Node).Restart))
	s.awaitStatus(job, "gave up")

	s.bins(dir, 1) // corrects the first file
	if out := s.Do("a", args...); !strings.Contains(out, fmt.Sprintf("had stored %d of", files-1)) || !strings.Contains(out, "converted 1 file") {
		t.Errorf("the rerun printed %q", out)
	}
	if job = s.Wait(job); job.State != api.State_FINISHED || len(job.Warnings) > 0 {
		t.Errorf("the job that waited for the load is %v", job)
	}
	s.wantBins("scans", files+1)
	s.awaitOwners(2)

	t.Log("what nobody resumes is swept, and then converted again")
	s.interrupt("other", dir, 2)
	s.awaitOwners(3)
	s.Do("a", "policy", "--interrupted-load", "1s")
	s.awaitOwners(2)
	if done := s.mustLoad("other", dir, nil); done.ResumedFiles > 0 {
		t.Errorf("%d files were resumed from splits that are gone", done.ResumedFiles)
	}
	s.wantBins("other", files)
}

func (s *site) awaitStatus(job *api.Job, want string) {
	s.t.Helper()
	labtest.Eventually(s.t, func() error {
		if status := s.Do("b", "status", job.Id); !strings.Contains(status, want) {
			return fmt.Errorf("the status is %q, want %q", status, want)
		}
		return nil
	})
}

// BenchmarkLoaderCPU measures what a load costs the machine that runs the command, which is what bounds it on a large site.
func BenchmarkLoaderCPU(b *testing.B) {
	const files, rows = 32, 400_000
	s := startSite(b, 4)
	var size int64
	for i := range files {
		path := filepath.Join(s.shared, fmt.Sprint(i, ".csv"))
		s.Must(oracle.Write(path, fmt.Sprintf(`SELECT range AS id, 'depot ' || hash(range) %% 500 AS depot, hash(range, 1) %% 99999 / 100 AS kg,
			TIMESTAMP '2027-01-04' + to_seconds(range %% 86400) AS seen, md5(range::TEXT)[:12] AS parcel FROM range(%d, %d)`, i*rows, (i+1)*rows)))
		info, err := os.Stat(path)
		s.Must(err)
		size += info.Size()
	}
	tables := 0
	for _, c := range []struct {
		name, workers string
		stored        int
	}{{"loader", "100", 0}, {"nodes", "1", 0}, {"nodes-resumed", "1", 12}} {
		b.Run(c.name, func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				tables++
				if s.receipts = filepath.Join(s.CacheDir(), "braid", "loads"); c.stored > 0 {
					b.StopTimer()
					s.interrupt(fmt.Sprint("t", tables), s.shared, c.stored)
					b.StartTimer()
				}
				loader := s.Command(s.Context(), "a", "load", "--workers", c.workers, fmt.Sprint("t", tables), s.shared)
				var out strings.Builder
				loader.Stdout = &out
				s.Must(s.Within("a", loader.Run))
				b.Log(size, " bytes: ", out.String())
				b.ReportMetric((loader.ProcessState.UserTime() + loader.ProcessState.SystemTime()).Seconds(), "loader-cpu-s")
			}
		})
	}
}
