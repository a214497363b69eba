package await_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/decide/await"
)

// inLoads is a site that has made some loads, each of two rows in each of its partitions.
func inLoads(loads ...string) (site await.Site) {
	for i, load := range loads {
		for _, partition := range strings.Fields(load) {
			site.Loaded = append(site.Loaded, partition)
			site.Deliveries = append(site.Deliveries, await.Delivery{Partition: partition, Load: int64(i + 1), Arrived: now, Rows: 2})
		}
	}
	return site
}

func opens(found await.Judgement) (open []string) {
	for _, site := range slices.Sorted(maps.Keys(found.Open)) {
		open = append(open, fmt.Sprintf("%s: %s", site, strings.Join(found.Open[site], " ")))
	}
	return open
}

func TestADateThatComesPieceByPieceStaysOpen(t *testing.T) {
	const d2, d3, d4, d5, on4, on5 = "day=2027-01-02", "day=2027-01-03", "day=2027-01-04", "day=2027-01-05", "day = '2027-01-04'", "day = '2027-01-05'"
	atOnce, open4 := inLoads(d2, d3, d4), map[string]string{on4: "c: " + d4}
	through := func(site await.Site, hour int) await.Site {
		site.Through = time.Date(2027, 1, 4, hour, 0, 0, 0, time.UTC)
		return site
	}
	lagging := through(inLoads(d3, d4, d5), 12)
	lagging.WriterStates = true
	oneWrongRow := inLoads(d4, d4, d4, d5)
	oneWrongRow.Deliveries[3].Rows = 1
	afterTwo := inLoads(d3, d3, d3, d4, d4, d5)
	afterTwo.Deliveries[5].Rows = 1
	ofIceberg := func(loads ...string) await.Site {
		site := inLoads(loads...)
		site.ByRowTime = true
		return site
	}
	morning := hours("2027-01-04", 0, 21)
	judge(t, []story{
		{"a stream", atOnce, inLoads(d3, d3, d3, d4), map[string]string{on4: "c: " + d4, "true": "c: " + d4, "day = '2027-01-03'": ""}},
		{"its first day", atOnce, inLoads(d3, d4, d4, d4), map[string]string{on4: "c: " + d4, "true": ""}},
		{"it has begun today", atOnce, inLoads(d4, d4, d4, d5), map[string]string{on4: "", "true": "", on5: "c: " + d5}},
		{"one row says so", atOnce, oneWrongRow, open4},
		{"one row says so, early in the day", atOnce, afterTwo, open4},
		{"one listing, beside a stream", ofIceberg(d4, d4, d4), ofIceberg(d2 + " " + d3), map[string]string{"day = '2027-01-03'": "c: " + d3}},
		{"one listing, beside a nightly batch", ofIceberg(d3, d4), ofIceberg(d2 + " " + d3), map[string]string{"day = '2027-01-03'": ""}},
		{"rows of a year to come say so", atOnce, inLoads(d4+" day=2028-01-04", d4, d4), open4},
		{"it says that the day is whole", atOnce, through(inLoads(d4, d4, d4), 24), map[string]string{on4: ""}},
		{"it says that it is not", atOnce, through(atOnce, 12), open4},
		{"its writer says so, despite later rows", atOnce, lagging, open4},
		{"it said so last night", atOnce, through(atOnce, 0), map[string]string{on4: ""}},
		{"a forgotten file", atOnce, inLoads(d3, d3, d4, d4), map[string]string{on4: ""}},
		{"each night brings stragglers", atOnce, inLoads(d3, d3, d3+" "+d4, d3), map[string]string{on4: ""}},
		{"a command for each region", atOnce, inLoads(d3+"/region=a", d3+"/region=b", d3+"/region=c", d4+"/region=a", d4+"/region=b", d4+"/region=c"), map[string]string{on4: ""}},
		{"a folder for each batch", atOnce, inLoads(d3+"/kg=1", d3+"/kg=2", d3+"/kg=3", d4+"/kg=4"), open4},
		{"hour by hour", atOnce, inLoads(morning...), map[string]string{on4: "c: " + strings.Join(hours("2027-01-04", 22, 23), " "), on4 + " AND hour < 22": ""}},
		{"up to the last hour", atOnce, inLoads(hours("2027-01-04", 0, 23)...), map[string]string{on4: ""}},
		{"some hours at once", atOnce, inLoads(strings.Join(morning, " ")), map[string]string{on4: ""}},
		{"the last hour in pieces", atOnce, inLoads(slices.Repeat(hours("2027-01-04", 23, 23), 3)...), map[string]string{on4: "c: " + d4 + "/hour=23"}},
	}, opens)
}
