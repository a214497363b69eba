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
	// proof is how many more trades than misses show that there is an uplink.
	proof = 4
)

// An uplink is what one site's links share in one direction, if they share anything.
//
// Steady traffic cannot show one: six full links look the same with it or without.
// But braid's own links keep falling idle and starting again, and each time is an
// experiment. If some links gain what others lose, while their sum is at its peak
// and most of it is on full links, that is a trade. If the sum changes instead, that
// is a miss. A full uplink trades half the time, and separate links one time in twelve.
type uplink struct {
	links     []*link
	looks     []look // the latest last
	peak      int64  // of the sum, among those
	score     int
	tradedAt  time.Duration
	crowdedAt time.Duration
}

// A look is the links' flows at one moment.
type look struct {
	at        time.Duration
	flows     []int64
	sum, full int64 // of all flows, and of those on full links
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
		if latest.flows, latest.sum = append(latest.flows, l.Flow), latest.sum+l.Flow; l.Full {
			latest.full += l.Flow
		}
	}
	u.looks = append(slices.DeleteFunc(u.looks, func(l look) bool { return now-l.at > memory }), latest)
	// Readings arrive a little apart, so one look alone may count a share twice.
	u.peak = 0
	for i := 1; i < len(u.looks); i++ {
		u.peak = max(u.peak, min(u.looks[i-1].sum, u.looks[i].sum))
	}
	if n := len(u.looks); n >= 2 {
		u.judge(u.looks[n-2], latest)
	}
}

func (u *uplink) judge(before, after look) {
	var gained, lost int64
	for i, flow := range after.flows {
		gained, lost = gained+max(0, flow-before.flows[i]), lost+max(0, before.flows[i]-flow)
	}
	switch peak, change := float64(u.peak), float64(max(gained, lost)); {
	case change <= telling*peak, float64(max(before.sum, after.sum)) < crowded*peak, 2*(before.full+after.full) < before.sum+after.sum:
	case float64(min(gained, lost)) < 0.6*change:
		u.score = max(u.score-1, 0)
	case after.at-u.tradedAt > 2*memory:
		u.score, u.tradedAt = 1, after.at
	default:
		u.score, u.tradedAt = min(u.score+1, 2*proof), after.at
	}
}

// limit is 0 unless there is proof of one.
func (u *uplink) limit(now time.Duration) int64 {
	if u == nil || u.score < proof || now-u.tradedAt > memory {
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
