package driver

import (
	"cmp"
	"slices"

	"braid/internal/job"
)

// The places bound the memory and the messages that a burst of jobs can take.
const (
	places = 32
	// So many more are for jobs that look small, so that they overtake in the queue too.
	smallPlaces = 16
	smallBytes  = 16 << 20
)

// admit lets planned jobs run while there is room: by priority, deadline and age,
// so none starves. Jobs that wait for a dark site take no place, or they could
// hold up all others.
func (t *term) admit() {
	var queued []*attempt
	room := map[bool]int{false: places, true: smallPlaces}
	for _, a := range t.running {
		if a.driver != nil && !a.heldUp {
			room[a.overtook]--
		} else if a.driver == nil && a.config != nil {
			queued = append(queued, a)
		}
	}
	if room[false] <= 0 && room[true] <= 0 {
		return
	}
	slices.SortFunc(queued, func(a, b *attempt) int {
		return cmp.Or(a.config.Rank.Compare(b.config.Rank), cmp.Compare(a.record.ID, b.record.ID))
	})
	for _, a := range queued {
		if a.overtook = room[false] <= 0; !a.overtook || room[true] > 0 && a.small {
			room[a.overtook]--
			a.query.Rate = t.atlas.UsualRate()
			a.driver, a.stirred = job.New(*a.config, t.now()), true
		}
	}
}
