package follow

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
)

// A world has logs that are written, rotated, copied and corrected, while their follower and its site meet faults.
// Every line must then count once. Only a step that can leave the follower in the dark may have it hold jobs instead.
type world struct {
	*rig
	*rand.Rand
	outside string
	logs    []*modelLog
	written []string
	serial  int
	// mayHold says that such a step has been taken, and isDown that the follower is not running.
	mayHold, isDown bool
	// backup is how many of the site's files a restore leaves, or -1.
	backup  int
	reached map[string]int
}

// A modelLog has a partition to itself.
type modelLog struct {
	partition, suffix string
	out               *os.File
	// keepsOffset says that its writer does not append, and reopens that it closes the file after each line.
	keepsOffset, reopens bool
	hasHeader            bool
	// isPartial says that its folder lacks some of its lines, or has them in a form that a plain load would refuse.
	isPartial bool
}

func (w *world) live(l *modelLog) string { return w.path(l.partition + "/app." + l.suffix) }

func (w *world) reach(step string) {
	w.Logf("after %d: %s", w.serial, step)
	w.reached[step]++
}

// between lets the follower look, or meet a fault, between any two steps that it could see.
func (w *world) between() {
	if w.isDown {
		return
	}
	w.later = time.Duration(w.IntN(2)) * 2 * settleFor
	switch w.IntN(12) {
	case 0:
		must(w.step(w.Context()))
		must(w.makeBatch(w.Context())) // and it is killed before the load
		w.restart()
	case 1:
		w.answer = connect.NewError(connect.CodeUnavailable, errors.New("the answer was lost"))
		_, _ = w.step(w.Context())
		w.answer = nil
	case 2, 3, 4:
		w.look(w.later)
	}
}

// settle lets all that waits be decided.
func (w *world) settle() {
	w.look(longestWait + time.Second)
	w.look(2 * (longestWait + time.Second))
}

func (w *world) inParts(to *os.File, data []byte) {
	for cut := w.IntN(len(data) + 1); len(data) > 0; cut = len(data) {
		must(to.Write(data[:cut]))
		data = data[cut:]
		w.between()
	}
}

func (w *world) open(l *modelLog) {
	flags := os.O_WRONLY | os.O_CREATE
	if !l.keepsOffset {
		flags |= os.O_APPEND
	}
	l.out, l.hasHeader = must(os.OpenFile(w.live(l), flags, 0o644)), false
}

func (w *world) line(l *modelLog) string {
	w.serial++
	n, text := fmt.Sprint(w.serial), strings.Repeat("x", 1+w.IntN(2)*w.IntN(3000))
	line := n + "," + text + "\n"
	if l.suffix == "json" {
		line = fmt.Sprintf([]string{`{"n": %s, "text": %q}` + "\n", "{\n \"n\": %s,\n \"text\": %q\n}\n"}[w.IntN(2)], n, text)
	} else if w.IntN(5) == 0 {
		text += "\na \"b\""
		line = n + `,"` + strings.ReplaceAll(text, `"`, `""`) + "\"\n"
	}
	if l.suffix == "csv" && !l.hasHeader {
		line, l.hasHeader = "n,text\n"+line, true
	}
	w.written = append(w.written, n+","+text)
	return line
}

func (w *world) log(l *modelLog) {
	if !l.reopens {
		w.inParts(l.out, []byte(w.line(l)))
		return
	}
	out := must(os.OpenFile(w.live(l), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	w.inParts(out, []byte(w.line(l)))
	must(0, out.Close())
}

func (w *world) copy(path string, data []byte) {
	to := must(os.Create(path))
	w.between()
	w.inParts(to, data)
	must(0, to.Close())
	w.between()
}

func (w *world) rotate(l *modelLog) {
	w.serial++
	live := w.live(l)
	old := []string{fmt.Sprint(live, ".", w.serial), fmt.Sprintf("%s/app-2027-01-04.%d.%s", filepath.Dir(live), w.serial, l.suffix)}[w.IntN(2)]
	how := []string{"rename", "rename", "copytruncate", "copytruncate", "olddir", "delete"}[w.IntN(6)]
	if w.reach(how); how == "copytruncate" {
		w.copy(old, must(os.ReadFile(live)))
		must(0, os.Truncate(live, 0))
		// Its header is known only if the follower has seen it, or sees it now in the copy.
		l.isPartial = l.isPartial || l.keepsOffset || l.suffix == "csv"
	} else {
		if how != "rename" {
			old, l.isPartial = fmt.Sprint(w.outside, "/", w.serial), true
			if w.isDown {
				return // it could not know of a file that came and went
			}
			defer w.lookAway(l)()
		}
		must(0, os.Rename(live, old))
		if w.between(); !l.reopens {
			w.log(l) // the writer has yet to hear of it
		}
		must(0, l.out.Close())
		if w.open(l); l.reopens {
			must(0, l.out.Close())
			l.out = must(os.Open(live))
		}
	}
	if w.between(); how == "delete" {
		must(0, os.Remove(old))
		w.backup = -1
	} else if how == "olddir" {
		w.backup = -1
	} else if w.IntN(2) == 0 {
		w.reach("compress")
		w.copy(old+".gz", gzipped(must(os.ReadFile(old))))
		must(0, os.Remove(old))
	}
}

// lookAway stops the follower's rounds while a log leaves its folder. Mostly it keeps running, and so keeps the
// descriptor.
func (w *world) lookAway(l *modelLog) (lookAgain func()) {
	w.isDown = true
	for range 2 {
		w.log(l)
		w.settle()
	}
	w.log(l)
	restarts := w.IntN(8) == 0
	return func() {
		if w.log(l); restarts {
			w.reach("rotated away unseen")
			w.mayHold = true
			w.restart()
		}
		w.isDown = false
		w.settle()
	}
}

// export writes a file of its own partition again and again, as scp does, or begins the next day's with the same rows.
func (w *world) export() {
	w.serial++
	l := &modelLog{partition: fmt.Sprint("export=", w.serial), suffix: "csv"}
	must(0, os.Mkdir(w.path(l.partition), 0o755))
	text, first := "", len(w.written)
	for range 1 + w.IntN(3) {
		for range 1 + w.IntN(4) {
			text += w.line(l)
		}
		w.reach("copy again")
		w.copy(w.live(l), []byte(text))
	}
	if w.isDown || w.IntN(2) == 0 {
		return
	}
	w.settle()
	w.reach("next day")
	must(0, os.Remove(w.live(l)))
	w.backup, l.partition, w.written = -1, l.partition+"-next", append(w.written, w.written[first:]...)
	must(0, os.Mkdir(w.path(l.partition), 0o755))
	w.copy(w.live(l), []byte(text+w.line(l)))
}

// replace loads a log's folder by hand, as its operator may while the follower runs or is down.
func (w *world) replace(l *modelLog) {
	if !l.isPartial {
		w.reach("replace")
		w.site.replace(l.partition, must(filepath.Glob(w.path(l.partition+"/*")))...)
		w.backup = -1
	}
}

func (w *world) fault() {
	switch w.IntN(6) {
	case 0:
		if w.isDown = !w.isDown; !w.isDown {
			w.reach("downtime")
			w.site.owe(w.site.standby)
			w.restart()
		}
	case 1:
		if w.backup < 0 {
			w.backup = len(w.site.files)
			return
		}
		w.reach("restore")
		w.site.files, w.site.epoch = w.site.files[:w.backup], w.site.epoch+1
	case 2:
		if !w.isDown && len(w.site.files) > 0 && !w.hasDeleted() {
			w.reach("lost rows")
			if f := w.site.files[w.IntN(len(w.site.files))]; f.Part != nil {
				f.Lost = true
			}
			w.restart()
		}
	case 3:
		if !w.isDown && !w.mayHold && !slices.ContainsFunc(w.logs, func(l *modelLog) bool { return l.isPartial && l.suffix == "csv" }) {
			w.reach("lost state")
			w.settle()
			w.unlock()
			must(0, os.RemoveAll(w.State))
			w.restart()
			w.settle()
			w.backup = -1
		}
	case 4:
		w.replace(w.logs[w.IntN(len(w.logs))])
	}
}

func (w *world) hasDeleted() bool {
	return w.reached["olddir"]+w.reached["delete"]+w.reached["next day"] > 0
}

func playWorld(t *testing.T, seed uint64) map[string]int {
	w := &world{rig: newRig(t), Rand: rand.New(rand.NewPCG(seed, 0)), outside: t.TempDir(), backup: -1, reached: map[string]int{}}
	for i := range 2 {
		l := &modelLog{partition: fmt.Sprint("log=", i), suffix: []string{"csv", "json"}[w.IntN(2)]}
		l.reopens = w.IntN(4) == 0
		l.keepsOffset = !l.reopens && w.IntN(3) == 0
		must(0, os.Mkdir(w.path(l.partition), 0o755))
		if w.open(l); l.reopens {
			must(0, l.out.Close())
			l.out = must(os.Open(w.live(l)))
		}
		defer func() { l.out.Close() }()
		w.logs = append(w.logs, l)
	}
	for range 50 {
		l := w.logs[w.IntN(len(w.logs))]
		switch w.log(l); w.IntN(12) {
		case 0, 1:
			w.rotate(l)
		case 2:
			w.export()
		case 3, 4, 5:
			w.fault()
		}
	}
	if w.isDown {
		w.restart()
	}
	w.settle()
	if w.mayHold && w.site.holdsJobs() {
		got := w.rows()
		w.written = slices.DeleteFunc(w.written, func(row string) bool { return !slices.Contains(got, row) })
	}
	if w.want(w.written...); w.site.holdsJobs() && !w.mayHold {
		t.Errorf("all rows are there, but jobs wait for %q", slices.Collect(maps.Values(w.site.lacks)))
	}
	if i := slices.IndexFunc(w.site.files, func(f *fakeFile) bool { return f.Lost }); i >= 0 && !w.hasDeleted() {
		t.Errorf("%s was not healed", w.site.files[i].path)
	}
	return w.reached
}

func TestEachLineCountsOnceInAWorldOfRotationsAndFaults(t *testing.T) {
	seeds, reached := uint64(24), map[string]int{}
	if more := os.Getenv("BRAID_SEEDS"); more != "" {
		must(fmt.Sscan(more, &seeds))
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { maps.Copy(reached, playWorld(t, seed)) })
	}
	const steps = "rename,copytruncate,olddir,delete,compress,copy again,next day,replace,downtime,restore,lost rows,lost state,rotated away unseen"
	for step := range strings.SplitSeq(steps, ",") {
		if reached[step] == 0 && !t.Failed() {
			t.Errorf("no seed has reached %q", step)
		}
	}
}
