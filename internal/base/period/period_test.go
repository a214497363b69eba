package period

import (
	"fmt"
	"testing"
	"time"
)

func TestParse(t *testing.T) {
	for partition, want := range map[string]string{
		"day=2027-01-04": "2027-01-04 00:00:00 +24h0m0s day=2027-01-04 []",
		"dt=20270104":    "2027-01-04 00:00:00 +24h0m0s dt=20270104 []",
		"region=eu/day=2027-1-4/batch=b7/depot=3": "2027-01-04 00:00:00 +24h0m0s day=2027-1-4 [region=eu]",
		"month=2027-02":                         "2027-02-01 00:00:00 +672h0m0s month=2027-02 []",
		"ym=202702":                             "2027-02-01 00:00:00 +672h0m0s ym=202702 []",
		"year=2027":                             "2027-01-01 00:00:00 +8760h0m0s year=2027 []",
		"year=2027/month=1/day=04/hour=5":       "2027-01-04 05:00:00 +1h0m0s year=2027/month=1/day=04/hour=5 []",
		"log_day=31/log_month=12/log_year=2026": "2026-12-31 00:00:00 +24h0m0s log_day=31/log_month=12/log_year=2026 []",
		"day=2027-01-04/hour=23/minute=15":      "2027-01-04 23:15:00 +1m0s day=2027-01-04/hour=23/minute=15 []",
		"ts=2027-01-04 05%3A00%3A00":            "2027-01-04 05:00:00 +1s ts=2027-01-04 05%3A00%3A00 []",
		"year=2027/week=1/date=2027-01-04":      "2027-01-04 00:00:00 +24h0m0s year=2027/date=2027-01-04 []",
		"month=2027-01/day=2027-01-04":          "2027-01-04 00:00:00 +24h0m0s month=2027-01/day=2027-01-04 []",
		"born=1990-01-01/day=2027-01-04":        "2027-01-04 00:00:00 +24h0m0s day=2027-01-04 []",
		"day=2027-01-04/loaded=2027-01-05":      "2027-01-04 00:00:00 +24h0m0s day=2027-01-04 []",
		"":                                      "", "day=4": "", "region=eu": "", "day=NULL": "", "day=2027-13-01": "", "customer=201112": "", "id=99990101": "",
	} {
		got := ""
		if p, ok := Parse(partition); ok {
			got = fmt.Sprintf("%s +%v %s [%s]", p.Start.Format(time.DateTime), p.End.Sub(p.Start), p.Name, p.Labels)
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", partition, got, want)
		}
	}
}

func TestAtKeepsTheSpelling(t *testing.T) {
	for partition, want := range map[string]string{
		"dt=20261231/region=eu":     "dt=20270203",
		"year=2026/month=9/day=01":  "year=2027/month=2/day=03",
		"year=2026/date=2026-12-31": "year=2027/date=2027-02-03",
	} {
		p, _ := Parse(partition)
		if got := p.At(time.Date(2027, 2, 3, 0, 0, 0, 0, time.UTC)).Name; got != want {
			t.Errorf("%s: got %s, want %s", partition, got, want)
		}
	}
}

func TestTheColumnsNamesDecideBetweenTwoDates(t *testing.T) {
	for partition, want := range map[string]string{
		"year=2027/month=1/day=5/cohort=2019-03-01":            "year=2027/month=1/day=5",
		"year=2027/month=1/day=5/store=20100315":               "year=2027/month=1/day=5",
		"model_year=2019/year=2027/month=1/day=5":              "year=2027/month=1/day=5",
		"model_year=2027/year=2027/month=1/day=5":              "year=2027/month=1/day=5",
		"model_year=2019/log_year=2027/log_month=1/log_day=5":  "log_year=2027/log_month=1/log_day=5",
		"day=2027-01-05/departed=2019-03-01T05":                "day=2027-01-05",
		"day=2027-01-01/run=2027010202":                        "day=2027-01-01",
		"day=2027-01-01/run=2027010123":                        "day=2027-01-01",
		"store=20100315/event_date=2027-01-05":                 "event_date=2027-01-05",
		"date=2027-01-05/ts=2027-01-05 05:00:00":               "date=2027-01-05/ts=2027-01-05 05:00:00",
		"year=2027/month=1/shipped=2027-01-05/born=1990-01-01": "year=2027/month=1/shipped=2027-01-05",
	} {
		if p, _ := Parse(partition); p.Name != want {
			t.Errorf("%s: got %s, want %s", partition, p.Name, want)
		}
	}
}
