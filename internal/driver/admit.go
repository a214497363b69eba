package driver

import (
	"cmp"
	"slices"

	"braid/internal/job"
	"braid/internal/plan"
)

// The places bound the memory and the messages that a burst of jobs can take.
const (
	places = 32
	// So many more are for jobs that look small, so that they overtake in the queue too.
	smallPlaces = 16
	smallBytes  = 16 << 20
)

func looksSmall(p *plan.Plan) bool {
	var bytes float64 // a wild guess must not overflow
	for _, stage := range p.Stages {
		bytes += float64(stage.Bytes)
	}
	return bytes <= smallBytes
}

// admit lets planned jobs run while there is room: by priority, deadline and age,
// so none starves. Jobs that wait for a dark site take no place, or they could
// hold up all others.
func (t *term) admit() {
	var queued []*attempt
	room, smallRoom := places, smallPlaces
	for _, a := range t.running {
		switch {
		case a.driver == nil && a.config != nil:
			queued = append(queued, a)
		case a.driver == nil, a.heldUp:
		case a.overtook:
			smallRoom--
		default:
			room--
		}
	}
	if room <= 0 && smallRoom <= 0 {
		return
	}
	slices.SortFunc(queued, func(a, b *attempt) int {
		return cmp.Or(a.config.Rank.Compare(b.config.Rank), cmp.Compare(a.record.ID, b.record.ID))
	})
	for _, a := range queued {
		switch {
		case room > 0:
			room--
		case smallRoom > 0 && a.small:
			smallRoom, a.overtook = smallRoom-1, true
		default:
			continue
		}
		a.query.Rate = t.atlas.UsualRate()
		a.driver, a.stirred = job.New(*a.config, t.now()), true
	}
}
