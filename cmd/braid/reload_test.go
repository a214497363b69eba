package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// An operator has a folder of files, and runs commands at site c.
type operator struct {
	*labtest.Cluster
	t   *testing.T
	dir string
}

// write makes files below the operator's folder, from pairs of names and contents.
func (o operator) write(pairs ...string) {
	for i := 0; i < len(pairs); i += 2 {
		path := filepath.Join(o.dir, pairs[i])
		o.Must(os.MkdirAll(filepath.Dir(path), 0o700))
		o.Must(os.WriteFile(path, []byte(pairs[i+1]), 0o600))
	}
}

// says runs a command, in which ./ is the operator's folder, and demands a pattern of its output or
// its error. It returns the pattern's last group.
func (o operator) says(command, pattern string) string {
	o.t.Helper()
	printed, err := o.Braid(o.Context(), "c", strings.Fields(strings.ReplaceAll(command, "./", o.dir+"/"))...)
	found := regexp.MustCompile(pattern).FindStringSubmatch(fmt.Sprint(printed, err))
	if found == nil {
		o.t.Fatalf("braid %s said:\n%s%v\nwant %s", command, printed, err, pattern)
	}
	return found[len(found)-1]
}

func (o operator) answer(sql, want string) {
	o.t.Helper()
	if got := strings.Join(strings.Fields(o.Do("a", "sql", sql))[1:], " "); got != want {
		o.t.Fatalf("%s gives %s, want %s", sql, got, want)
	}
}

func TestLoadingALostLoadsFilesAgainHealsIt(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	const byDay = "SELECT day, sum(n), count(note) FROM t GROUP BY day ORDER BY day"
	o.write("a/day=1/x.csv", "n\n1000\n", "gone/x.csv", "n\n7\n",
		"logs/day=1/x.csv", "n,note\n1,old\n", "logs/day=1/twin.csv", "n,note\n1,old\n", "logs/day=1/quiet.csv", "n,note\n", "logs/day=2/x.csv", "n,note\n10,old\n")
	o.Do("a", "load", "t", o.dir+"/a")
	o.says("load t ./logs", "^loaded 3 rows")
	o.says("drop --table t --column note", "^dropped")
	o.write("logs/day=3/x.csv", "n,note\n100,5\n")
	o.says("load t ./logs", "^loaded 1 row")
	o.says("load gone ./gone", "^loaded 1 row")
	o.write("half/day=1/x.csv", "n\n5\n", "half/day=1/y.csv", "n\n6\n", "half/day=2/z.csv", "n,zip\n20,01067\n")
	o.says("load half ./half --type zip=VARCHAR", "^loaded 3 rows")
	o.write("both/x.csv", "n\n42\n")
	o.says("load one ./both", "^loaded 1 row")
	o.says("load other ./both", "^loaded 1 row")
	o.says("declare t --sites a,c --seal-by day", "")
	for _, day := range []string{"day=1", "day=2", "day=3"} {
		o.Do("a", "seal", "t", day)
		o.Do("c", "seal", "t", day)
	}
	o.Must(os.CopyFS(o.dir+"/restored", os.DirFS(o.dir+"/logs")))

	// The site's disk is erased. Its job, and the doctor, say what to do.
	o.wipeSite("t", "one", "other", "gone", "half")
	job := o.Submit("a", byDay)
	if job = o.Wait(job); job.State != api.State_FAILED || !strings.Contains(job.Reason, "load its files again at that site, from any folder") {
		t.Fatalf("the job is %s: %s", job.State.Word(), job.Reason)
	}
	o.says(o.says("doctor", "`braid (loads t --lost)`"), `(?s)day=1 day=2\n.*day=3\n`)
	o.says("load t ./restored/day=1/x.csv", "only 1 of those 2 files are here")
	o.says("load t ./restored --type n=DOUBLE", "To heal it or to repeat that load: give the same options")
	o.says("load t ./restored --append", "load without --append, or add --skip-loaded")
	o.says("load t ./restored/day=2", "^healed 1 lost row")
	o.says("loads t --lost", `(?s)day=1\n.*day=3\n`)
	o.answer("SELECT sum(n) FROM t WHERE day = 2", "10")
	o.says("load t ./restored --append --skip-loaded", "^healed 3 lost rows of t at c, from 3 files")
	o.says("retry "+job.Id, "")
	o.says("wait "+job.Id, "finished")
	o.says("get "+job.Id+" -", "\n1,1002,0\n2,10,0\n3,100,1\n")
	o.says("load t ./restored", "^nothing to load")
	o.says("load t ./logs", "^nothing to load")

	// Another table's equal split, which may be dropped at any time, heals nothing.
	o.says("load one ./both", "^healed 1 lost row")
	o.answer("FROM one", "42")
	o.says("load other ./both", "^healed 1 lost row")

	// Where the files are gone too, the doctor's other remedy loses no other rows.
	o.write("a2/x.csv", "n\n9\n")
	o.Do("a", "load", "gone", o.dir+"/a2")
	lost := o.says("loads gone --lost", `load-\S+`)
	o.says(o.says("doctor", "`braid (drop --table gone --load) LOAD`")+" "+lost, "^dropped")
	o.answer("SELECT sum(n) FROM gone", "9")

	// Only some are gone. The others heal their own partition, and replace theirs.
	o.Must(os.Remove(o.dir + "/half/day=1/y.csv"))
	o.says("load half ./half --type zip=VARCHAR", "(?s)^healed 1 lost row.*load what is left of the partition with --replace --drop-unmatched")
	o.says("load half ./half/day=1 --replace --drop-unmatched", "replaced 2 rows")
	o.answer("SELECT sum(n), max(zip) FROM half", "25,01067")

	// Nobody knows yet that the files have gone bad. The same path heals them.
	_, err := o.Nodes("c/0")[0].Corrupt()
	o.Must(err)
	o.says("load t ./logs", "^healed 4 lost rows")
	o.answer(byDay, "1,1002,0 2,10,0 3,100,1")
}

// A node dies at each step of a replacement, while a job that pinned the old rows is held up by another site.
func TestAReplacementThatIsInterruptedHappensOnceAndSparesRunningJobs(t *testing.T) {
	t.Parallel()
	traps := t.TempDir()
	o := operator{labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: []string{crash.DirEnv + "=" + traps}}), t, t.TempDir()}
	o.MayCrash = true
	o.write("b/x.csv", "n,kg\n1000,1\n", "c/x.csv", "n,kg\n1,1\n")
	o.Do("a", "load", "t", o.dir+"/b")
	o.says("load t ./c", "^loaded")
	o.Load("b", "other", "SELECT 1 AS one") // a column cannot be dropped while a site that loads its own table is silent
	resume := o.Fault("pause: b/0")
	job := o.Submit("a", "SELECT sum(n), sum(kg) FROM (SELECT n, kg FROM t UNION ALL SELECT one - 1, NULL FROM other)")
	labtest.Eventually(t, func() error {
		if status := o.Do("a", "status", job.Id); !strings.Contains(status, "stage 1") {
			return errors.New(status)
		}
		return nil
	})
	o.write("c/x.csv", "n\n2\n")
	o.says("load t ./c --replace", job.Id+", of admin, waiting")
	o.says("drop --table t --column kg", "^dropped")
	c := o.Nodes("c/0")[0]
	o.Must(errors.Join(c.Kill(), c.LoseScratch(), c.Restart())) // so that it maps again
	resume()
	o.says("wait "+job.Id, "finished")
	o.says("get "+job.Id+" -", "\n1001,2\n")

	o.write("c/x.csv", "n\n3\n")
	for _, point := range []crash.Point{crash.LoadBegun, crash.LoadConfirmed, crash.LoadCommitted} {
		_, err := point.Arm(traps, syscall.SIGKILL)
		o.Must(err)
	}
	load := o.says("load t ./c --replace", "braid revert t (load-[^`]*)")
	if crashes := o.Nodes("c/0")[0].Crashes(); len(crashes) != 3 {
		t.Errorf("the node died %d times, not at each step", len(crashes))
	}
	o.says("load t ./c --replace", "^nothing to load")
	o.answer("SELECT sum(n) FROM t", "1003")
	o.says("revert t "+load, "^reverted")
	o.answer("SELECT sum(n) FROM t", "1002")
}

func TestAFullSiteMakesRoomByDroppingOnlyItsOwnOldPartition(t *testing.T) {
	t.Parallel()
	sites := labtest.Sites(3, 1)
	labtest.SmallDisks(t, sites[2:], 1000)
	o := operator{labtest.StartWith(t, cluster.Config{Sites: sites, MemoryDisks: true}), t, t.TempDir()}
	o.Load("a", "t/day=1", "SELECT 1 AS n")
	o.Load("c", "t/day=1", "SELECT 100 AS n, hash(range) AS padding FROM range(8_000_000)")
	o.Load("c", "t/day=2", "SELECT 10 AS n")
	o.Must(o.Nodes("c/0")[0].Fill())
	job := o.Submit("a", "SELECT sum(n) FROM t")
	labtest.Eventually(t, func() error {
		status := o.Do("a", "status", job.Id)
		doctor, _ := o.Braid(o.Context(), "a", "doctor")
		if !strings.Contains(status, "--partition OLD --site c`) and `braid retry`") || !strings.Contains(doctor, "--partition OLD --site SITE`, and `braid retry`") {
			return errors.New(status + doctor)
		}
		return nil
	})
	o.Do("a", "drop", "--table", "t", "--partition", "day=1", "--site", "c")
	o.Do("a", "retry", job.Id)
	o.Do("a", "wait", job.Id)
	if got := o.Do("a", "get", job.Id, "-"); !strings.HasSuffix(got, "\n11\n") {
		t.Errorf("the answer is %q", got)
	}
}

func TestAJobThatNamesADateWhichALoadPassedOverFails(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	o.write("logs/day=2024-03-10/x.csv", "n\n1\n")
	o.says("load t ./logs", "^loaded 1 row")
	o.says("retain t --days 30", "30 days")
	o.write("logs/day=2024-01-05/x.csv", "n\n2\n")
	o.says("load t ./logs", "1 of the files were passed over")
	o.says("sql FROM\"t\"WHERE(day='2024-01-05')", "up to day=2024-01-05 have expired, and the job's filter names")
	o.answer("SELECT sum(n) FROM t WHERE day >= '2024-02-01'", "1")
}

func TestALoadWithAWrongFlagHoldsJobsLikeAnyThatFails(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	o.write("logs/day=2024-03-10/x.csv", "n\n1\n")
	o.says("load t ./logs", "^loaded 1 row")
	o.write("logs/day=2024-03-10/y.csv", "n\n2\n")
	o.says("load t ./logs --encoding klingon", "klingon")
	o.says("seal t day=2024-03-10", "a load into day=2024-03-10 failed at c")
	o.says("load t ./logs", "^loaded 1 row")
	o.answer("SELECT sum(n) FROM t", "3")
	o.says("load t s3://bucket/logs", "holds no job")
}

func TestALoadWithClashingFlagsOrAMalformedValueHoldsJobs(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	o.write("logs/day=2024-03-10/x.csv", "n\n1\n")
	o.says("load t ./logs", "^loaded 1 row")
	o.write("logs/day=2024-03-10/y.csv", "n\n2\n")
	for _, flags := range []string{"--replace --skip-loaded", "--patience 5", "--workers x", "--append=perhaps", "--no-such-flag", "--wrokers 2"} {
		o.says("load t "+flags+" ./logs", "jobs that may read them wait")
		o.says("seal t day=2024-03-10", "a load into day=2024-03-10 failed at c")
		o.says("forgo t", "no longer wait")
	}
	o.says("load unknown ./logs --no-such-flag", "holds no job")
	o.says("seal t day=2024-03-10", "sealed")
	o.says("load t ./logs", "none waits for a partition that this site has sealed")
}

// wipeSite erases the only disk of site c, and says that its log had no loads of some tables that the ledger lacks.
func (o operator) wipeSite(tables ...string) {
	o.Fault("wipe: c/0")()
	for _, table := range tables {
		o.Do("c", "forgo", table)
	}
}
