package voter

// This file counts the day after a restore, during which no stored file is deleted (ledger.FateOfStock).
//
// No wall clock has a part in it: a machine that is rebuilt after a disaster is just the one whose clock gets corrected.
// Each node adds up the time for which it has run since it learned of the restore, by the monotonic clock.
// Whatever it forgets of that sum only makes the day longer.

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"braid/internal/base/ctxtime"
)

const (
	// restoreGrace is how long an operator has to notice that a restore was from too old a copy.
	restoreGrace = 24 * time.Hour
	// graceFile lies beside eraFile.
	graceFile    = "ledger-grace"
	graceVersion = 1
	// saveGraceEvery bounds the running time that a restart forgets.
	saveGraceEvery = time.Minute
)

// graceSpent is the content of graceFile.
type graceSpent struct {
	Version int    `json:"version"`
	Era     uint64 `json:"era"`
	// RestoredAt tells apart two restores that have the same era.
	RestoredAt string `json:"restored_at"`
	Seconds    uint32 `json:"seconds"`
}

// A grace is one node's count. It is safe for concurrent use.
type grace struct {
	memoDir string // if it is empty, each start counts from nothing

	mu      sync.Mutex
	origin  Origin        // the restore that is being counted from
	earlier time.Duration // what the node's earlier processes had counted
	began   time.Time
}

// left is zero for a ledger that was never restored.
func (g *grace) left(origin Origin) time.Duration {
	if origin.Era == 0 {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.origin != origin {
		g.origin, g.earlier, g.began = origin, g.read(origin), time.Now()
	}
	return max(0, restoreGrace-g.earlier-time.Since(g.began))
}

// read gives 0 for a file that is absent, damaged, or of another restore.
func (g *grace) read(origin Origin) time.Duration {
	if g.memoDir == "" {
		return 0
	}
	var s graceSpent
	text, _ := os.ReadFile(filepath.Join(g.memoDir, graceFile))
	if json.Unmarshal(text, &s) != nil || s != spentOf(origin, s.Seconds) {
		return 0
	}
	return time.Duration(s.Seconds) * time.Second
}

func spentOf(origin Origin, seconds uint32) graceSpent {
	return graceSpent{graceVersion, origin.Era, string(origin.RestoredAt), seconds}
}

// keep counts, whether or not anyone asks, and saves the sum until the day is over.
func (g *grace) keep(ctx context.Context, latest func() Origin, log *slog.Logger) {
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, saveGraceEvery) {
		origin := latest()
		spent := (restoreGrace - g.left(origin)).Truncate(time.Second)
		if origin.Era == 0 || g.memoDir == "" || spent == g.read(origin) {
			continue
		}
		text, err := json.Marshal(spentOf(origin, uint32(spent/time.Second)))
		if err == nil {
			err = replace(filepath.Join(g.memoDir, graceFile), text)
		}
		if err != nil {
			log.Warn("ledger: cannot save how long this node has run since the restore, so a restart will put off deletions for a day", "err", err)
		}
	}
}
