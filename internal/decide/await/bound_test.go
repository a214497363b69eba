package await_test

import (
	"testing"
	"time"

	"braid/internal/decide/await"
)

func verdictOf(search *await.BoundSearch) await.Verdict {
	return await.Judge([]*await.BoundSearch{search}, false, true)[0]
}

func TestAJobWithoutABoundCutsNoDayThatIsOver(t *testing.T) {
	const day = 24 * time.Hour
	midnight := now.Truncate(day)
	for name, c := range map[string]struct {
		zoneHours                 int
		lateness, highest, wanted time.Duration // the last two from midnight
	}{
		"one site has begun today":  {highest: time.Hour},
		"every site is behind":      {highest: -12 * time.Hour},
		"the job is in Tokyo":       {zoneHours: 9, wanted: -9 * time.Hour},
		"the job is in Los Angeles": {zoneHours: -8, wanted: -16 * time.Hour},
		"rows may be two days late": {lateness: 50 * time.Hour, highest: -49 * time.Hour, wanted: -2 * day},
		"the table ended long ago":  {highest: -200*day + time.Hour, wanted: -200 * day},
	} {
		marks := await.Watermarks{Column: "ts", Lateness: c.lateness, Sites: []await.Mark{{Site: "a", Time: midnight.Add(c.highest)}, {Site: "b", Time: midnight.Add(-300 * day)}}}
		search := await.NewBoundSearch(marks, now.In(time.FixedZone("", c.zoneHours*3600)))
		for !search.Done() {
			search.Take([][]string{search.Candidates()})
		}
		if v := verdictOf(search); len(v.Behind) == 0 || !v.Behind[0].Bound.Equal(midnight.Add(c.wanted)) {
			t.Errorf("%s: it waits for %v", name, v.Behind)
		}
	}
}

func TestATableOfLongAgoServesABoundThatItHasPassed(t *testing.T) {
	mark := time.Date(1998, 3, 4, 5, 25, 0, 0, time.UTC)
	search := await.NewBoundSearch(await.Watermarks{Column: "ts", Sites: []await.Mark{{Site: "a", Time: mark}}}, now)
	if search.Take([][]string{nil}); !search.Done() || len(verdictOf(search).Behind) > 0 {
		t.Errorf("a filter that passes nothing from that day on gets %+v", verdictOf(search))
	}
}
