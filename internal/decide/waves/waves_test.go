package waves

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
)

const hour = 3600

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Unix()

// A world has one table at three sites, and one series whose slices are made at once.
type world struct {
	History
	units  []Unit
	slices []Slice
	now    time.Time
	// volume is the bytes of each load, and begun has the hour of the day of each wave.
	volume int64
	begun  []int
	// A slice sends recurrence times its input.
	recurrence int64
	fastLinks  bool
}

func newWorld() *world { return &world{volume: 1 << 20, now: time.Unix(epoch, 0)} }

func hours(from, to int) Span { return Span{epoch + int64(from)*hour, epoch + int64(to)*hour} }

func (w *world) load(site piece.Site, span Span) {
	n := int64(len(w.units) + 1)
	w.units = append(w.units, Unit{Unit: piece.Unit{Load: piece.Owner(fmt.Sprint(n))}, Span: span, Site: site, Bytes: w.volume, Since: n, Arrived: w.now})
}

func (w *world) tend(after time.Duration) {
	w.now = w.now.Add(after)
	d := w.Plan(w.units, w.slices, w.now)
	w.History = w.Resting(d.Rest)
	for _, i := range slices.Backward(slices.Sorted(slices.Values(d.Drop))) {
		w.slices = slices.Delete(w.slices, i, i+1)
	}
	for _, wave := range d.Begin {
		w.slices, w.begun = append(w.slices, Slice{Units: wave.Units, Sent: w.recurrence * w.volume * int64(len(wave.Units))}), append(w.begun, w.now.UTC().Hour())
	}
}

// play loads a day in steps of so many hours. The sites come a minute apart.
func (w *world) play(date, step int, span func(from, to int) Span) {
	w.begun = nil
	for from := 24 * date; from < 24*date+24; from += step {
		w.now = time.Unix(hours(0, from+step).To, 0)
		for _, site := range []piece.Site{"a", "b", "c"} {
			w.load(site, span(from, from+step))
			w.tend(time.Minute)
		}
		w.tend(10 * time.Minute)
	}
}

// run plays a job that sends only what is in no slice. It returns how many units that is, and how many slices it read.
func (w *world) run(name string, window Span) (uncovered, read int) {
	r := w.runOf(name, window)
	for _, s := range w.slices {
		if !slices.ContainsFunc(s.Units, func(u piece.Unit) bool {
			return !slices.ContainsFunc(r.Read, func(r Unit) bool { return r.Unit == u })
		}) {
			read, r.Ready = read+1, r.Ready+w.volume*int64(len(s.Units))
		}
	}
	r.Sent -= r.Ready
	w.History = w.With(r)
	return int(r.Sent / w.volume), read
}

func (w *world) runOf(name string, window Span) Run {
	read := slices.DeleteFunc(slices.Clone(w.units), func(u Unit) bool { return !window.contains(u.Span) })
	return Run{Job: fmt.Sprint(name, w.now), Name: name, Unbound: w.fastLinks, Submitted: w.now, Ended: w.now, Read: read, Version: int64(len(w.units)), Sent: w.volume * int64(len(read))}
}

func days(first, last int) Span { return hours(24*first, 24*last+24) }

func TestWavesHalveAndLeaveOnlyTheLastLoad(t *testing.T) {
	for name, span := range map[string]func(from, to int) Span{"by hour": hours, "by day": func(from, _ int) Span { return days(from/24, from/24) }} {
		for step, want := range map[int][]int{1: {12, 18, 21, 23}, 6: {12, 18}, 24: nil} {
			w := newWorld()
			for date := range 4 {
				w.play(date, step, span)
				uncovered, _ := w.run("rollup", days(date, date))
				if date < 2 && len(w.begun) > 0 || date >= 2 && (!slices.Equal(w.begun, want) || uncovered != 3) {
					t.Errorf("%s, every %d hours, day %d: waves at %v left %d loads", name, step, date, w.begun, uncovered)
				}
			}
		}
	}
}

func TestASmallerDayStillGetsItsLateWaves(t *testing.T) {
	w := newWorld()
	for date := range 2 {
		w.play(date, 1, hours)
		w.run("rollup", days(date, date))
	}
	w.volume /= 3
	if w.play(2, 1, hours); len(w.begun) > 5 || slices.Max(w.begun) < 21 {
		t.Errorf("waves began at %v", w.begun)
	}
}

func TestADayOfMoreLoadsThanTheLastGetsItsWaves(t *testing.T) {
	for name, span := range map[string]func(from, to int) Span{"by hour": hours, "by day": func(from, _ int) Span { return days(from/24, from/24) }} {
		for _, step := range []int{6, 24} {
			w := newWorld()
			w.volume *= int64(step)
			for date := range 2 {
				w.play(date, step, span)
				w.run("rollup", days(date, date))
			}
			w.volume /= int64(step)
			w.play(2, 1, span)
			if uncovered, _ := w.run("rollup", days(2, 2)); uncovered > 3 || len(w.begun) > 7 {
				t.Errorf("%s, after loads of %d hours: waves at %v left %d loads", name, step, w.begun, uncovered)
			}
		}
	}
}

func TestJobsThatShareASeriesEachFindTheirSlices(t *testing.T) {
	w := newWorld()
	for date := range 19 {
		w.play(date, 1, hours)
		if date < 7 {
			continue
		}
		week, _ := w.run(fmt.Sprint("week_", date), days(date-6, date))
		morning, read := w.run("morning", hours(24*date+3, 24*date+7))
		if date >= 9 && (week != 3 || morning != 0 || read != 1 || len(w.slices) > 8*7) {
			t.Fatalf("day %d: the week lacks %d loads, and the morning %d with %d slices; there are %d", date, week, morning, read, len(w.slices))
		}
	}
}

func TestAWindowThatOnlyGrowsHasFewSlices(t *testing.T) {
	for name, span := range map[string]func(from, to int) Span{"dated": hours, "undated": func(int, int) Span { return Span{} }} {
		w := newWorld()
		for date := range 60 {
			w.play(date, 6, span)
			if uncovered, read := w.run("all", span(0, 24*date+24)); date >= 2 && (uncovered != 3 || read > mostInCell+3) {
				t.Fatalf("%s, day %d: %d slices leave %d loads", name, date, read, uncovered)
			}
		}
	}
}

func TestARerunAndABackfillChangeNoExpectation(t *testing.T) {
	w := newWorld()
	for date := range 3 {
		w.play(date, 1, hours)
		w.run("rollup", days(date, date))
	}
	w.load("a", hours(50, 51))
	w.tend(time.Minute)
	if uncovered, _ := w.run("rollup", days(2, 2)); uncovered != 4 {
		t.Errorf("the rerun lacks %d loads", uncovered)
	}
	w.tend(time.Minute)
	w.run("rollup", days(0, 0))
	w.play(3, 1, hours)
	if uncovered, _ := w.run("rollup", days(3, 3)); uncovered != 3 {
		t.Errorf("the next night lacks %d loads, after waves at %v", uncovered, w.begun)
	}
}

func TestAJobThatIsGivenUpLosesItsSlices(t *testing.T) {
	w := newWorld()
	for date := range 8 {
		if w.play(date, 6, hours); date < 3 {
			w.run("rollup", days(date, date))
		}
		if over := w.IsOver(w.now); over != (date == 7) || over && len(w.slices) > 0 {
			t.Errorf("day %d: over is %v, with %d slices", date, over, len(w.slices))
		}
	}
}

func TestSlicesThatSaveNothingStopAndAreTriedAgain(t *testing.T) {
	w := newWorld()
	var tried []int
	for date := range 40 {
		w.play(date, 6, hours)
		r := w.runOf("gateways", days(date, date))
		if len(w.begun) > 0 {
			r.Ready, tried = r.Sent*3/4, append(tried, date)
		}
		w.History = w.With(r)
	}
	if !slices.Equal(tried, []int{2, 3, 34, 35}) || w.WhyNone(w.now) == "" {
		t.Errorf("slices were made on days %v", tried)
	}
}

func TestAJobThatWaitsGetsSlicesOnItsFirstDay(t *testing.T) {
	for date, most := range map[int]int{2: 3, 0: 15} {
		w := newWorld()
		for before := range date {
			w.play(before, 1, hours)
		}
		w.play(date, 1, func(from, to int) Span {
			if from%24 == 1 {
				w.History = w.Expecting("early", w.runOf("", days(date, date)).Read, w.units, 1)
			}
			return hours(from, to)
		})
		if uncovered, read := w.run("early", days(date, date)); uncovered > most || read > 16 {
			t.Errorf("after %d days of loads, %d slices leave %d loads", date, read, uncovered)
		}
	}
}

func TestLittleTrafficGetsNoSlice(t *testing.T) {
	w := newWorld()
	w.volume = 1000
	for date := range 4 {
		w.play(date, 1, hours)
		if w.run("rollup", days(date, date)); len(w.begun) > 0 {
			t.Fatalf("waves began at %v", w.begun)
		}
	}
}

func TestEachEarlierDateOfAWindowIsSlicedOnce(t *testing.T) {
	for _, recurrence := range []int64{1, 5} {
		w := newWorld()
		w.recurrence = recurrence
		for date := range 45 {
			if w.play(date, 24, hours); date < 19 {
				continue
			}
			uncovered, read := w.run("window", days(date-19, date))
			if date >= 21 && (uncovered != 3 || read != 19) {
				t.Errorf("keys in %d loads, day %d: %d slices leave %d loads", recurrence, date, read, uncovered)
			}
			for range 5 {
				w.tend(time.Minute)
			}
		}
	}
}

func TestNoSliceIsMadeWhileLinksDoNotBind(t *testing.T) {
	w := newWorld()
	var sliced []int
	for date := range 12 {
		if w.play(date, 6, hours); len(w.begun) > 0 {
			sliced = append(sliced, date)
		}
		w.fastLinks = date < 3 || date == 5 || date >= 8
		w.run("rollup", days(date, date))
	}
	if !slices.Equal(sliced, []int{4, 5, 6, 7, 8, 9}) || !strings.Contains(w.WhyNone(w.now), "links") {
		t.Errorf("slices were made on days %v, and are not made now since %s", sliced, w.WhyNone(w.now))
	}
}

func TestAnEditedJobGetsSlicesAfterOneRun(t *testing.T) {
	w := newWorld()
	for date := range 3 {
		w.play(date, 1, hours)
		if before, known := w.Named("rollup"); date == 2 && known {
			w.History, w.slices = History{}.Inheriting(before), nil
		}
		w.run("rollup", days(date, date))
	}
	w.play(3, 1, hours)
	if uncovered, _ := w.run("rollup", days(3, 3)); uncovered != 3 {
		t.Errorf("the night after the edit lacks %d loads, after waves at %v", uncovered, w.begun)
	}
}

func TestADaysWavesStopOnceTheyHaveCostTooMuch(t *testing.T) {
	w := newWorld()
	w.recurrence = 4
	for date := range 3 {
		w.play(date, 1, hours)
		w.run("gateways", days(date, date))
	}
	if !slices.Equal(w.begun, []int{12, 18}) {
		t.Errorf("waves began at %v", w.begun)
	}
}

func TestAJobIsNotLeftWithHalfItsRowsInAFarCostlierPlan(t *testing.T) {
	w := newWorld()
	w.recurrence = 7
	for date := range 3 {
		w.play(date, 1, hours)
		if _, read := w.run("chilled", days(date, date)); read > 0 {
			t.Errorf("on day %d it read %d slices, after waves at %v", date, read, w.begun)
		}
	}
	if !slices.Equal(w.begun, []int{12}) || w.WhyNone(w.now) == "" {
		t.Errorf("waves began at %v", w.begun)
	}
}

func TestSmallDatesShareASlice(t *testing.T) {
	w := newWorld()
	w.recurrence, w.volume = 1, LeastBytes/8 // so three dates are enough
	for date := range 50 {
		if w.play(date, 24, hours); date < 29 {
			continue
		}
		// Tonight's date is in no slice, nor are up to two at each end of the others.
		if uncovered, read := w.run("window", days(date-29, date)); date >= 31 && (uncovered > 3*5 || read > 10) {
			t.Errorf("day %d: %d slices leave %d loads", date, read, uncovered)
		}
		for range 5 {
			w.tend(time.Minute)
		}
	}
}

func TestAJobThatBeginsEndsOnlyTheWavesThatWereForItAlone(t *testing.T) {
	for _, c := range []struct {
		windows     map[string]int
		loads, want int
	}{{map[string]int{"job": 1}, 72, 1}, {map[string]int{"job": 1}, 69, 0}, {map[string]int{"job": 2}, 72, 0}, {map[string]int{"job": 1, "later": 1}, 72, 0}} {
		w := newWorld()
		for date := range 4 {
			w.play(date, 1, hours)
			for name, length := range c.windows {
				if date == 1 || date == 2 {
					w.run(name, days(date+1-length, date))
				}
			}
		}
		w.slices[len(w.slices)-1].Running = true
		if late := w.TooLate("job", w.units[:3*72+c.loads], w.slices, w.now); len(late) != c.want {
			t.Errorf("%+v: of %d slices, %v are too late", c, len(w.slices), late)
		}
	}
}
