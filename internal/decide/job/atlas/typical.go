package atlas

import (
	"math"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// typicalOver is about how far back a typical rate looks. It was chosen by hand, to span a day's swings.
const typicalOver = 24 * time.Hour

// typicalRates has a geometric mean over time of each link's readings, by sender and receiver. Links swing by
// factors, so that is near their median, and it needs no list of past readings.
type typicalRates map[[2]piece.Site]typicalRate

type typicalRate struct {
	logarithm   float64
	first, last time.Duration // reading
}

func (t typicalRates) read(now time.Duration, from piece.Site, readings map[piece.Site]order.Link) {
	for to, reading := range readings {
		if reading.Rate <= 0 || reading.Down {
			continue
		}
		link, weight := [2]piece.Site{from, to}, 1.0
		mean, known := t[link]
		if !known {
			mean.first = now
		} else if now > mean.first {
			weight = min(1, float64(now-mean.last)/float64(min(now-mean.first, typicalOver)))
		}
		mean.logarithm += weight * (math.Log(float64(reading.Rate)) - mean.logarithm)
		mean.last = now
		t[link] = mean
	}
}

// TypicalRate is the bytes a second that a link gives in the long run, or 0 if it has never been measured.
func (a *Atlas) TypicalRate(from, to piece.Site) float64 {
	if mean, known := a.typical[[2]piece.Site{from, to}]; known {
		return math.Exp(mean.logarithm)
	}
	return 0
}
