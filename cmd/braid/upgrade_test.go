package main

// These tests open real clusters that earlier releases have stored. testdata/upgrade/README.md says how a sample is made.

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/rogpeppe/go-internal/txtar"

	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/s3test"
	"braid/internal/node"
	"braid/internal/source/origin"
)

var (
	oldProgram = flag.String("old", "", "an earlier release's `braid`, for TestUpgradeInPlace and TestMakeSample")
	sampleTo   = flag.String("sample", "", "the archive that TestMakeSample writes")
)

const upgradeData = "testdata/upgrade"

// An upgrade is a cluster with the users' files that the scripts in upgradeData need.
type upgrade struct {
	*labtest.Cluster
	files string
	// holds has the scripts' conditions. With "in-place", the users' files are where the earlier release found them,
	// which is not so for a sample. With "restored", the ledger is from the backup. With "segments", the sample is of format 7 or later,
	// with "backups" of 9, and with "watermarks" of 12.
	holds map[string]bool
}

// startUpgrade runs this release on the folders of a sample. Without a sample, it runs the -old release on new folders.
func startUpgrade(t *testing.T, sample string, beforeStart func(node.Prepared)) *upgrade {
	program := labtest.Program(t)
	if sample == "" {
		program = *oldProgram
	}
	u, s3 := &upgrade{files: t.TempDir(), holds: map[string]bool{}}, s3test.Start(t)
	var format int
	_, _ = fmt.Sscanf(filepath.Base(sample+*sampleTo), "format%d", &format) // it stays 0 without a sample
	u.holds["segments"], u.holds["backups"], u.holds["watermarks"] = format >= 7, format >= 9, format >= 12
	if *sampleTo != "" { // the ledger keeps a failed load's paths, and a sample must not tell of its maker's folders
		var err error
		if u.files, err = os.MkdirTemp("/tmp", "braid-sample-"); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { os.RemoveAll(u.files) })
	}
	files, err := txtar.ParseFile(upgradeData + "/files.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files.Files {
		path := filepath.Join(u.files, file.Name)
		writeSampleFile(t, path, file.Data)
		if key, stored := strings.CutPrefix(file.Name, "s3/"); stored {
			s3.Put(t, key, path)
		}
	}
	attach := origin.Config{Stores: []origin.Store{s3.Store}}
	if sample == "" && *sampleTo == "" { // a sample cannot keep an attached folder
		attach.Folders = []string{filepath.Join(u.files, "shared")}
	}
	u.Cluster = labtest.StartWith(t, cluster.Config{
		Sites:  labtest.Sites(3, 1),
		Attach: map[piece.Site]origin.Config{"a": attach},
		Adopt: func(p node.Prepared) error {
			if sample != "" {
				adoptSample(t, sample, p)
			}
			if beforeStart != nil {
				beforeStart(p)
			}
			return nil
		},
		Program: program,
	})
	return u
}

// play runs a script with the program that the nodes run.
func (u *upgrade) play(t *testing.T, script string) {
	// Scripts run in parallel with their parent, so this one needs a parent of its own.
	if !t.Run(script, func(t *testing.T) {
		testscript.Run(t, testscript.Params{
			Files:    []string{filepath.Join(upgradeData, script+".txtar")},
			Deadline: time.Now().Add(labtest.Patience),
			Setup: func(env *testscript.Env) error {
				env.Vars = append(env.Vars, userEnv(t, u.Cluster, "a", env.WorkDir)...)
				env.Setenv("PATH", filepath.Dir(u.Program)+string(os.PathListSeparator)+env.Getenv("PATH"))
				env.Setenv("FILES", u.files)
				env.Setenv("PROFILES", filepath.Dir(u.Profile("a")))
				env.Setenv("CLUSTER", u.Dir())
				return nil
			},
			Condition: func(name string) (bool, error) { return u.holds[name], nil },
			Cmds:      scriptCommands(u.Cluster),
		})
	}) {
		t.FailNow()
	}
}

func eachSample(t *testing.T, test func(t *testing.T, sample string)) {
	samples, _ := filepath.Glob(upgradeData + "/*.tar.zst")
	if len(samples) == 0 {
		t.Fatal("there are no samples")
	}
	for _, sample := range samples {
		t.Run(strings.TrimSuffix(filepath.Base(sample), ".tar.zst"), func(t *testing.T) { test(t, sample) })
	}
}

// The nodes of a sample were killed. Here each is also killed at every step of its upgrade that it reaches, and goes on from there.
func TestUpgradeOfFoldersThatIsKilledAtEachStep(t *testing.T) {
	eachSample(t, func(t *testing.T, sample string) {
		steps := map[string][]crash.Point{
			"format3": {crash.HalfLabelled, crash.DatabaseUpgraded, crash.LogUpgraded, crash.SetAside, crash.DataUpgraded},
			"format4": {crash.HalfLabelled},
		}[filepath.Base(sample)[:len("format0")]]
		u := startUpgrade(t, sample, func(p node.Prepared) {
			// a/0 is killed at all steps in turn, b/0 at just the last, and c/0 at none.
			for i, step := range steps {
				killAt(t, step, "node", "--config", p.Config("a/0"))
				if i == len(steps)-1 {
					killAt(t, step, "node", "--config", p.Config("b/0"))
				}
			}
		})
		u.play(t, "after")
		for _, n := range u.Nodes("") { // the others would hide a member that had lost its copy
			if text, _ := os.ReadFile(n.Log()); strings.Contains(string(text), "corrupt") || strings.Contains(string(text), "not voting") {
				t.Errorf("node %s did not keep its copy of the ledger", n.Name)
			}
		}
	})
}

// killAt runs braid until it is killed at a step.
func killAt(t *testing.T, step crash.Point, args ...string) {
	dir := t.TempDir()
	trap, err := step.Arm(dir, syscall.SIGKILL)
	if err != nil {
		t.Fatal(err)
	}
	printed, err := runBriefly(t, labtest.Program(t), []string{crash.DirEnv + "=" + dir}, args...)
	if trap.Disarm() == 0 {
		t.Fatalf("braid %s never reached %s (%v):\n%s", args[0], step, err, printed)
	}
}

func runBriefly(t *testing.T, program string, env []string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, program, args...)
	command.Env = slices.Concat(os.Environ(), labtest.Env, env)
	printed, err := command.CombinedOutput()
	return string(printed), err
}

func TestUpgradeFromABackup(t *testing.T) {
	eachSample(t, func(t *testing.T, sample string) {
		u := startUpgrade(t, sample, func(p node.Prepared) {
			for _, name := range sampleNodes {
				if err := os.RemoveAll(filepath.Join(p.Data(name), "ledger")); err != nil {
					t.Fatal(err)
				}
			}
			restore := []string{"restore", filepath.Join(string(p), "ledger.backup"), "--config", p.Config("a/0")}
			killAt(t, crash.SetAside, restore...)
			if printed, err := runBriefly(t, labtest.Program(t), nil, restore...); err != nil {
				t.Fatalf("%v: %s", err, printed)
			}
		})
		u.holds["restored"] = true
		u.play(t, "after")
	})
}

// A sample cannot have what depends on a machine's paths and inodes, such as an attached folder. This test does.
func TestUpgradeInPlace(t *testing.T) {
	if *oldProgram == "" {
		t.Skip("it needs -old")
	}
	u := startUpgrade(t, "", nil)
	u.holds["in-place"] = true
	u.play(t, "before")
	u.Must(cluster.Each(u.Nodes(""), (*cluster.Node).Kill))
	u.Program = labtest.Program(t)
	u.Must(cluster.Each(u.Nodes(""), (*cluster.Node).Restart))
	u.Must(u.AwaitReady(u.Context()))
	u.play(t, "after")

	u.Must(cluster.Each(u.Nodes(""), (*cluster.Node).Kill))
	if printed, _ := runBriefly(t, *oldProgram, nil, "node", "--config", u.Nodes("a")[0].Config()); !strings.Contains(printed, "is in format") {
		t.Errorf("the earlier release did not refuse the folder: %s", printed)
	}
}

func TestMakeSample(t *testing.T) {
	if *oldProgram == "" || *sampleTo == "" {
		t.Skip("testdata/upgrade/make-sample runs it")
	}
	u := startUpgrade(t, "", nil)
	u.play(t, "before")
	u.Must(cluster.Each(u.Nodes(""), (*cluster.Node).Kill))
	u.Must(archiveSample(u.Dir(), *sampleTo))
}
