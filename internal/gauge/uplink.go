package gauge

import (
	"slices"
	"time"

	"braid/internal/piece"
)

const (
	lookEvery = time.Second
	// memory is how long a ceiling, a peak or a proof stays good.
	memory = 30 * time.Second
	// crowded is the share of its peak above which an uplink has no room.
	crowded = 0.85
	// telling is the least change, as a share of the peak, that is not noise.
	telling = 0.12
	// proof is the score that shows an uplink. A trade gains one, and a miss loses two.
	proof = 3
)

// An uplink is what one site's links share in one direction, if they share anything.
//
// Steady traffic cannot show one: six full links look the same with it or without.
// But braid's own links fall idle and start again, and each time is an experiment.
// If the links that stayed full took up what the others left, or gave up what
// they took, that is a trade. If they changed and the sum changed with them, that
// is a miss. Rates that drift by themselves make many misses and few trades.
type uplink struct {
	links     []*link
	looks     []look // the latest last
	peak      int64  // of the sum, among those
	judged    time.Duration
	score     int
	provenAt  time.Duration
	crowdedAt time.Duration
}

// A look is the links' flows at one moment.
type look struct {
	at    time.Duration
	sum   int64
	flows []int64
	full  []bool
}

func join(uplinks map[piece.Site]*uplink, site piece.Site, l *link) *uplink {
	if uplinks[site] == nil {
		uplinks[site] = &uplink{}
	}
	u := uplinks[site]
	u.links, u.looks = append(u.links, l), nil
	return u
}

func (u *uplink) look(now time.Duration) {
	latest := look{at: now}
	for _, l := range u.links {
		latest.sum += l.Flow
		latest.flows, latest.full = append(latest.flows, l.Flow), append(latest.full, l.Full)
	}
	u.looks = append(slices.DeleteFunc(u.looks, func(l look) bool { return now-l.at > memory }), latest)
	// Readings arrive a little apart, so one look alone may count a share twice.
	u.peak = 0
	for i := 1; i < len(u.looks); i++ {
		u.peak = max(u.peak, min(u.looks[i-1].sum, u.looks[i].sum))
	}
	// For the same reason the look just before may have caught a trade halfway.
	if n := len(u.looks); n >= 3 && u.looks[n-3].at >= u.judged {
		u.judge(u.looks[n-3], latest)
	}
}

func (u *uplink) judge(before, after look) {
	var taken int64 // by the links that stayed full
	for i := range after.flows {
		if before.full[i] && after.full[i] {
			taken += after.flows[i] - before.flows[i]
		}
	}
	peak, gained := float64(u.peak), after.sum-before.sum
	if float64(abs(taken)) <= telling*peak || float64(max(before.sum, after.sum)) < crowded*peak {
		return
	}
	if u.judged = after.at; abs(gained) > abs(taken)/3 {
		u.score = max(u.score-2, 0)
		return
	}
	if after.at-u.provenAt > 2*memory {
		u.score = 0
	}
	u.score, u.provenAt = min(u.score+1, 2*proof), after.at
}

func abs(n int64) int64 { return max(n, -n) }

// limit is 0 unless there is proof of one.
func (u *uplink) limit(now time.Duration) int64 {
	if u == nil || u.score < proof || now-u.provenAt > memory {
		return 0
	}
	return u.peak
}

// squeezes reports whether the uplink explains why a link has less than it had.
// It does not if the link gets far less than its neighbours: they would yield.
func (u *uplink) squeezes(now time.Duration, l *link) bool {
	var sum, most int64
	limit := u.limit(now)
	if limit == 0 {
		return false
	}
	for _, other := range u.links {
		sum, most = sum+other.Flow, max(most, other.Flow)
	}
	if float64(sum) >= crowded*float64(limit) {
		u.crowdedAt = now
	}
	// The sum dips for a moment at every trade.
	return now-u.crowdedAt <= lookEvery && 3*l.Rate >= most
}
