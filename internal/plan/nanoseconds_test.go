package plan_test

import (
	"errors"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/plan"
)

func TestNanosecondTimesAreNotComparedByTheWrongMidnight(t *testing.T) {
	table := plan.Table{Name: "events", Columns: []piece.Column{
		{Name: "t", Type: "TIMESTAMPTZ_NS"}, {Name: "s", Type: "STRUCT(t TIMESTAMPTZ_NS)"}, {Name: "day", Type: "DATE"}, {Name: "clock", Type: "TIMESTAMP"},
	}}
	for condition, wrong := range map[string]bool{
		"t >= DATE '2027-01-05'":                        true,
		"s.t BETWEEN clock AND now()":                   true,
		"t IN (SELECT day FROM events)":                 true,
		"t > current_date - INTERVAL 1 DAY":             true,
		"[t] = [day]":                                   true,
		"coalesce(t, day) IS NULL":                      true,
		"t::TIMESTAMP_S = clock":                        true,
		"EXISTS (FROM events e WHERE e.t < events.day)": true,

		"t >= DATE '2027-01-05'::TIMESTAMPTZ": false,
		"t >= '2027-01-05' AND t < now()":     false,
		"t::DATE = day AND day < clock":       false,
		"t::TIMESTAMPTZ::TIMESTAMP_S = clock": false,
		"date_trunc('day', t) = s.t":          false,
	} {
		for _, zone := range []string{"", "UTC", "Europe/Berlin"} {
			_, err := plan.Make(t.Context(), pool, plan.Query{SQL: "SELECT count(*) FROM events WHERE " + condition, Now: now, TimeZone: zone, Tables: []plan.Table{table}})
			refused := errors.As(err, new(*plan.Refusal)) && strings.Contains(err.Error(), "cast that value to TIMESTAMPTZ first")
			if want := wrong && zone == "Europe/Berlin"; refused != want || !want && err != nil {
				t.Errorf("%s in the zone %q: got %v", condition, zone, err)
			}
		}
	}
}
