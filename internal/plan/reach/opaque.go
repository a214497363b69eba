package reach

// This file finds the ranges of time that a condition names if a few samples say nothing of it, as with a pattern of the time's text.
// It scans each range in short steps. That cannot prove that a range is not read, so it only ever adds to what a job waits for.

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"braid/internal/piece"
	"braid/internal/plan/syntax"
	"braid/internal/sqltext"
)

const (
	// scanStep is in seconds. Every time zone is a whole number of these from UTC.
	scanStep = 15 * 60
	// A scan is repeated for each row of the joined constants, and for each time of day that a condition spells, up to these numbers.
	mostScannedRows, mostScannedTimes = 31, 4
	// instant is the number of the sample that stands for each step of a scan.
	instant = 3
)

var (
	minutesAndSeconds = regexp.MustCompile(`\d:(\d\d?)(?::(\d\d?))?`)
	// A sample that is drawn by a hash holds at a few steps by chance, and would seem to name their days.
	hashes = syntax.Set("hash md5 md5_number md5_number_lower md5_number_upper sha1 sha256")
)

// Naming is Passing. If the filter has an opaque condition on a range, it also lists the partitions in which that was seen to hold.
func (f Filter) Naming(ask syntax.Ask, columns []piece.Column, partitions []string) (passed, named []string) {
	passed, opaque := f.try(ask, columns, partitions, false)
	if opaque {
		named, _ = f.try(ask, columns, passed, true)
	}
	return passed, named
}

// mayHoldWithin is mayHold for a condition that the start, the middle and the end of a range do not decide.
func (t trial) mayHoldWithin(cond syntax.Node, column string, usable func(test string) bool) string {
	if bounds := asBounds(cond, column); bounds != nil {
		if test := (trial{t.ask, t.Filter, t.batch, false}).mayHold(bounds, usable); test != "true" {
			return test
		}
	}
	if cond.Any(func(e syntax.Node) bool { return hashes[syntax.Fold(e.Text("function_name"))] }) {
		return "true"
	}
	if t.opaque = true; !t.scans {
		return "true"
	}
	sql := t.holds(cond, nil)
	var tests []string
	for _, shift := range shiftsIn(sql) {
		at := fmt.Sprintf("TRY_CAST(%s + to_seconds(%d) AS %s)", sample(column, instant), shift, t.facts[column].column.Type)
		tests = append(tests, strings.ReplaceAll(sql, sample(column, 0), at))
	}
	// One that holds nowhere, as second(ts) = 7 does, must not hide what the others name.
	test := "(" + strings.Join(tests, " OR ") + ")"
	if failing, err := t.evaluate(test); err != nil || len(failing) == len(t.rows) {
		return "true"
	}
	return test
}

// shiftsIn gives the seconds by which the steps must be shifted to meet each time of day that some SQL spells, whole or in part.
func shiftsIn(sql string) []int {
	shifts := []int{0}
	for _, match := range minutesAndSeconds.FindAllStringSubmatch(sql, -1) {
		minutes, _ := strconv.Atoi((match[1] + "0")[:2])
		seconds, _ := strconv.Atoi((match[2] + "00")[:2])
		if shift := (60*minutes + seconds) % scanStep; !slices.Contains(shifts, shift) && len(shifts) <= mostScannedTimes {
			shifts = append(shifts, shift)
		}
	}
	return shifts
}

// instantsFor writes the part of a FROM that gives a test the steps of the range that it scans, if it scans one.
func (t trial) instantsFor(test string) (from string) {
	for _, name := range slices.Sorted(maps.Keys(t.facts)) {
		if strings.Contains(test, sample(name, instant)) {
			from += fmt.Sprintf(", unnest(generate_series(%s, %s, to_seconds(%d))) AS %s(%s)",
				sample(name, 0), sample(name, 2), scanStep, sqltext.Name(name), sample(name, instant))
		}
	}
	return from
}
