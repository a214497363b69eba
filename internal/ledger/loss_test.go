package ledger_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestADropAtAllSitesOfAnythingButWholeDatesIsRemembered(t *testing.T) {
	for _, c := range []struct {
		partition, selector string
		whole               bool
	}{
		{"day=2024-03-10/region=us", "region=us", false},
		{"day=2024-03-10/region=us", "day=2024-03-10", true},
		{"day=2024-03-10/billed=2024-02-01", "billed=2024-02-01", false},
		{"day=2024-03-10/billed=2024-02-01", "day=2024-03-10", true},
		{"day=2024-03-10/hour=03", "hour=03", false},
		{"day=2024-03-10/hour=03", "day=2024-03-10", true},
		{"day=2024-03-10/hour=15", "day=2024-03-10/hour=15", false},
		{"day=2024-03-10/hour=15/minute=30", "day=2024-03-10/hour=15/minute=30", false},
		{"year=2024/month=3/day=10/hour=15", "year=2024/month=3/day=10/hour=15", false},
		{"year=2024/month=3/day=10/hour=15", "year=2024/month=3/day=10", true},
		{"year=2024/month=3/day=10", "day=10", false},
		{"year=2024/month=3/day=10", "year=2024/month=3", true},
		{"cohort=2024-02-01/event_date=2024-03-10", "cohort=2024-02-01", false},
	} {
		t.Run(c.selector+" of "+c.partition, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "b", file{"1", c.partition})
			f.dropRows(tabledb.Selection{Partition: c.selector})
			f.same(len(f.dropped("b")) == 0, c.whole)
		})
	}
}

func TestAMistypedDateNeverBeginsASitesHistory(t *testing.T) {
	const stray, old = "day=1970-01-01", "day=2024-01-05"
	mistyped := file{"stray", stray}
	expire := func(f fixture) {
		ok(0, f.Retain(f.ctx, "t", 30, true))
		ok(f.Expire(f.ctx, time.Now()))
	}
	for how, lose := range map[string]func(fixture, ...file){
		"passed over": func(f fixture, files ...file) {
			expire(f)
			f.load("t", "b", append(files, file{"newest", "day=2024-03-12"})...)
		},
		"expired": func(f fixture, files ...file) {
			f.load("t", "b", files...)
			expire(f)
		},
		"dropped": func(f fixture, files ...file) {
			f.load("t", "b", files...)
			for _, lost := range files {
				f.dropRows(tabledb.Selection{Partition: lost.partition})
			}
		},
	} {
		t.Run(how, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "b", file{"10", "day=2024-03-10"}, file{"11", "day=2024-03-11"})
			lose(f, mistyped)
			f.same([]string{f.table().Retention.Began["b"], f.table().LastDropped["b"]}, []string{"", ""})
		})
		t.Run(how+" with a real one", func(t *testing.T) {
			f := setUp(t)
			f.load("t", "b", file{"10", "day=2024-03-10"}, file{"11", "day=2024-03-11"})
			lose(f, mistyped, file{"old", old})
			f.same(f.table().Retention.Began["b"], old)
		})
	}
}

func TestAnExpiredDateOfAYearlyTableIsNotTakenForMistyped(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"1", "day=2022-12-31"}, file{"2", "day=2023-12-31"})
	ok(0, f.Retain(f.ctx, "t", 30, true))
	ok(f.Expire(f.ctx, time.Now()))
	f.same(f.table().Retention.Began["b"], "day=2022-12-31")
}

func TestARevertTakesTheSealOfADayOfWhichAPartDoesNotComeBack(t *testing.T) {
	const eu, us = "day=2027-01-03/region=eu", "day=2027-01-03/region=us"
	f := setUp(t)
	f.add("a", tabledb.Intent{}, at(1, eu, "old"))
	replacement := f.add("a", tabledb.Intent{Replace: []string{eu, us}}, at(1, eu, "new"), at(2, us, "added"))
	f.seal("a", "day=2027-01-03")
	ok(f.at("a").Revert(f.ctx, "t", replacement.ID, "a/0", true))
	f.same(len(f.table().Seals), 0)
	f.same(f.dropped("a"), []string{us})
	f.add("a", tabledb.Intent{}, at(3, us, "another"))
	f.same(len(f.dropped("a")), 0)
}

func TestAnHeirMakesGoodTheDropOfRowsThatItInherited(t *testing.T) {
	days := strings.Fields("day=2027-01-03 day=2027-01-04 day=2027-01-05")
	f := setUp(t)
	f.handOver(f.load("t", "a", file{"3", days[0]}, file{"4", days[1]}, file{"5", days[2]}), "b")
	f.load("t", "b", file{"own", days[0]})
	f.seal("b", days[0])
	f.dropRows(tabledb.Selection{Site: piece.Site("a")})
	f.load("t", "c", file{"of another site", days[0]})
	f.same(f.dropped("a"), days)
	f.load("t", "b", file{"corrected", days[0]})
	f.seal("b", days[1])
	f.same(f.dropped("a"), days[2:])
}

func TestRowsThatAreLostWithAnHeirTakeTheSealsOfTheSiteThatLoadedThem(t *testing.T) {
	f := setUp(t)
	loaded := f.load("t", "a", file{"3", "day=2027-01-03"})
	f.seal("a", "day=2027-01-03")
	f.handOver(loaded, "b")
	f.load("t", "a", file{"4", "day=2027-01-04"})
	f.seal("a", "day=2027-01-04")
	f.is(f.ForgetSite(f.ctx, "b"), nil)
	f.same([]any{f.table().Seals, f.dropped("a")}, "[[{a day=2027-01-04}] [day=2027-01-03]]")
}

func TestASiteWhoseUndatedRowsAreDroppedIsKnownToLoadTheTableUntilThatIsDropped(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"a", "batch=1"})
	f.load("t", "b", file{"b", "batch=1"})
	f.dropRows(tabledb.Selection{Site: "b"})
	f.same(f.table().Losers, "[b]")
	f.dropRows(tabledb.Selection{})
	f.load("t", "a", file{"a", "batch=1"})
	f.same(f.table().Losers, "[]")
}

func TestNoTableGainsAColumnThatTheDropOfAnotherWouldTake(t *testing.T) {
	if _, err := tabledb.Agree([]piece.Column{{Name: "il", Type: "VARCHAR"}}, []piece.Column{{Name: "İl", Type: "VARCHAR"}}); !errors.Is(err, core.ErrInvalid) {
		t.Errorf("the load gave %v", err)
	}
}
