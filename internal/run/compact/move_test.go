package compact

import (
	"testing"
	"time"

	"braid/internal/base/piece"
)

func TestWhichOutputsMayMove(t *testing.T) {
	now := time.Now()
	to := destination{column: "id", family: piece.Name("copies"), since: 5, copied: now.Add(-time.Hour)}
	for name, c := range map[string]struct {
		change func(*output)
		moves  bool
	}{
		"one from last night":                 {func(*output) {}, true},
		"one that no job has read by the key": {func(o *output) { o.Segments[0].ID.Commit = 4 }, false},
		"one of the night that is running":    {func(o *output) { o.age = time.Minute }, false},
		"one that has moved there before":     {func(o *output) { o.movedTo = to.family }, false},
		"one that has moved to another copy":  {func(o *output) { o.movedTo = piece.Name("others") }, true},
		"one with restricted values":          {func(o *output) { o.restricted = true }, false},
		"a tiny one":                          {func(o *output) { o.Segments = made(5, 1, 1, 1<<10).Segments }, false},
		"one of many partitions":              {func(o *output) { o.Segments = made(5, 1, 30, 1<<20).Segments }, false},
	} {
		o := made(5, 2, 1, 1<<20)
		o.age = 2 * time.Hour
		if c.change(&o); to.mayTake(o, now) != c.moves {
			t.Errorf("%s: whether it moves is not %v", name, c.moves)
		}
	}
}

func TestAMoveKeepsPartitionsAndDoubtsApart(t *testing.T) {
	strays := []output{made(1, 1, 1, 1<<20), made(2, 1, 1, 1<<20), made(3, 1, 1, 1<<20), made(4, 2, 1, 1<<20)}
	strays[1].Segments[0].Partitions[0].Name, strays[2].doubted = "another day", true
	if got := (destination{column: "id"}).move(strays).segments; len(got) != 3 || got[0].Commit != 1 || got[1].Commit != 4 {
		t.Fatal(got)
	}
}

func TestMovesThatDoNotFinishAreSpacedOut(t *testing.T) {
	now := time.Now()
	twice := moves{}.after(false, now).after(false, now)
	if twice.areDue(now.Add(firstRetry)) || !twice.areDue(now.Add(2*firstRetry)) || !twice.after(true, now).areDue(now) {
		t.Fatal(twice)
	}
}
