package await_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/decide/await"
)

// A delivery is one folder that a site's schedule brings. Its hour is negative at a site that loads whole days.
type delivery struct {
	site, day, hour int
	label           string
}

// A world is the model: all that some schedules deliver on some days, of which the last has just ended.
type world struct {
	deliveries          []delivery
	sites, days         int
	spelling            [2]string // a layout, and what follows it
	offset              time.Duration
	nightly, nullHours  bool
	leavesEmpty, counts bool
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func randomWorld(r *rand.Rand) world {
	w := world{sites: 1 + r.IntN(3), days: pick(r, 5, 5, 9, 16), offset: pick[time.Duration](r, 0, 0, 9*time.Hour, -8*time.Hour)}
	w.nightly, w.nullHours, w.leavesEmpty, w.counts = r.IntN(2) == 0, r.IntN(3) == 0, r.IntN(3) == 0, r.IntN(4) == 0
	w.spelling = pick(r, [2]string{date}, [2]string{number}, [2]string{"year=2006/month=01/d=02"},
		[2]string{date, "%2000%3A00%3A00.000000"}, [2]string{date, "T00%3A00%3A00%2B00%3A00"})
	hourly := w.spelling[1] == "" && r.IntN(3) > 0
	if !hourly && r.IntN(5) == 0 {
		w.days = 130
	}
	labels := pick(r, only(""), only("region=eu", "region=us"), only("depot=11", "depot=12", "depot=13"), only("trunk=north", "trunk=south"))
	for site := range w.sites {
		hours := []int{-1}
		if hourly {
			hours = pick(r, hours, []int{0, 8, 20, 23}, []int{0, 6, 12, 18, 21}, []int{9, 19, 22})
		}
		for day := range w.days {
			for _, hour := range hours {
				for _, label := range labels {
					w.deliveries = append(w.deliveries, delivery{site, day, hour, label})
				}
			}
		}
	}
	return w
}

func (w world) midnight(day int) time.Time {
	return now.Truncate(24*time.Hour).AddDate(0, 0, day-w.days)
}

func (w world) folder(day int) string { return w.midnight(day).Format(w.spelling[0]) + w.spelling[1] }

// load gives the sites as they are without some deliveries.
func (w world) load(withheld func(delivery) bool) []await.Site {
	sites := make([]await.Site, w.sites)
	for _, d := range w.deliveries {
		site, hour, rest, arrived := &sites[d.site], "", strings.TrimSuffix("/"+d.label, "/"), now
		site.Name = piece.Site(rune('a' + d.site))
		if d.hour >= 0 {
			hour = fmt.Sprintf("/hour=%02d", d.hour)
		}
		if w.counts {
			rest += fmt.Sprint("/batch=", d.day)
		}
		if w.nightly {
			arrived = w.midnight(d.day).Add(time.Duration((d.hour+24)%24+1) * time.Hour)
		}
		add := func(hour string) {
			site.Loaded, site.Arrived = append(site.Loaded, w.folder(d.day)+hour+rest), append(site.Arrived, arrived.Add(-w.offset))
		}
		switch {
		case !withheld(d):
			if add(hour); w.nullHours && hour != "" {
				add("/hour=" + partition.HiveNull)
			}
		case w.leavesEmpty:
			site.Empty = append(site.Empty, w.folder(d.day)+hour+rest)
		}
	}
	return sites
}

// A question reads some days, or all if it is open, and one label, or all. It compares them as text.
type question struct {
	from, to int
	open     bool
	label    string
}

func (q question) reads(d delivery) bool {
	return (q.open || q.from <= d.day && d.day <= q.to) && (q.label == "" || q.label == d.label)
}

// awaited gives the periods that a job waits for.
func (w world) awaited(sites []await.Site, q question) map[piece.Site][]string {
	at := now.Add(-w.offset)
	dates, _ := await.NewDates(sites, at, "")
	var named []string
	for day := q.from; day <= q.to; day++ {
		named = append(named, partition.Unescape(w.folder(day))+"/")
	}
	candidates, _ := dates.Candidates()
	passed := [][]string{slices.DeleteFunc(candidates, func(name string) bool {
		if name = partition.Unescape(name) + "/"; strings.HasPrefix(name, w.spelling[0][:3]) {
			return !q.open && !slices.ContainsFunc(named, func(day string) bool { return strings.HasPrefix(name, day) })
		}
		return q.label != "" && strings.HasPrefix(name, q.label[:5]) && !strings.HasPrefix(name, q.label+"/")
	})}
	found := dates.Judge(await.Filters{Read: passed, Asked: passed, Until: at.Add(6 * time.Hour)}, func(string) bool { return false })
	for site, periods := range found.LateLabels {
		found.Late[site] = append(found.Late[site], periods...)
	}
	return found.Late
}

// randomMishap withholds a day, an hour or a label, at one site or at all, once or twice. Three days have shown the schedules by then.
func (w world) randomMishap(r *rand.Rand) (delivery, func(delivery) bool) {
	first := pick(r, w.deliveries...)
	first.day = pick(r, w.days-1, 3+r.IntN(w.days-3))
	everySite, everyHour, everyLabel, days := r.IntN(3) == 0, r.IntN(2) == 0, r.IntN(2) == 0, 1+r.IntN(2)
	return first, func(d delivery) bool {
		return (everySite || d.site == first.site) && (everyHour || d.hour == first.hour) && (everyLabel || d.label == first.label) &&
			first.day <= d.day && d.day < first.day+days
	}
}

func TestJustAWithheldDeliveryHoldsAJobUntilItIsSealed(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := randomWorld(r)
		first, withheld := w.randomMishap(r)
		q := question{from: pick(r, first.day, r.IntN(w.days)), open: r.IntN(3) == 0, label: pick(r, "", pick(r, w.deliveries...).label)}
		q.to = pick(r, q.from, w.days-1)
		if waits := w.awaited(w.load(func(delivery) bool { return false }), q); len(waits) > 0 {
			t.Errorf("seed %d: on a whole night, %+v waits for %v", seed, q, waits)
		}
		// Without an upper bound a job asks for what has come, and the table may end where the mishap begins.
		mayBeTheEnd := q.open && slices.ContainsFunc(w.deliveries, func(d delivery) bool { return withheld(d) && d.day == w.days-1 }) &&
			!slices.ContainsFunc(w.deliveries, func(d delivery) bool {
				return !withheld(d) && d.day == w.days-1 && (d.hour < 0 || d.hour == 23) && w.offset <= 0
			})
		sites := w.load(withheld)
		waits := w.awaited(sites, q)
		for i, site := range sites {
			owes := slices.ContainsFunc(w.deliveries, func(d delivery) bool { return d.site == i && withheld(d) && q.reads(d) })
			if held := len(waits[site.Name]) > 0; held != owes && (held || !mayBeTheEnd) {
				t.Errorf("seed %d: without %+v, %+v waits for %q at %s", seed, first, q, waits[site.Name], site.Name)
			}
			sites[i].Sealed = waits[site.Name]
		}
		if left := w.awaited(sites, q); len(left) > 0 {
			t.Errorf("seed %d: once %v is sealed, %+v waits for %v", seed, waits, q, left)
		}
	}
}
