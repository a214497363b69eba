package await_test

import (
	"slices"
	"testing"

	"braid/internal/decide/await"
)

func TestALabelStaysOwedOnceTheDaysThatHadItHaveExpired(t *testing.T) {
	const eu, us = date + "/region=eu", date + "/region=us"
	// aged has retention pass one day after another, up to the last of December.
	aged := func(site await.Site) await.Site {
		for _, horizon := range days(date, -9, 0) {
			expired := func(partition string) bool { return partition[:len(date)] <= horizon }
			site.Lacking = trial{a: site}.dates(t).Lacking(expired)["a"]
			site.Loaded = slices.DeleteFunc(slices.Clone(site.Loaded), expired)
		}
		return site
	}
	whole, stopped := loaded(days(eu, 1, 4)), aged(loaded(days(eu, -9, 4), days(us, -9, -4)))
	sealed, back := stopped, stopped
	sealed.Sealed, back.Loaded = days(date, 1, 3), slices.Concat(stopped.Loaded, days(us, 1, 4))
	judge(t, []story{
		{"it has stopped", whole, stopped, map[string]string{"day = '2027-01-04'": cLacks4, "day = '2027-01-04' AND region = 'us'": cLacks4, "day = '2027-01-04' AND region = 'eu'": ""}},
		{"three days are sealed without it", whole, sealed, map[string]string{"true": ""}},
		{"it is back", whole, back, map[string]string{"true": ""}},
		{"the oldest day lacks it", whole, aged(loaded(days(eu, -9, 4), days(us, -9, 0), days(us, 2, 4))), map[string]string{"true": "c: day=2027-01-01"}},
		{"it began on the second day", whole, aged(loaded(days(eu, -9, 4), days(us, 2, 4))), map[string]string{"true": ""}},
	}, waits)
}
