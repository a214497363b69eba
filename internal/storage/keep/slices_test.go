package keep

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

// A sliceRig plays the slices' duty at site a, whose disks have 1,000 bytes.
type sliceRig struct {
	*rig
	slices    ledger.Slices
	keeper    *sliceKeeper
	room      int64
	shortages map[piece.Owner]order.ShortageState
	holds     bool
	loads     int
}

func newSliceRig(t *testing.T) *sliceRig {
	t.Parallel()
	r := &sliceRig{rig: newRig(t), room: 800}
	r.slices, r.keeper = ledger.SlicesOf(r.book), &sliceKeeper{Keeper: r.terms["a"].Keeper}
	r.keeper.SetHoldsSlices = func(holds bool) { r.holds = holds }
	r.keeper.Space = func() (lead.Space, map[piece.Owner]order.ShortageState) {
		return lead.Space{Size: 1000, Room: r.room}, r.shortages
	}
	return r
}

// begin loads a unit, and begins a slice of it. A series that is named later has been read later.
func (r *sliceRig) begin(series string) ledger.Slice {
	ctx, name := r.t.Context(), fmt.Sprint(r.loads)
	r.loads++
	_, err := r.slices.Register(ctx, ledger.Series{Recipe: piece.Name(series), Table: "t", Plan: []byte{1}, Names: []string{series}, LastRead: time.Now().Add(time.Duration(r.loads) * time.Second)})
	r.must(err)
	begun, err := ledgertest.Loader{Ledger: r.book}.BeginLoad(ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name(name)}}})
	r.must(err)
	split := piece.Split{File: piece.File{Hash: sha256.Sum256([]byte(name)), Size: 1}, Rows: 1}
	load, err := ledgertest.Loader{Ledger: r.book}.CommitLoad(ctx, begun, []piece.Column{{Name: "n", Type: "INTEGER"}}, []piece.Split{split})
	r.must(err)
	slice, err := r.slices.Begin(ctx, piece.Name(series), []piece.Unit{ledger.UnitOf(load, "")}, "a")
	r.must(err)
	return slice
}

func (r *sliceRig) add(series string, bytes int64) ledger.Slice {
	slice := r.begin(series)
	part := piece.Part{File: piece.File{Hash: partOf(slice.Job, 0), Size: bytes}, Cover: piece.Whole(1), Rows: 1, Sites: sitesOf("ab")}
	_, err := r.book.Publish(r.t.Context(), slice.Attempt, 1, piece.Manifest{Shares: 1, Parts: []piece.Part{part}}, nil)
	r.must(err)
	r.stock[slice.Attempt] = 1
	return slice
}

// after plays a round some time later. It wants the number of slices of each series, or -1 for one that has been evicted.
func (r *sliceRig) after(wait time.Duration, want map[string]int) {
	r.t.Helper()
	r.ahead["a"].Add(int64(wait))
	r.must(r.keeper.round(r.t.Context(), r.policy))
	all, err := r.slices.AllSeries(r.t.Context())
	r.must(err)
	got := map[string]int{}
	for _, series := range all {
		of, err := r.slices.Of(r.t.Context(), series.Recipe)
		r.must(err)
		if got[series.Names[0]] = len(of); len(of) == 0 && series.Stopped == StoppedForSpace {
			got[series.Names[0]] = -1
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		r.t.Fatalf("the series have %v, want %v", got, want)
	}
}

func TestTheSeriesReadLongestAgoIsEvictedAndComesBackWhenItFits(t *testing.T) {
	r := newSliceRig(t)
	r.add("old", 100)
	r.add("new", 100)
	r.after(0, map[string]int{"old": 1, "new": 1})
	r.add("new", 50)
	r.after(0, map[string]int{"old": -1, "new": 2})
	r.after(day, map[string]int{"old": -1, "new": 2})
	r.policy.SliceDisk = 250
	r.after(0, map[string]int{"old": 0, "new": 2})
	r.room = 240 // loads have taken the rest
	r.after(0, map[string]int{"old": 0, "new": -1})
}

func TestAllSlicesGoWhenAUsersJobLacksSpace(t *testing.T) {
	r := newSliceRig(t)
	r.add("kept", 1)
	r.begin("running")
	r.shortages = map[piece.Owner]order.ShortageState{r.begin("huge").Attempt: order.Blocked, "job-00-1-x": order.HeldBack}
	r.after(0, map[string]int{"kept": 1, "running": 1, "huge": -1})
	r.shortages["job-00-1-x"] = order.Blocked
	none := map[string]int{"kept": -1, "running": -1, "huge": -1}
	if r.after(0, none); !r.holds {
		t.Error("the job could be failed before the slices' files have gone")
	}
	r.shortages = nil
	if r.after(deletedWithin, none); r.holds {
		t.Error("a job that does not fit would wait for slices that are gone")
	}
	r.after(calmFor, map[string]int{"kept": 0, "running": 0, "huge": 0})
}

func TestSlicesGoBeforeTheLedgerIsFull(t *testing.T) {
	r := newSliceRig(t)
	r.add("s", 1)
	space, err := r.book.Space(t.Context())
	r.must(err)
	r.policy.LedgerQuota = space.InUse
	r.after(0, map[string]int{"s": -1})
}

func TestFailedAndDamagedSlicesGo(t *testing.T) {
	r := newSliceRig(t)
	damaged, uncounted := r.add("damaged", 1), r.add("uncounted", 1)
	r.stock[damaged.Attempt], r.stock[uncounted.Attempt], r.lost[partOf(damaged.Job, 0)] = 0, 0, true
	_, err := r.book.Fail(t.Context(), r.begin("failed").Attempt, 1, "a bad row")
	r.must(err)
	r.after(0, map[string]int{"damaged": 1, "uncounted": 1, "failed": 1})
	r.after(failedFor, map[string]int{"damaged": 0, "uncounted": 1, "failed": 0})
}

func TestSeriesGoWhenUnreadOrTurnedOff(t *testing.T) {
	r := newSliceRig(t)
	for name, unread := range map[string]time.Duration{"weekdays": 3 * day, "forsaken": 4 * day} {
		series := ledger.Series{Recipe: piece.Name(name), Table: "t", Plan: []byte{1}, Names: []string{name}}
		series.Registered, series.LastRead = time.Now().Add(-30*day), time.Now().Add(-unread)
		_, err := r.slices.Register(t.Context(), series)
		r.must(err)
		r.add(name, 1)
	}
	r.after(0, map[string]int{"weekdays": 1})
	r.policy.Slices = "off"
	r.after(0, nil)
	if left, err := r.slices.All(t.Context()); err != nil || len(left) > 0 {
		t.Errorf("%d slices are left (%v)", len(left), err)
	}
}

func TestACopyGivesUpItsOldestRowsBeforeItIsEvicted(t *testing.T) {
	r := newSliceRig(t)
	_, err := r.slices.Register(r.t.Context(), ledger.Series{Recipe: piece.Name("copy"), Table: "t", Plan: []byte{1}, Names: []string{"copy"}, Copy: &piece.Copy{}})
	r.must(err)
	room := func() int64 {
		series, err := r.slices.Series(r.t.Context(), piece.Name("copy"))
		r.must(err)
		return series.Room.Bytes
	}
	oldest := r.add("copy", 100)
	r.add("copy", 100)
	r.add("copy", 50)
	if r.after(0, map[string]int{"copy": 3}); room() != 180 {
		t.Fatalf("where 200 bytes fit, it has room for %d", room())
	}
	r.must(r.slices.Drop(r.t.Context(), oldest.Attempt)) // as the slicer would
	if r.after(30*day, map[string]int{"copy": 2}); room() != 180 {
		t.Fatalf("once it fits, it has room for %d", room())
	}
	r.policy.SliceDisk = 400
	if r.after(day, map[string]int{"copy": 2}); room() != 0 {
		t.Fatalf("under a higher cap, it has room for %d", room())
	}
	r.policy.SliceDisk = 10
	r.after(day, map[string]int{"copy": -1})
}
