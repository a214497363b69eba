package waves

import (
	"cmp"
	"time"
)

// Guess is the traffic of a slice of so many bytes of input.
func (h History) Guess(input int64) int64 {
	var cold float32
	for _, d := range h.Demands {
		cold = max(cold, d.Cold)
	}
	return int64(float64(cmp.Or(cold, 1)) * float64(input))
}

// SpentOn is the bytes that the series' slices have been charged on a time's date in UTC.
func (h History) SpentOn(now time.Time) int64 {
	if h.SpentDate != now.Unix()/day {
		return 0
	}
	return h.Spent
}

// Charged returns the history with more bytes spent.
func (h History) Charged(bytes int64, now time.Time) History {
	h.Spent, h.SpentDate = h.SpentOn(now)+bytes, now.Unix()/day
	return h
}
