// Package follow keeps loading what appears in some folders: new files, and new lines of text files, through any log
// rotation.
//
// Each round copies what is new into a batch folder of its own, and records in the same step how far it has read each
// file. Then it loads that folder as any other. A load is safe to repeat, so after a crash the follower only has to
// load the batch again. Four rules make each row count once, or hold the jobs that may read it:
//
//   - The site knows which bytes of which file it has, and the follower asks before it sends any (site.go).
//   - A file is followed by its descriptor, wherever it is moved (opened.go). Its bytes decide only which new file
//     continues one that has just gone (pair.go).
//   - Rows end where the reader that loads them says (copy.go).
//   - What the follower cannot take, it owes to the site, and so it does all its folders while it is behind or dead (report.go).
//
// See journal/following-by-ranges.md.
package follow

import (
	"context"
	"errors"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/ctxtime"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
)

// retryEvery is the longest wait after a round that has failed.
const retryEvery = 5 * time.Second

// A Config says what to follow.
type Config struct {
	// Spec has the folders as its Paths. Its Append says that a file is new even if it resembles one that was loaded.
	load.Spec
	// State is the follower's own folder, which must outlast it.
	State string
	// Every is the time between two looks.
	Every time.Duration
	Site  Site
	// Load loads one batch.
	Load func(context.Context, load.Spec) error
	// Warn is told of troubles that the follower outlasts.
	Warn func(string)
}

// A Site is what a follower needs of a client.Follower.
type Site interface {
	LoadedFiles(context.Context, *api.LoadedFilesRequest) (*api.LoadedFilesResponse, error)
	Report(context.Context, *api.FollowRequest) (hold func(context.Context), _ error)
}

// A follower is one run of the command.
type follower struct {
	Config
	state state
	// places is an index of its streams, or nil.
	places map[tabledb.StreamID]int
	// lastSaved is when an earlier run last wrote the state.
	lastSaved time.Time
	// now stands in for the clock in tests.
	now      func() time.Time
	warned   map[string]bool
	opened   opened
	reporter reporter
	// tried has the stamp that each held batch had when it last failed.
	tried map[string]uint64
	// waits says since when each file that the last round passed over has been, and strays has what that round could not
	// search. They are nil before the first round.
	waits  map[inode]time.Time
	strays map[string]bool
	// hasCompared says that this run has asked the site for what it lacks.
	hasCompared bool
}

func newFollower(c Config) *follower {
	f := &follower{Config: c, now: time.Now, warned: map[string]bool{}, tried: map[string]uint64{}, opened: opened{}}
	f.reporter = reporter{follower: f, isCatchingUp: true}
	return f
}

// Run follows until the context ends, which is no error. It fails only if it cannot begin.
func Run(ctx context.Context, c Config) error {
	f, unlock, err := open(c)
	if err != nil {
		return err
	}
	defer unlock()
	if err := f.checkFolders(); err != nil {
		return err
	}
	for ctx.Err() == nil {
		began, pause := time.Now(), c.Every
		more, err := f.step(ctx)
		if err != nil && ctx.Err() == nil {
			if !f.reporter.hasBegun() && !client.IsUnavailable(err) {
				return err
			}
			c.Warn("will try again: " + err.Error())
			pause = min(pause, retryEvery)
		}
		if !more {
			ctxtime.Sleep(ctx, pause-time.Since(began))
		}
	}
	if f.reporter.hasBegun() {
		c.Warn("jobs on these folders will wait until the follower is started again; to retire it, run `" +
			tabledb.ForgoCommand(f.Table, f.Loader) + "`")
	}
	return nil
}

// step loads what earlier rounds have left, and then makes and loads a batch. It reports whether more is waiting.
func (f *follower) step(ctx context.Context) (more bool, err error) {
	if more, err = f.tryStep(ctx); err == nil || ctx.Err() != nil {
		return more, err
	}
	f.newRound().search() // so that files which are rotated away meanwhile can still be read
	if f.reporter.hasBegun() && !client.IsUnavailable(err) && !errors.Is(err, errMoved) {
		err = errors.Join(err, f.reporter.behind(ctx, nil))
	}
	return false, err
}

func (f *follower) tryStep(ctx context.Context) (more bool, err error) {
	if err := f.reporter.begin(ctx); err != nil {
		return false, err
	}
	if err := f.compare(ctx); err != nil {
		return false, err
	}
	if err := f.loadBatches(ctx); err != nil {
		return false, err
	}
	r, err := f.makeBatch(ctx)
	if err == nil && r.isFull() { // or its first batches would release jobs that need the later ones
		err = f.reporter.behind(ctx, r.troubles)
	}
	if err == nil && len(r.copies) > 0 {
		err = f.loadBatches(ctx)
	}
	if err != nil || r.isFull() {
		return err == nil, err
	}
	return false, f.reporter.caughtUp(ctx, r)
}

func (f *follower) warnOnce(text string) {
	if !f.warned[text] {
		f.warned[text] = true
		f.Warn(text)
	}
}
