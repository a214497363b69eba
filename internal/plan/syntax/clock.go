package syntax

import (
	"maps"
	"strings"
	"time"

	"braid/internal/sqltext"
)

// clocks gives, for each way to read the clock, what it means at the instant @.
// The casts are in the job's time zone.
var clocks = map[string]string{
	"now":                      "@::TIMESTAMPTZ",
	"current_timestamp":        "@::TIMESTAMPTZ",
	"get_current_timestamp":    "@::TIMESTAMPTZ",
	"transaction_timestamp":    "@::TIMESTAMPTZ",
	"pg_conf_load_time":        "@::TIMESTAMPTZ",
	"pg_postmaster_start_time": "@::TIMESTAMPTZ",
	"current_localtimestamp":   "@::TIMESTAMP",
	"localtimestamp":           "@::TIMESTAMP",
	"current_date":             "@::TIMESTAMP::DATE",
	"today":                    "@::TIMESTAMP::DATE",
	"current_localtime":        "@::TIMESTAMP::TIME",
	"localtime":                "@::TIMESTAMP::TIME",
	"current_time":             "@::TIMESTAMP::TIME::TIMETZ",
	"get_current_time":         "@::TIMESTAMP::TIME::TIMETZ",
}

// clocksOfOne are those that take an argument, x.
var clocksOfOne = map[string]string{
	"ago": "@::TIMESTAMPTZ - x::INTERVAL",
	"age": "age(@::TIMESTAMP::DATE::TIMESTAMP, x)",
}

// clockWords read the clock without brackets, unless a column has their name.
var clockWords = Set("current_timestamp current_date current_time localtimestamp localtime")

// IsClockWord reports whether a folded name reads the clock, unless a column has it.
func IsClockWord(name string) bool { return clockWords[name] }

// FixClock replaces every reading of the clock by its value at now. Columns
// holds the folded names of all columns of the query's tables. The zone is empty for UTC.
func FixClock(ask Ask, query Node, now time.Time, zone string, columns map[string]bool) error {
	var readers []Node
	query.Walk(func(n Node) bool {
		if meaning, _ := clockReading(n, columns); meaning != "" {
			readers = append(readers, n)
		}
		return true
	})
	instant := sqltext.Quote(now.UTC().Format("2006-01-02 15:04:05.999999"))
	if zone != "" {
		instant = strings.TrimSuffix(instant, "'") + "+00'::TIMESTAMPTZ"
	}
	for i := range readers {
		n := readers[len(readers)-1-i] // innermost first, as an argument may read the clock too
		meaning, argument := clockReading(n, columns)
		parsed, err := Parse(ask, "SELECT "+strings.ReplaceAll(meaning, "@", instant))
		if err != nil {
			return err
		}
		fixed := parsed.Children("select_list")[0]
		fixed.Walk(func(m Node) bool {
			if m.Text("class") == "COLUMN_REF" {
				m.become(argument)
				return false
			}
			return true
		})
		fixed["alias"] = n["alias"]
		n.become(fixed)
	}
	return nil
}

func (n Node) become(other Node) {
	clear(n)
	maps.Copy(n, other)
}

func clockReading(n Node, columns map[string]bool) (meaning string, argument Node) {
	if path := n.Texts("column_names"); len(path) == 1 && clockWords[Fold(path[0])] && !columns[Fold(path[0])] {
		return clocks[Fold(path[0])], nil
	}
	if n.Text("class") != "FUNCTION" {
		return "", nil
	}
	name := Fold(n.Text("function_name"))
	switch arguments := Arguments(n); len(arguments) {
	case 0:
		return clocks[name], nil
	case 1:
		return clocksOfOne[name], arguments[0].Child("expression")
	}
	return "", nil
}

var catalogs = Set("main system pg_catalog memory temp")

// Arguments lists a call's arguments, each with a name and an expression. In
// x.f(y) the first is x.
func Arguments(call Node) []Node {
	path := call.Child("qualified_name").List("path")
	if len(path) < 2 || catalogs[Fold(call.Text("schema"))] {
		return call.Children("arguments")
	}
	receiver := map[string]any{"class": "COLUMN_REF", "type": "COLUMN_REF", "alias": "", "column_names": path[:len(path)-1]}
	return append([]Node{{"expression": receiver}}, call.Children("arguments")...)
}
