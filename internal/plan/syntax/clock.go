package syntax

import (
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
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

var clockNames = lazy.Regexp(`(?i)\b(` + strings.Join(slices.AppendSeq(slices.Collect(maps.Keys(clocks)), maps.Keys(clocksOfOne)), "|") + `)\b`)

// MayReadClock is false if a text has no word by which the clock is read.
func MayReadClock(sql string) bool { return clockNames.MatchString(sql) }

// userWords name the user, with brackets or without.
var userWords = Set("current_user current_role session_user user")

// Readings gives SQL for the value of each function that reads the clock or the session, by its folded name.
// Tasks run on many nodes, at many times and for no user, so none may read either for itself.
type Readings struct{ ofNone, ofOne map[string]string }

// Clock gives the readings of the clock at an instant. The zone is empty for UTC.
func Clock(now time.Time, zone string) Readings {
	instant := sqltext.Quote(now.UTC().Format("2006-01-02 15:04:05.999999"))
	if zone != "" {
		instant = strings.TrimSuffix(instant, "'") + "+00'::TIMESTAMPTZ"
	}
	at := func(meanings map[string]string) map[string]string {
		values := map[string]string{}
		for name, meaning := range meanings {
			values[name] = strings.ReplaceAll(meaning, "@", instant)
		}
		return values
	}
	r := Readings{at(clocks), at(clocksOfOne)}
	if !IsUTC(zone) { // DuckDB counts the age of a value without a zone from today's date in UTC
		r.ofOne["age"] = "CASE WHEN typeof(x) IN ('TIMESTAMP WITH TIME ZONE', 'TIMESTAMPTZ_NS') THEN " + r.ofOne["age"] +
			" ELSE " + Clock(now, "").ofOne["age"] + " END"
	}
	return r
}

// IsUTC reports whether a job's zone is UTC, by any of its usual names.
func IsUTC(zone string) bool {
	return zone == "" || strings.EqualFold(strings.TrimPrefix(zone, "Etc/"), "UTC")
}

// unknowable stands for the value of a reading that a job may not make.
const unknowable = "unknowable"

// WithUser adds what a Postgres client is told of its session. A job is not told which schemas of its search path exist.
func (r Readings) WithUser(user string) Readings {
	r.ofNone, r.ofOne = maps.Clone(r.ofNone), maps.Clone(r.ofOne)
	for word := range userWords {
		r.ofNone[word] = sqltext.Quote(user) + "::VARCHAR"
	}
	r.ofNone["current_catalog"] = sqltext.Quote(Database) + "::VARCHAR"
	r.ofNone["current_database"] = r.ofNone["current_catalog"]
	r.ofNone["current_schema"], r.ofOne["current_schemas"] = unknowable, unknowable
	return r
}

// Nulls gives the same readings, each as a NULL that may also stand in ORDER BY.
func (r Readings) Nulls() Readings {
	nulls := map[string]string{}
	for name := range r.ofNone {
		nulls[name] = "coalesce(NULL)"
	}
	return Readings{ofNone: nulls}
}

// WordOf gives the folded name that an expression consists of, or nothing if it is anything else.
func WordOf(n Node) string {
	if path := n.Texts("column_names"); len(path) == 1 {
		return Fold(path[0])
	}
	return ""
}

func (r Readings) isWord(n Node) bool {
	word := WordOf(n)
	return r.ofNone[word] != "" && (clockWords[word] || userWords[word] || word == "current_catalog" || word == "current_schema")
}

// Words lists the names in a query that are readings, unless a column has that name.
func (r Readings) Words(query Node) (words []Node) {
	query.Walk(func(n Node) bool {
		if r.isWord(n) {
			words = append(words, n)
		}
		return true
	})
	return words
}

// Fix replaces by its value each call that is a reading, and each of the Words that reads accepts. It asks of those once, in order.
func (r Readings) Fix(ask Ask, query Node, reads func(word Node) bool) error {
	// In current_date.year(), DuckDB's tree has the word only as a part of the function's name.
	isCalledOnWord := func(n Node) bool { return isMethodCall(n) && r.isWord(Arguments(n)[0].Child("expression")) }
	if err := Rewrite(ask, query, isCalledOnWord, func(call Node) error { CallPlainly(call); return nil }); err != nil {
		return err
	}
	isReading := func(n Node) bool {
		value, _ := r.valueOf(n)
		return value != "" && (!r.isWord(n) || reads(n))
	}
	return Rewrite(ask, query, isReading, func(n Node) error {
		value, argument := r.valueOf(n)
		if value == unknowable {
			return &Refusal{"a job cannot read current_schema or current_schemas; write the schema's name in its place"}
		}
		return n.Replace(ask, value, argument)
	})
}

func (r Readings) valueOf(n Node) (value string, argument Node) {
	if r.isWord(n) {
		return r.ofNone[WordOf(n)], nil
	}
	if n.Text("class") != "FUNCTION" {
		return "", nil
	}
	name := Fold(n.Text("function_name"))
	switch arguments := Arguments(n); len(arguments) {
	case 0:
		return r.ofNone[name], nil
	case 1:
		return r.ofOne[name], arguments[0].Child("expression")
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
