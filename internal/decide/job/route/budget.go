package route

import (
	"math"
	"slices"
	"time"

	"braid/internal/decide/place"
)

// budget is nil unless the job wants the cheapest routes. The stages that are left share its time by the planner's guesses at their bytes.
func (st *stage) budget(r *Router) *place.Budget {
	if !r.config.Cheapest {
		return nil
	}
	b := &place.Budget{Within: math.MaxInt64}
	for _, site := range r.sites {
		b.Prices = append(b.Prices, r.Prices[site])
	}
	if slices.Max(b.Prices) == 0 { // the fewest bytes, then
		b.Prices = slices.Repeat([]float64{1}, len(r.sites))
	}
	if r.config.Deadline != 0 {
		var left float64
		for _, other := range r.stages {
			if other == st || !other.WasFinal() {
				left += float64(max(1, other.Spec().Bytes))
			}
		}
		aim := r.began + time.Duration(deadlineShare*float64(r.config.Deadline-r.began))
		b.Within = time.Duration(float64(aim-r.view.Now()) * float64(max(1, st.Spec().Bytes)) / left)
	}
	return b
}
