package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/crash"
	"braid/internal/base/ctxtime"
	"braid/internal/base/lazy"
	"braid/internal/base/look"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// This file keeps a job that crashes its driver from crashing every site's in turn.
//
// The ledger counts an attempt's crashes, and fails it at the third. Only three things
// count, and each is evidence that the job's own work was at fault: a panic that was
// recovered from its job.Driver, a call of that which does not end, and a report by Go's runtime that the node died in a
// goroutine which was driving that job. A node that is killed, paused or cut off leaves
// none, so no number of takeovers can fail a job.

// PanicMessage is in the log for each panic that a node has survived.
const PanicMessage = "a job's driver panicked"

// use is the only way to call the attempt's decider, if it has one. The caller holds
// the term's lock.
//
// Recovering is safe because a decider is pure: it holds no lock and has sent nothing.
// It is thrown away, as if its node had died, and the next driver begins from what the
// sites report. That driver is at another site, since this site's atlas is shared by its
// jobs and may be what was wrong.
func (a *attempt) use(work func(*job.Driver)) {
	if a.driver == nil {
		return
	}
	pprof.SetGoroutineLabels(a.ctx)
	defer pprof.SetGoroutineLabels(a.term.ctx)
	runtime.LockOSThread() // so that the thread's time is this call's
	defer runtime.UnlockOSThread()
	defer a.term.using.Store(a.term.using.Swap(&call{a, thisThread()}))
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error(PanicMessage, "job", a.record.ID, "panic", cause, "stack", string(debug.Stack()))
			a.driver, a.config, a.waiting = nil, nil, wait{why: "its driver crashed, and another is taking over"}
			how, next := fmt.Sprintf("panic: %.200v, at %s", cause, a.term.Mesh.Self()), a.term.nextSite()
			a.term.work.Go(func() { a.handOver(how, next) })
		}
	}()
	crash.Misbehave("job.Driver", a.record.SQL)
	work(a.driver)
}

// A call is one use of an attempt's decider.
type call struct {
	attempt *attempt
	thread  thread
}

const (
	loopEvery = 5 * time.Second
	// loopLimit is far beyond the longest decision, which takes about a second.
	loopLimit = time.Minute
)

// awaitLoop returns the attempt whose decider has been in one call for loopLimit, or nil once the context ends. Time counts only as far as
// that call has used a processor, so a node that was paused, starved, busy with other work or waiting for its disk blames no job.
func (t *term) awaitLoop(ctx context.Context, used func(thread) time.Duration) *attempt {
	var last *call
	var began time.Duration
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, loopEvery) {
		switch current := t.using.Load(); {
		case current == nil:
		case current != last:
			last, began = current, used(current.thread)
		case used(current.thread)-began >= loopLimit && t.using.Load() == current:
			return current.attempt
		}
	}
	return nil
}

// endIfLooping ends the node if a decider loops. That holds the lock of all the site's jobs, and Go cannot stop a goroutine.
func (t *term) endIfLooping(ctx context.Context) {
	a := t.awaitLoop(ctx, thread.used)
	if a == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(a.ctx), loopEvery)
	defer cancel()
	how := fmt.Sprintf("a decision that did not end in %v, which stopped node %s", loopLimit, t.Mesh.Self())
	_, _ = t.Ledger.Crashed(ctx, a.record.Attempt, a.record.Epoch, how) // or else the crash log tells it after the restart
	pprof.SetGoroutineLabels(a.ctx)
	debug.SetTraceback("all")
	panic(how)
}

// nextSite is the site after this one among those that it hears, or else this one.
func (t *term) nextSite() piece.Site {
	heard := slices.DeleteFunc(slices.Clone(t.atlas.Sites()), func(s piece.Site) bool { return s != t.self && t.atlas.Silent(s, t.now()) > 0 })
	if i := slices.Index(heard, t.self); i >= 0 {
		return heard[(i+1)%len(heard)]
	}
	return t.self
}

// handOver counts a crash, and only then lets a site drive the job again.
func (a *attempt) handOver(how string, to piece.Site) {
	persist(a, "record its driver's crash", func(ctx context.Context) (ledger.Job, error) {
		j, err := a.term.Ledger.Crashed(ctx, a.record.Attempt, a.record.Epoch, how)
		if err == nil {
			j, err = a.term.Ledger.Claim(ctx, j.ID, a.record.Epoch, to)
		}
		if errors.Is(err, core.ErrFenced) { // it has failed, or has another driver already
			return j, nil
		}
		return j, err
	})
}

// labelled gives a context whose profiler label names a driver. Go prints the label
// of a goroutine that crashes, so nothing need be written before the crash.
func labelled(ctx context.Context, j ledger.Job) context.Context {
	return pprof.WithLabels(ctx, pprof.Labels("driving", fmt.Sprintf("%s@%d", j.Attempt, j.Epoch)))
}

// A CrashLog is a folder in which Go's runtime leaves its report if the node crashes.
type CrashLog string

// Begin sets aside the last run's report, if it left one, and has the runtime write this run's.
func (dir CrashLog) Begin() error {
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	path := filepath.Join(string(dir), "this-run")
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if err := os.Rename(path, filepath.Join(string(dir), fmt.Sprint(time.Now().UnixNano(), ".crash"))); err != nil {
			return err
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close() // the runtime keeps a duplicate
	settings := strings.TrimSuffix("tracebacklabels=1,"+os.Getenv("GODEBUG"), ",")
	return errors.Join(os.Setenv("GODEBUG", settings), debug.SetCrashOutput(file, debug.CrashOptions{}))
}

// Report tells the ledger of the earlier runs' crashes that a job caused. A report is
// kept until the ledger has answered, because the same job may crash this run first.
func (dir CrashLog) Report(ctx context.Context, book *ledger.Ledger, self piece.Node) {
	paths, err := look.List(string(dir), "*.crash")
	if err != nil {
		slog.Warn("the reports of earlier crashes are left until the next start", "err", err)
	}
	for _, path := range paths {
		report, err := readStart(path)
		if err != nil {
			slog.Warn("the report of an earlier crash is left until the next start", "err", err)
			continue
		}
		attempt, epoch, how := blame(report)
		for attempt != "" {
			slog.Error("this node crashed while it drove a job", "attempt", attempt, "how", how)
			_, err := book.Crashed(ctx, attempt, epoch, fmt.Sprintf("%s, which stopped node %s", how, self))
			if err == nil || errors.Is(err, core.ErrNotFound) || errors.Is(err, core.ErrInvalid) {
				break
			}
			if ctxtime.Sleep(ctx, time.Second); ctx.Err() != nil {
				return
			}
		}
		_ = os.Remove(path) // if it stays, the ledger knows it again
	}
}

// readStart reads enough of a report for its first goroutine. The rest may be megabytes.
func readStart(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 256<<10))
	return string(text), err
}

var (
	// The first goroutine of a report is the one that crashed. An empty line ends it.
	firstGoroutine = lazy.Regexp(`(?m)^goroutine \d+ (.*)((?:\n.+)*)`)
	driverLabel    = lazy.Regexp(`driving"?: "?([^@"]+)@(\d+)`)
	panicLine      = lazy.Regexp(`(?m)^panic: .{0,200}`)
	// A signal from outside, such as SIGQUIT, shows whichever goroutine happened to run.
	signalLine = lazy.Regexp(`(?m)^SIG[A-Z]+: `)
)

// blame finds the driver that a crash report holds responsible. If there is none, the attempt is empty.
func blame(report string) (attempt piece.Owner, epoch int64, how string) {
	crashed := firstGoroutine.FindStringSubmatch(report)
	if crashed == nil || signalLine.MatchString(report) {
		return "", 0, ""
	}
	// A goroutine inherits its starter's label, so one that serves a connection for all
	// jobs may have the label of the job that first needed it. It has no frame of this package.
	label := driverLabel.FindStringSubmatch(crashed[1])
	if label == nil || !strings.Contains(crashed[2], "\nbraid/internal/run/driver.") {
		return "", 0, ""
	}
	epoch, _ = strconv.ParseInt(label[2], 10, 64)
	if how = panicLine.FindString(report); how == "" {
		how = "a fatal error, such as a stack overflow" // the runtime names it only on standard error
	}
	return piece.Owner(label[1]), epoch, how
}
