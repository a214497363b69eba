package waves

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
)

// A copyWorld has one table, and one copy whose slices take a minute each.
type copyWorld struct {
	Copying
	now, busySince time.Time
	loads          int
	// made counts the slices that were begun, and sent their bytes.
	made int
	sent int64
}

var copySites = []piece.Site{"a", "b", "c"}

func newCopyWorld() *copyWorld {
	w := &copyWorld{now: time.Unix(epoch, 0)}
	w.Began, w.BusySince = w.now, func() time.Time { return w.busySince }
	return w
}

func (w *copyWorld) load(site piece.Site, span Span, bytes int64) {
	w.loads++
	unit := piece.Unit{Load: piece.Owner(fmt.Sprint(w.loads)), Partition: fmt.Sprint(span.From)}
	w.Units = append(w.Units, Unit{Unit: unit, Span: span, Site: site, Bytes: bytes, Since: int64(w.loads), Arrived: w.now})
}

func (w *copyWorld) pass(length time.Duration) {
	for end := w.now.Add(length); w.now.Before(end); {
		w.now = w.now.Add(time.Minute)
		for i := range w.Have {
			w.Have[i].Running = false
		}
		plan := w.Plan(w.now)
		for _, i := range slices.Backward(slices.Sorted(slices.Values(plan.Drop))) {
			w.Have = slices.Delete(w.Have, i, i+1)
		}
		for _, wave := range plan.Begin {
			w.Have, w.made, w.sent = append(w.Have, Slice{Units: wave.Units, Running: true}), w.made+1, w.sent+wave.Bytes
		}
	}
}

// loadHours has the sites load a minute apart.
func (w *copyWorld) loadHours(from, to int) {
	for h := from; h < to; h++ {
		for _, site := range copySites {
			w.load(site, hours(h, h+1), 1<<20)
			w.pass(time.Minute)
		}
		w.pass(57 * time.Minute)
	}
}

// held gives the bytes in slices, and fails if a unit is in two.
func (w *copyWorld) held(t *testing.T) (bytes int64) {
	count := map[piece.Unit]int64{}
	for _, s := range w.Have {
		for _, u := range s.Units {
			if count[u]++; count[u] > 1 {
				t.Fatalf("%v is in two slices", u)
			}
		}
	}
	for _, u := range w.Units {
		bytes += count[u.Unit] * u.Bytes
	}
	return bytes
}

func TestACopyKeepsUpWithAnyRhythmOfLoads(t *testing.T) {
	for _, c := range []struct {
		name       string
		every      time.Duration
		dated      bool
		mostSlices int // of the second day
	}{
		{"hourly", time.Hour, true, 24}, {"every six minutes", 6 * time.Minute, true, 70}, {"once a day", 24 * time.Hour, true, 4},
		{"hourly, without partitions", time.Hour, false, 24}, {"every six minutes, without partitions", 6 * time.Minute, false, 70},
	} {
		w, chance, loaded := newCopyWorld(), rand.New(rand.NewPCG(1, 2)), int64(0)
		for elapsed := time.Duration(0); elapsed < 48*time.Hour; elapsed += c.every {
			if elapsed == 24*time.Hour {
				w.made = 0
			}
			for _, site := range copySites {
				var span Span
				if from := int(elapsed.Hours()); c.dated {
					span = hours(from, from+max(1, int(c.every.Hours())))
				}
				bytes := int64(c.every.Seconds()) * (1<<20 + chance.Int64N(1<<20))
				w.load(site, span, bytes)
				loaded += bytes
			}
			w.pass(c.every)
			if left := loaded - w.held(t); elapsed >= 24*time.Hour && left > loaded/dueShare {
				t.Fatalf("%s: after %v, the next load finds %d of %d bytes uncopied", c.name, elapsed, left, loaded)
			}
		}
		if w.pass(2 * time.Hour); w.made > c.mostSlices || w.sent != w.held(t) || loaded-w.sent >= LeastBytes {
			t.Errorf("%s: a day takes %d slices; of %d bytes it sent %d and holds %d", c.name, w.made, loaded, w.sent, w.held(t))
		}
	}
}

func TestAReplacedHourCostsAnHour(t *testing.T) {
	w := newCopyWorld()
	w.loadHours(0, 20)
	w.Units, w.sent = slices.Delete(w.Units, 15, 16), 0
	w.load("a", hours(5, 6), 1<<20)
	if w.pass(10 * time.Minute); w.sent != 3<<20 || w.held(t) != 60<<20 {
		t.Errorf("it sent %d bytes, and holds %d", w.sent, w.held(t))
	}
}

func TestACopyYieldsToTheNightButNotToAClusterThatIsAlwaysBusy(t *testing.T) {
	w := newCopyWorld()
	w.loadHours(0, 23)
	for _, site := range copySites {
		w.load(site, hours(23, 24), 1<<20)
	}
	w.busySince, w.made = w.now, 0
	if w.pass(50 * time.Minute); w.made > 0 {
		t.Fatal("a slice began beside the night")
	}
	if w.loadHours(24, 25); w.held(t) != 75<<20 {
		t.Errorf("while jobs went on, it copied only %d bytes", w.held(t))
	}
}

func TestTheLoadThatEndsADateIsLeftToTheNightForAWhile(t *testing.T) {
	for name, last := range map[string]Unit{"by its hour": {Span: hours(23, 24)}, "by a seal": {Span: hours(22, 23), Sealed: true}} {
		w := newCopyWorld()
		w.Days = 1
		w.loadHours(0, 22)
		for _, site := range copySites {
			w.load(site, last.Span, 1<<20)
			w.Units[len(w.Units)-1].Sealed = last.Sealed
		}
		if w.pass(20 * time.Minute); w.held(t) != 66<<20 {
			t.Errorf("%s: a slice began just before the night", name)
		}
		if w.pass(20 * time.Minute); w.held(t) != 69<<20 {
			t.Errorf("%s: with no night to come, it copied only %d bytes", name, w.held(t))
		}
	}
}

func TestTheNightsOwnListingsAndLullsDoNotEndItsSpell(t *testing.T) {
	w := newCopyWorld()
	w.loadHours(0, 23)
	var spell Spell
	for turn, isBusy := range []bool{true, false, false, true, false, true} {
		if spell = spell.After(isBusy, w.now.Add(time.Duration(turn)*time.Second)); !spell.Since.Equal(w.now) {
			t.Fatalf("after %d s, the spell is %+v", turn, spell)
		}
	}
	w.now = w.now.Add(40 * time.Minute)
	for _, site := range copySites {
		w.load(site, hours(23, 24), 1<<20)
	}
	if !Yields(w.Units, spell.Since, w.now) {
		t.Error("one load at each site ended the wait")
	}
	if w.load("a", hours(24, 25), 1<<20); Yields(w.Units, spell.Since, w.now) {
		t.Error("a site's second load did not end the wait")
	}
	if spell = spell.After(false, w.now).After(false, w.now.Add(lull)); !spell.Since.IsZero() {
		t.Errorf("with no jobs, the spell is %+v", spell)
	}
}

func TestRowsAreNotCopiedOnceTheLastJobToReadThemHasRun(t *testing.T) {
	for _, next := range []struct {
		hour int
		want int64
	}{{48, 3 << 20}, {47, 6 << 20}} { // after the night, and after a query that came before the day's last load
		w := newCopyWorld()
		w.Days = 1
		w.loadHours(0, next.hour-1)
		for _, site := range copySites {
			w.load(site, hours(next.hour-1, next.hour), 1<<20)
		}
		w.Pinned, w.sent = int64(w.loads), 0
		w.pass(time.Hour)
		if w.loadHours(next.hour, next.hour+1); w.sent != next.want {
			t.Errorf("with the load of hour %d, it sent %d bytes", next.hour, w.sent)
		}
	}
}

func TestATablesFirstDayIsNotCopiedAfterItsNight(t *testing.T) {
	w := newCopyWorld()
	for h := range 24 {
		for _, site := range copySites {
			w.load(site, hours(h, h+1), 1<<20)
			w.Units[len(w.Units)-1].Sealed = true
		}
		w.now = w.now.Add(time.Hour)
	}
	w.Days, w.Pinned, w.Began = 1, int64(w.loads), w.now
	w.pass(30 * time.Minute)
	if w.loadHours(24, 25); w.sent != 3<<20 {
		t.Errorf("with the second day's first hour, it has sent %d bytes", w.sent)
	}
}

func TestACopyHoldsWhatJobsRead(t *testing.T) {
	const daily = 72 << 20
	w := newCopyWorld()
	for h := range 10 * 24 {
		for _, site := range copySites {
			w.load(site, hours(h-10*24, h-10*24+1), 1<<20)
		}
	}
	w.now = w.now.Add(time.Hour)
	w.Began = w.now
	for _, step := range []struct {
		days       int
		room, want int64
	}{{0, 0, daily}, {7, 0, 7 * daily}, {2, 0, 3 * daily}, {2, daily, daily}, {2, 0, 2 * daily}} {
		w.Days, w.Room = step.days, step.room
		if w.pass(time.Hour); w.held(t) != step.want {
			t.Errorf("for %d days and room for %d, it holds %d bytes", step.days, step.room, w.held(t))
		}
	}
	w.load("a", hours(99*24, 99*24+1), 1)
	if w.loadHours(0, 5*24); w.held(t) != 3*daily+1 {
		t.Errorf("five days after a load from the future, it holds %d bytes", w.held(t))
	}
}

func TestSlicesThatAreAstrayAreMadeAgainOneAtATime(t *testing.T) {
	w := newCopyWorld()
	w.loadHours(0, 6)
	for i := range w.Have {
		w.Have[i].Astray = true
	}
	w.Dark = copySites[:1]
	if w.loadHours(6, 7); w.held(t) != 20<<20 {
		t.Fatalf("while a site with rows is dark, it holds %d bytes", w.held(t))
	}
	w.Dark = nil
	for range 30 {
		if w.pass(time.Minute); w.held(t) < 18<<20 {
			t.Fatalf("it holds only %d bytes", w.held(t))
		}
	}
	if w.held(t) != 21<<20 || slices.ContainsFunc(w.Have, func(s Slice) bool { return s.Astray }) {
		t.Errorf("it holds %d bytes in %v", w.held(t), w.Have)
	}
}

func TestOnlyALostSliceIsMadeAgainBesideUsersJobs(t *testing.T) {
	w := newCopyWorld()
	w.loadHours(0, 6)
	w.Lost = map[piece.Unit]bool{}
	var lostBytes int64
	for i := range w.Have[:3] {
		w.Have[i].Astray = true
	}
	for _, u := range slices.Concat(w.Have[0].Units, w.Have[1].Units) {
		w.Lost[u], lostBytes = true, lostBytes+1<<20
	}
	w.load(copySites[0], hours(6, 7), 1<<20)
	w.busySince, w.sent = w.now, 0
	w.pass(10 * time.Minute)
	astray := slices.DeleteFunc(slices.Clone(w.Have), func(s Slice) bool { return !s.Astray })
	if w.sent != lostBytes || w.held(t) != 18<<20 || len(astray) != 1 {
		t.Errorf("it sent %d bytes for %d that were lost, and holds %d in %v", w.sent, lostBytes, w.held(t), w.Have)
	}
}
