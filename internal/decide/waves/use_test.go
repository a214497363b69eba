package waves

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// A useWorld has a table that gets a gigabyte each day.
type useWorld struct {
	Use
	units  []Unit
	copied []string
	now    time.Time
}

// night has jobs shuffle by some columns, each for a share of the day's bytes.
func (w *useWorld) night(named bool, shares map[string]float32) {
	n := len(w.units)
	w.now = time.Unix(epoch+int64(n+1)*day, 0)
	w.units = append(w.units, Unit{Span: hours(24*n, 24*n+24), Bytes: 1 << 30, Since: int64(n + 1), Arrived: w.now})
	w.Use = w.At(w.now)
	for columns, share := range shares {
		w.Use = w.Plus(Use{Shuffles: []Shuffle{{Columns: strings.Fields(columns), Days: 1, Bytes: share * (1 << 30), Runs: 1, Named: named}}})
		w.Use = w.Through(int64(n+1), w.units, w.now)
	}
	chosen := w.Choose(w.units, w.copied, func(column string) int64 { return cmp.Or(map[string]int64{"region": 20, "depot": 300}[column], 1e6) })
	w.copied = nil
	for _, c := range chosen {
		w.copied = append(w.copied, c.Column)
	}
}

func TestKeysAreChosenByWhatTheySpare(t *testing.T) {
	for want, shares := range map[string]map[string]float32{
		"[]":            {"gateway": 0.1, "region": 2},
		"[sensor]":      {"sensor": 0.2, "depot sensor": 0.3, "depot": 0.1},
		"[sku]":         {"depot sku": 0.5, "depot": 0.02},
		"[card]":        {"card region": 0.5},
		"[order buyer]": {"order": 1, "buyer": 0.5, "part": 0.4},
	} {
		var w useWorld
		if w.night(true, shares); fmt.Sprint(w.copied) != want {
			t.Errorf("for %v it chose %v", shares, w.copied)
		}
	}
}

func TestAKeyIsChosenForAHabitAndIsGivenUpAfterIt(t *testing.T) {
	var w useWorld
	if w.night(false, map[string]float32{"k": 1}); w.copied != nil {
		t.Fatal("one query without a name had the table copied")
	}
	if w.night(false, map[string]float32{"k": 1}); w.copied == nil {
		t.Fatal("its second run did not")
	}
	for range 30 {
		w.night(false, map[string]float32{"k": 0.15, "other": 0.2})
	}
	if !slices.Equal(w.copied, []string{"k"}) {
		t.Fatalf("after the jobs had shrunk, the keys are %v", w.copied)
	}
	for nights := 1; w.copied != nil; nights++ {
		if w.night(false, nil); nights > 10 {
			t.Fatal("the copy outlives its jobs")
		}
	}
	if left := w.At(w.now.Add(30 * day * time.Second)).Shuffles; len(left) > 0 {
		t.Errorf("a month later the record has %v", left)
	}
}

func TestABusyDayDoesNotEndACopyBeforeItsNight(t *testing.T) {
	var w useWorld
	w.night(true, map[string]float32{"k": 0.3})
	w.now = w.now.Add(20 * time.Hour)
	w.units = append(w.units, Unit{Span: hours(24, 44), Bytes: 20 << 30, Since: 2, Arrived: w.now})
	isKept := func(u Use, now time.Time) bool {
		return len(u.At(now).Choose(w.units, w.copied, func(string) int64 { return 1e6 })) == 1
	}
	if !isKept(w.Use, w.now) {
		t.Error("the day's loads ended the copy")
	}
	if !isKept(w.At(w.now).Through(2, w.units, w.now), w.now) {
		t.Error("a midday query ended the copy")
	}
	if isKept(w.Use, w.now.Add(25*time.Hour)) {
		t.Error("the copy outlived a night in which no job read those loads")
	}
}

func TestOneLongQueryDoesNotHaveAYearCopied(t *testing.T) {
	var use Use
	for _, step := range []struct{ days, want int }{{365, 0}, {1, 1}, {7, 7}, {365, 365}} {
		if use = use.Plus(Use{Shuffles: []Shuffle{{Columns: []string{"k"}, Days: step.days, Runs: 1}}}); use.Days("k") != step.want {
			t.Errorf("after a query of %d days, it copies %d", step.days, use.Days("k"))
		}
	}
}

func TestAWindowIsCountedInDates(t *testing.T) {
	var table []Unit
	for h := range 3 * 24 {
		table = append(table, Unit{Span: hours(h, h+1)})
	}
	for from, want := range map[int]int{71: 1, 48: 1, 47: 2, 24: 2, 0: 4} {
		if got := DaysRead(table[from:], table, time.Unix(epoch+3*day, 0)); got != want {
			t.Errorf("the hours from %d on count as %d days", from, got)
		}
	}
}

func TestKeysAreRelatedByJoinsAndByNames(t *testing.T) {
	uses := []Use{
		{Table: "lines", Joins: []Join{{Column: "l_order", With: Key{"orders", "id"}}, {Column: "l_part", With: Key{"parts", "id"}}}},
		{Table: "stock", Joins: []Join{{Column: "sku", With: Key{"parts", "id"}}}},
	}
	keys := []Key{{"orders", "id"}, {"users", "id"}, {"lines", "l_order"}, {"lines", "l_part"}, {"stock", "sku"}, {"sales", "sku"}}
	const want = "[[{lines l_order} {orders id}] [{lines l_part} {sales sku} {stock sku}] [{users id}]]"
	if got := fmt.Sprint(Relatives(keys, uses)); got != want {
		t.Errorf("got %s", got)
	}
}
