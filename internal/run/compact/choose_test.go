package compact

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
)

// made is an output of so many files, in which a row is a byte. Each has the same partitions.
func made(commit int64, files, partitions int, bytesEach int64) output {
	o := output{LiveOutput: ledger.LiveOutput{Written: int64(files*partitions) * bytesEach}}
	for part := range files {
		s := ledger.Segment{FileRows: int64(partitions) * bytesEach, File: piece.File{Size: int64(partitions) * bytesEach}}
		for p := range partitions {
			s.Partitions = append(s.Partitions, ledger.PartitionRows{Name: fmt.Sprint(p), Rows: bytesEach})
		}
		o.Segments = append(o.Segments, ledger.LiveSegment{Segment: s, ID: ledger.SegmentID{Commit: commit, Part: part}})
	}
	return o
}

func TestWhichOutputsAreWrittenAgain(t *testing.T) {
	having := func(o output, gone int64, age time.Duration) output {
		o.Written, o.age = o.Written+gone, age
		return o
	}
	for name, c := range map[string]struct {
		output
		segments int
	}{
		"one that is whole":                     {having(made(1, 4, 1, 1<<20), 0, purgedAfter), 0},
		"a day of many has gone":                {having(made(1, 4, 1, 1<<20), 1<<10, time.Hour), 0},
		"the same, a week after it was made":    {having(made(1, 4, 1, 1<<20), 1<<10, purgedAfter), 4},
		"the same of a large one":               {having(made(1, 400, 1, 1<<20), 1<<10, purgedAfter), 0},
		"a third has gone":                      {having(made(1, 4, 1, 1<<20), 2<<20, 0), 4},
		"a third of a vast one, by batches":     {having(made(1, 100, 1, 200<<20), 10_000<<20, 0), 3},
		"every file has every day, all at once": {made(1, 100, 365, 1<<20), 100},
	} {
		if got := len(choose([]output{c.output}, nil).segments); got != c.segments {
			t.Errorf("%s: %d segments are chosen, not %d", name, got, c.segments)
		}
	}
}

func TestAnOutputThatMayLackRowsIsMergedWithNoOther(t *testing.T) {
	var outputs []output
	for commit := range int64(2 * manySmall) {
		outputs = append(outputs, made(commit, 1, 1, 100))
	}
	outputs[5].doubted = true
	if chosen := choose(outputs, nil).segments; len(chosen) != len(outputs)-1 || slices.Contains(chosen, ledger.SegmentID{Commit: 5}) {
		t.Fatal(chosen)
	}
}

func TestThousandsOfUnevenInsertsLeaveFewSmallOutputsAndAreSeldomWrittenAgain(t *testing.T) {
	for _, usual := range []int64{1 << 10, 30 << 10, 1 << 20} {
		dice := rand.New(rand.NewPCG(uint64(usual), 0))
		var outputs []output
		var added, rewritten int64
		for day := range int64(3650) {
			outputs = append(outputs, made(2*day, 1, 1, 1+int64(dice.ExpFloat64()*float64(usual))))
			added += outputs[len(outputs)-1].Written
			chosen, merged := choose(outputs, nil).segments, int64(0)
			outputs = slices.DeleteFunc(outputs, func(o output) bool {
				goes := slices.Contains(chosen, o.Segments[0].ID)
				if goes {
					merged += o.Written
				}
				return goes
			})
			if rewritten += merged; merged > 0 {
				outputs = append(outputs, made(2*day+1, 1, 1, merged))
			}
		}
		t.Logf("inserts of %d bytes: %d outputs, and each row was written again %.2f times", usual, len(outputs), float64(rewritten)/float64(added))
		if int64(len(outputs)) > added/smallBytes+3*manySmall || rewritten > 3*added {
			t.Fail()
		}
	}
}

func TestDaysThatEachHaveOneOutputAreMergedOnlyIfTiny(t *testing.T) {
	for bytes, want := range map[int64]int{tinyBytes - 1: 400, tinyBytes: 0} {
		var outputs []output
		for day := range int64(400) {
			outputs = append(outputs, made(day, 1, 1, bytes))
			outputs[day].Segments[0].Partitions[0].Name = fmt.Sprint(day)
		}
		if got := len(choose(outputs, nil).segments); got != want {
			t.Errorf("%d days of %d bytes are merged", got, bytes)
		}
	}
}

func TestACompactionWaitsForARestAndLongerAfterItHasGivenWay(t *testing.T) {
	var p progress
	began := time.Now()
	got := []time.Duration{p.waited(1, began), p.waited(1, began.Add(time.Minute)), p.waited(2, began.Add(mostWaits*time.Hour))}
	p.failedLoads = 2
	if got = append(got, p.waited(2, began.Add(mostWaits*time.Hour))); !slices.Equal(got, []time.Duration{0, time.Minute, time.Hour, time.Hour / 4}) {
		t.Fatal(got)
	}
}

// Each night a hundredth of a state table's rows move to a new output. Readers must decode the dead ones too.
func TestAStateTableStaysCheapToReadNightAfterNight(t *testing.T) {
	const rows = 100 << 20
	divided := func(commit, rows int64) output {
		o := made(commit, 1, 1, rows)
		o.Segments[0].DividedBy = "id"
		return o
	}
	outputs, rewritten := []output{divided(0, rows)}, int64(0)
	for night := int64(1); night <= 400; night++ {
		var moved, stored int64
		for _, o := range outputs {
			left := &o.Segments[0].Partitions[0].Rows
			moved, stored, *left = moved+*left/100, stored+o.Written, *left-*left/100
		}
		if outputs = append(outputs, divided(2*night, moved)); stored+moved > rows*6/5 || len(outputs) > 20 {
			t.Fatalf("on night %d, %d outputs have %d rows", night, len(outputs), stored+moved)
		}
		if next := choose(outputs, nil); len(next.segments) > 0 {
			if len(next.segments) != len(outputs) || !slices.Equal(next.order, []string{"id"}) {
				t.Fatalf("on night %d, %d of %d outputs are sorted by %q", night, len(next.segments), len(outputs), next.order)
			}
			outputs, rewritten = []output{divided(2*night+1, rows)}, rewritten+1
		}
	}
	if rewritten > 400/15 {
		t.Errorf("the table was written again %d times", rewritten)
	}
}

func TestACompactionOfABusyTableShrinksUntilItFitsAndThenGoesOn(t *testing.T) {
	var p progress
	now, gaveWay := time.Now(), ledger.Job{State: ledger.Cancelled, Reason: "it gave way, since a statement has changed the rows that it was compacting"}
	p.waited(1, now.Add(-mostWaits*time.Minute))
	var got []string
	for version, j := range []ledger.Job{gaveWay, gaveWay, {State: ledger.Finished}, gaveWay, gaveWay, {State: ledger.Finished}} {
		due := p.waited(int64(2+version), now) >= time.Minute
		got = append(got, fmt.Sprint(len(p.fit(compaction{segments: make([]ledger.SegmentID, 8)}).segments), due))
		p.ended(j, now)
	}
	if want := []string{"8 true", "4 true", "2 true", "2 true", "1 true", "1 false"}; !slices.Equal(got, want) {
		t.Errorf("it took %q, not %q", got, want)
	}
}
