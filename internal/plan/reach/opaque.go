package reach

// This file finds the ranges of time that a condition names if a few samples say nothing of it, as with a pattern of the time's text.
// It scans each range in short steps, and those that are due in far shorter ones. That cannot prove that a range is not read,
// so it only ever adds to what a job waits for.

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"braid/internal/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
	"braid/internal/sqltext"
)

const (
	// scanStep is in seconds. Every time zone is a whole number of these from UTC.
	scanStep = 15 * 60
	// A scan is repeated for each row of the joined constants, and for each time of day that a condition spells or was found to hold at, up to these numbers.
	mostScannedRows, mostScannedTimes = mostConstantRows, 4
	// These bound the calls of functions in a filter's scan, and in each search of the ranges that are due, to a few seconds of the planner's 30.
	mostScanCalls, mostSearchCalls = 4_000_000, 1_500_000
	// A shift of a scan's steps is in microseconds, of which a second has this many.
	perSecond = 1_000_000
	// instant is the number of the sample that stands for each step of a scan.
	instant = 3
)

var (
	minutesAndSeconds = regexp.MustCompile(`\d:(\d\d?)(?::(\d\d?)(?:\.(\d{1,6}))?)?`)
	quoted            = regexp.MustCompile(`'([^']*)'`)
	// A sample that is drawn by a hash holds at a few steps by chance, and would seem to name their days.
	hashes = syntax.Set("hash md5 md5_number md5_number_lower md5_number_upper sha1 sha256")
)

// A Focus says where a scan should spend its work.
type Focus struct {
	// Ranked are scanned before any others, in this order. The first shows whether a condition holds on any day at all, as a far-off one does.
	Ranked []string
	// Due are those that a job waits for only if it names them.
	Due []string
}

// A scan is one filter's.
type scan struct {
	// isDue is by the places of the partitions.
	isDue []bool
	// calls is the cost of one step.
	calls int
	// isVague says that some condition was seen to hold nowhere, and so counted as true.
	isVague bool
}

// Naming is Passing. If the filter has an opaque condition on a range, it also gives lists of the partitions that this names: those in
// which it was seen to hold, and those that are due and were too costly to scan in full.
func (f Filter) Naming(ask syntax.Ask, columns []piece.Column, partitions []string, focus Focus) (passed []string, named [][]string) {
	passed, opaque := f.try(ask, columns, partitions, nil)
	if len(opaque) == 0 {
		return passed, nil
	}
	calls, repeatedCalls, isWhole := f.costOf(ask, opaque)
	isDue, isUnscanned, isLabel, steps := setOf(focus.Due), setOf(focus.Due), map[string]bool{}, 0
	var scanned []string
	byName := columnsByName(columns)
	// A label, such as region=eu, has no range to scan. Every list needs those that pass, since they say which sites it is for.
	for _, partition := range inOrder(passed, focus.Ranked) {
		seconds := secondsOf(factsOf(partition, byName))
		steps, isLabel[partition] = steps+seconds/scanStep, seconds == 0
		if isLabel[partition] || steps <= mostScanCalls/repeatedCalls {
			scanned, isUnscanned[partition] = append(scanned, partition), isDue[partition] && !isWhole
		}
	}
	s := &scan{isDue: rel.Each(scanned, func(partition string) bool { return isDue[partition] }), calls: calls}
	held, _ := f.try(ask, columns, scanned, s)
	isHeld := setOf(held)
	// One list that has far-off days too asks only for what has come. A condition that merely counted as true has not earned that.
	named = [][]string{rel.Keep(passed, func(partition string) bool { return isHeld[partition] || isUnscanned[partition] && !s.isVague })}
	if s.isVague && slices.ContainsFunc(passed, func(partition string) bool { return isUnscanned[partition] }) {
		named = append(named, rel.Keep(passed, func(partition string) bool { return isUnscanned[partition] || isLabel[partition] }))
	}
	return passed, rel.Keep(named, func(list []string) bool { return len(list) > 0 })
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// inOrder gives each of the partitions once, the ranked ones first.
func inOrder(partitions, ranked []string) []string {
	isLeft := setOf(partitions)
	return rel.Keep(slices.Concat(ranked, partitions), func(partition string) bool {
		wasLeft := isLeft[partition]
		delete(isLeft, partition)
		return wasLeft
	})
}

func secondsOf(facts []fact) (seconds int) {
	for _, f := range facts {
		seconds = max(seconds, f.seconds)
	}
	return seconds
}

// An opaqueCond is a condition on the range of a column, which a few samples do not decide.
type opaqueCond struct {
	cond        syntax.Node
	column, sql string
}

// costOf estimates the calls that one step of a scan takes, without and with its repeats at the times that the conditions spell.
// It also reports whether the scan has all the rows of the joined constants.
func (f Filter) costOf(ask syntax.Ask, opaque []opaqueCond) (calls, repeatedCalls int, isWhole bool) {
	var all strings.Builder
	for _, o := range opaque {
		own, rows := 0, 1
		o.cond.Walk(func(n syntax.Node) bool {
			if class := n.Text("class"); (class == "FUNCTION" || class == "CAST") && reads(n, o.column) {
				own++
			} else if from := n.Child("from_table"); from != nil && from.Text("type") != "EMPTY" && reads(n, o.column) {
				rows = min(rows*max(1, rowsOf(ask, from)), mostScanCalls)
			}
			return true
		})
		calls += max(1, own) * rows
		repeatedCalls += max(1, own) * rows * len(shiftsIn(o.sql))
		all.WriteString(o.sql)
	}
	rows := 1
	if constants := f.constantsOf(all.String()); constants != "" {
		rows = max(1, countRows(ask, "FROM "+constants))
	}
	return calls * min(rows, mostScannedRows), repeatedCalls * min(rows, mostScannedRows), rows <= mostScannedRows
}

// mayHoldWithin is mayHold for a condition that the start, the middle and the end of a range do not decide.
func (t trial) mayHoldWithin(cond syntax.Node, column string, usable func(test string) bool) string {
	if bounds := asBounds(cond, column); bounds != nil {
		apart := *t.batch // the bounds may be opaque too, but are not what is scanned
		if test := (trial{t.ask, t.Filter, &apart, nil}).mayHold(bounds, usable); test != "true" {
			return test
		}
	}
	if cond.Any(func(e syntax.Node) bool { return hashes[syntax.Fold(e.Text("function_name"))] }) {
		return "true"
	}
	sql := t.holds(cond, nil)
	if t.scan == nil {
		t.opaque = append(t.opaque, opaqueCond{cond, column, sql})
		return "true"
	}
	shifts := shiftsIn(sql)
	test := t.atSteps(sql, column, shifts)
	failing, err := t.evaluate(test)
	if found := rel.Without(rel.Merge(append(t.search(sql, column, failing), t.parsedShifts(sql)...)), shifts); len(found) > 0 {
		test = t.atSteps(sql, column, append(shifts, found[:min(len(found), mostScannedTimes)]...))
		failing, err = t.evaluate(test)
	}
	// One that holds nowhere, as ts IS NULL does, must not hide what the others name.
	if err != nil || len(failing) == len(t.rows) {
		t.isVague = true
		return "true"
	}
	return test
}

// atSteps tries a condition so many microseconds after each step of a scan.
func (t trial) atSteps(sql, column string, shifts []int) string {
	return "(" + strings.Join(rel.Each(shifts, func(shift int) string {
		at := fmt.Sprintf("TRY_CAST(%s + to_microseconds(%d) AS %s)", sample(column, instant), shift, t.facts[column].column.Type)
		return strings.ReplaceAll(sql, sample(column, 0), at)
	}), " OR ") + ")"
}

// search tries a condition at every minute, and then at every second, of the due ranges in which a scan saw it fail. It gives the
// shifts by which a scan would see it hold. The first range is searched too: what holds there as well names no date.
func (t trial) search(sql, column string, failing [][]string) (shifts []int) {
	isOpen := map[int]bool{}
	for _, row := range failing {
		i, _ := strconv.Atoi(row[0])
		isOpen[i-1] = t.places[i-1] == 0 || t.isDue[t.places[i-1]]
	}
	for _, step := range []int{60, 1} {
		some, steps := *t.batch, 0
		some.rows, some.places = nil, nil
		for i, row := range t.rows {
			if isOpen[i] && steps+t.seconds[i]/step <= mostSearchCalls/t.calls {
				some.rows, some.places, steps = append(some.rows, row), append(some.places, i), steps+t.seconds[i]/step
			}
		}
		if len(some.rows) == 0 {
			break
		}
		searched, test := trial{t.ask, t.Filter, &some, nil}, t.atSteps(sql, column, []int{0})
		// Without an answer, the scan stands as it is.
		found, _ := searched.askOver(test, step, fmt.Sprintf(", (min(epoch(%s) - epoch(%s))::BIGINT %% %d)::VARCHAR", sample(column, instant), sample(column, 0), scanStep),
			fmt.Sprintf("WHERE %s GROUP BY %s ORDER BY %[2]s", test, sqltext.Name(rowPrefix)))
		for _, row := range found {
			i, _ := strconv.Atoi(row[0])
			shift, _ := strconv.Atoi(row[1])
			isOpen[some.places[i-1]], shifts = false, append(shifts, shift*perSecond)
		}
	}
	return rel.Merge(shifts)
}

// parsedShifts gives the shifts to the latest times that a condition's strings spell in its own formats. No search could try every fraction of a second.
func (t trial) parsedShifts(sql string) (shifts []int) {
	texts := rel.Each(quoted.FindAllStringSubmatch(sql, -1), func(match []string) string { return match[1] })
	formats := rel.Merge(rel.Keep(texts, func(text string) bool { return strings.Contains(text, "%S") }))
	for _, format := range formats[:min(len(formats), mostScannedTimes)] {
		// A text that is no format gives an error, and no rows.
		rows, _ := t.ask(fmt.Sprintf(`SELECT (minute(parsed) * 60 %% %d * %d + microsecond(parsed))::VARCHAR FROM (SELECT try_strptime(unnest(%s), %s) AS parsed)
			WHERE parsed IS NOT NULL ORDER BY parsed DESC LIMIT %d`, scanStep, perSecond, sqltext.List(texts), sqltext.Quote(format), mostScannedTimes))
		for _, row := range rows {
			shift, _ := strconv.Atoi(row[0])
			shifts = append(shifts, shift)
		}
	}
	return shifts
}

// shiftsIn gives the microseconds by which the steps must be shifted to meet each time of day that some SQL spells, whole or in part.
func shiftsIn(sql string) []int {
	shifts := []int{0}
	for _, match := range minutesAndSeconds.FindAllStringSubmatch(sql, -1) {
		minutes, _ := strconv.Atoi((match[1] + "0")[:2])
		seconds, _ := strconv.Atoi((match[2] + "00")[:2])
		fraction, _ := strconv.Atoi((match[3] + "000000")[:6])
		if shift := (60*minutes+seconds)%scanStep*perSecond + fraction; !slices.Contains(shifts, shift) && len(shifts) <= mostScannedTimes {
			shifts = append(shifts, shift)
		}
	}
	return shifts
}

// instantsFor writes the part of a FROM that gives a test the steps of the range that it scans, if it scans one.
func (t trial) instantsFor(test string, step int) (from string) {
	for _, name := range slices.Sorted(maps.Keys(t.facts)) {
		if strings.Contains(test, sample(name, instant)) {
			from += fmt.Sprintf(", unnest(generate_series(%s, %s, to_seconds(%d))) AS %s(%s)",
				sample(name, 0), sample(name, 2), step, sqltext.Name(name), sample(name, instant))
		}
	}
	return from
}
