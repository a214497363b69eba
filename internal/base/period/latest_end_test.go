package period

import (
	"testing"
	"time"
)

func TestAPeriodEndsAsLateAsAnyCalendarAllows(t *testing.T) {
	for partition, want := range map[string]string{
		"year=2020/week=53":                         "2021-01-07",
		"year=2020/wk=W53/day=7":                    "2021-01-07",
		"iso_year=2020/iso_week=53":                 "2021-01-07",
		"year=2020/month=3/week=5":                  "2020-04-07",
		"month=2020-03/week=14":                     "2020-04-07",
		"year=2020/kw=53":                           "2021-01-07",
		"year=2020/vecka=V53":                       "2021-01-07",
		"year=2020/month=3/kw=14":                   "2020-04-07",
		"year=2020/month=3/store=53":                "2020-04-01",
		"iso_year=2020":                             "2021-01-07",
		"fiscal_year=2020":                          "2022-01-01",
		"vintage_year=2020":                         "2022-01-01",
		"year=2020/fiscal_quarter=4":                "2022-01-01",
		"fiscal_year=2020/fiscal_month=12":          "2022-01-01",
		"tax_year=2020/month=3/day=9":               "2021-03-10",
		"fiscal_period=202003":                      "2021-04-01",
		"year=2020":                                 "2021-01-01",
		"calendar_year=2020":                        "2021-01-01",
		"year=2020/month=3/school=12":               "2020-04-01",
		"event_year=2020/event_month=3":             "2020-04-01",
		"year=2020/month=3/day=9/week=11":           "2020-03-10",
		"fiscal_year=2019/day=2020-03-09":           "2020-03-10",
		"fiscal_year=2019/year=2020/month=3/day=9":  "2020-03-10",
		"event_year=2020/event_month=3/event_day=9": "2020-03-10",
	} {
		if end, dated := ColumnsOf([]string{partition}).LatestEnd(partition); !dated || end.Format(time.DateOnly) != want {
			t.Errorf("%s ends at %v (dated: %v), want %s", partition, end, dated, want)
		}
	}
}
