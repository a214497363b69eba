package await_test

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/base/period"
	"braid/internal/decide/await"
)

// expiredUpTo is a site once retention has dropped its partitions up to a day.
func expiredUpTo(last int, site await.Site) (left await.Site) {
	left.Empty, left.Expiry.By = site.Loaded[:1], period.Columns{"day"}
	for _, name := range site.Loaded {
		date, _, _ := strings.Cut(name, "/")
		p, _ := period.Parse(date)
		switch gone := left.Expiry.Gone; {
		case date > "day="+dayOf(last):
			left.Loaded = append(left.Loaded, name)
		case len(gone) > 0 && !gone[len(gone)-1].End.Before(p.Start):
			gone[len(gone)-1].End = p.End
		default:
			left.Expiry.Gone = append(gone, p)
		}
	}
	return left
}

func TestExpiryDoesNotChangeWhichKeptDaysAreOwed(t *testing.T) {
	var weekdays, mondays, patchy, byHour []string
	for day := -41; day <= 4; day++ {
		weekday := (day + 52) % 7 // 4 January is a Monday, and has 0
		if weekday == 0 {
			mondays = append(mondays, "day="+dayOf(day))
		}
		if weekday < 5 {
			weekdays = append(weekdays, "day="+dayOf(day))
		}
		if day > 0 || day%4 != 0 {
			patchy = append(patchy, "day="+dayOf(day))
		}
		if day != 0 && day > -9 {
			byHour = append(byHour, hours(dayOf(day), 6, 7)...)
		}
	}
	const (
		lastWeek = "day BETWEEN '2026-12-29' AND '2027-01-04'"
		eve      = "a: day=2026-12-31"
		eveHours = "a: day=2026-12-31/hour=06 day=2026-12-31/hour=07"
		pause    = "day=2026-12-30 day=2026-12-31 day=2027-01-01"
	)
	paused := loaded(days(date, -20, -2), days(date, 2, 4))
	stories := []story{{"both paused", paused, paused, map[string]string{"true": "", lastWeek: "a: " + pause + "; c: " + pause}},
		alone("a night", lacking(days(date, -20, 4), "day=2026-12-31"), map[string]string{"true": eve, lastWeek: eve, "day = '2026-12-31'": eve, "day >= '2027-01-01'": ""}),
		alone("a night of hours", loaded(byHour), map[string]string{"true": eveHours, lastWeek: eveHours}),
		alone("weekends", loaded(weekdays), map[string]string{"true": "", lastWeek: ""}),
		alone("weeks", loaded(mondays), map[string]string{"true": "", lastWeek: ""}),
		alone("no steady beat", loaded(patchy), map[string]string{"true": "", lastWeek: eve}),
	}
	for _, s := range slices.Clone(stories) {
		s.name, s.a = s.name+", after expiry", expiredUpTo(-1, s.a)
		if len(s.c.Loaded) > 0 {
			s.c = expiredUpTo(-1, s.c)
		}
		stories = append(stories, s)
	}
	// A day that one site never delivered expires as unread, and the days before it still show the beat.
	outage := expiredUpTo(-1, lacking(days(date, -20, 4), "day=2026-12-31"))
	lastGone, _ := period.Parse("day=2026-12-30")
	outage.Expiry.Unread = []period.Period{lastGone}
	stories = append(stories, alone("a night after an unread one", outage, map[string]string{lastWeek: eve, "day = '2026-12-31'": eve}))
	judge(t, append(stories, alone("a weekend after expiry", expiredUpTo(1, loaded(weekdays)), map[string]string{"true": "", "day BETWEEN '2027-01-02' AND '2027-01-04'": ""})), waits)
}
