package workaround

// This file rewrites what DuckDB gets wrong about dates and time zones.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

var instants = []string{"TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS"}

// calendarParts are DuckDB's names for a day and for the longer periods.
var calendarParts = strings.Fields(`d day days dayofmonth dow dayofweek weekday isodow doy dayofyear julian jd w week weeks weekofyear
	mon mons month months quarter quarters y yr yrs year years isoyear dec decs decade decades c cent century centuries mil mils millennium millennia millenniums`)

func isCalendarPart(part syntax.Node) bool {
	name, _ := textOf(part)
	return slices.Contains(calendarParts, syntax.Fold(name))
}

// hideTruncatedColumns keeps DuckDB from seeing which column date_trunc takes, and its bounds.
func (q *query) hideTruncatedColumns() error {
	functions := syntax.Set("date_trunc datetrunc")
	mayBeHours := func(n syntax.Node) bool {
		return functions[functionOf(n)] && !slices.ContainsFunc(n.Children("arguments"), func(a syntax.Node) bool { return isCalendarPart(a.Child("expression")) })
	}
	if (!q.zoned || !q.mayCall(functions, instants...)) && (!q.tree.Any(mayBeHours) || !q.mayCall(functions, "DATE")) {
		return nil
	}
	return q.rewriteCalls(functions, []string{"part", "timestamp"}, func(_ syntax.Node, args []syntax.Node) error {
		if len(args) != 2 || args[1].Text("class") == "CONSTANT" {
			return nil
		}
		return args[1].Spell(q.ask, withoutBounds, args[1])
	})
}

// countLocalDays has date_diff count days, and longer periods, between local times. Those have every midnight.
func (q *query) countLocalDays() error {
	functions := syntax.Set("date_diff datediff")
	if !q.zoned || !q.mayCall(functions, instants...) {
		return nil
	}
	const truncated = "date_trunc('second', %s)::TIMESTAMP" // the cast alone would round nanoseconds up into the next day
	probe := &query{ask: q.ask, tree: q.tree.Clone()}
	if probe.countDaysBetween(functions, truncated) == nil && probe.bound() == nil && q.bound() != nil {
		return q.countDaysBetween(functions, "(%s)::VARCHAR::DATE") // slower, but it also binds for a TIME and for a column without a type
	}
	return q.countDaysBetween(functions, truncated)
}

// countDaysBetween puts both times of each call that counts days, or longer periods, into a form that makes them local.
func (q *query) countDaysBetween(functions map[string]bool, localForm string) error {
	return q.rewriteCalls(functions, []string{"part", "startdate", "enddate"}, func(call syntax.Node, args []syntax.Node) error {
		if len(args) != 3 || slices.ContainsFunc(args, func(e syntax.Node) bool { return e.Child("literal").Text("kind") == "NULL_LITERAL" }) {
			return nil
		}
		local := func(own, other int) string {
			if _, isText := textOf(args[own-1]); isText { // which may have an offset, and takes the other time's type
				return fmt.Sprintf(localForm, fmt.Sprintf("cast_to_type(#%d, #%d)", own, other))
			}
			return fmt.Sprintf(localForm, fmt.Sprint("#", own))
		}
		form := "date_diff(#1, " + local(2, 3) + ", " + local(3, 2) + ")"
		if _, isText := textOf(args[0]); !isText {
			form = "CASE WHEN list_contains(" + sqltext.List(calendarParts) + ", lower(#1)) THEN " + form + " ELSE date_diff(#1, #2, #3) END"
		} else if !isCalendarPart(args[0]) {
			return nil
		}
		return call.Spell(q.ask, form, args...)
	})
}

// parseFormatsApart tries each of strptime's formats in a call of its own, if some of them read an offset or a zone.
func (q *query) parseFormatsApart() error {
	hasZone := func(format string) bool {
		return strings.Contains(strings.ToLower(strings.ReplaceAll(format, "%%", "")), "%z")
	}
	return q.rewriteCalls(syntax.Set("strptime try_strptime"), []string{"text", "format", "format-list"}, func(call syntax.Node, args []syntax.Node) error {
		if len(args) != 2 || args[1].Text("class") == "CONSTANT" {
			return nil
		}
		formats := q.evaluate("unnest(#1)", args[1])
		if len(formats) < 2 || !slices.ContainsFunc(formats, hasZone) {
			return nil
		}
		typed := "no text has this format %z" // which only gives each call the type of the whole
		if strings.Contains(strings.Join(formats, " "), "%n") {
			typed += " %n"
		}
		var tries []string
		for _, format := range formats {
			tries = append(tries, "try_strptime(#1, "+sqltext.List([]string{format, typed})+")")
		}
		// The call itself comes last. It sees only the texts that no format fits, and so gives NULL or DuckDB's own error.
		return call.Spell(q.ask, "coalesce("+strings.Join(tries, ", ")+", #2)", args[0], call)
	})
}

// droppedWord matches the end of a time whose last word changes its meaning. The hours from 1 to 11 AM mean the same without it.
var droppedWord = regexp.MustCompile(`(?i)(:[\d.]+ +(PM|BC)|[ T]12:[\d:.]+ +AM) *$`)

// keepLastWords has a cast fail on a text such as '2027-01-05 03:00:00 PM', as a cast to TIMESTAMPTZ does by itself.
func (q *query) keepLastWords() error {
	names := syntax.Set("datetime timestamp timestamp_ns timestamp_us timestamp_ms timestamp_s time")
	targets := []string{"TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMP_MS", "TIMESTAMP_S", "TIME"}
	castsLiteral := func(n syntax.Node) bool { // perhaps without saying so, as in a comparison
		return n.Text("type") == "OPERATOR_CAST" && slices.Contains(targets, n.Child("return_type").Text("id")) &&
			droppedWord.MatchString(n.Children("children")[0].Child("value").Text("value"))
	}
	hasWord := func(n syntax.Node) bool { return droppedWord.MatchString(n.Child("literal").Text("text")) }
	saysSo := func(n syntax.Node) bool { return names[castTypeOf(n)] && hasWord(n.Child("child")) }
	if q.tree.Any(saysSo) || q.tree.Any(hasWord) && q.bound().Any(castsLiteral) {
		return refuseForm("a time that ends in AM, PM or BC", "write the hour from 0 to 23, and (BC) after the date")
	}
	replacement := sqltext.Quote(droppedWord.String()) + `, '\1, which needs strptime'`
	form := "CASE WHEN typeof(#1) = 'VARCHAR' THEN cast_to_type(regexp_replace((#1)::VARCHAR, " + replacement + "), #1) ELSE #1 END"
	return q.rewriteCasts(names, []string{"VARCHAR"}, targets,
		func(cast syntax.Node) error {
			text := cast.Child("child")
			if q.isUnpivoted(cast) { // this form names the column once, but binds only if that is a text
				return q.spellIfBound(text, "regexp_replace(#1, "+replacement+")")
			}
			if q.isPivoted(cast) && text.Any(func(n syntax.Node) bool { return functionOf(n) != "" }) { // the form would repeat an aggregate
				return nil
			}
			return text.Spell(q.ask, form, text)
		})
}

// castSubqueriesInZone writes out the casts that IN, ANY and ALL would make in UTC.
func (q *query) castSubqueriesInZone() error {
	isTest := func(n syntax.Node) bool { return n.Text("subquery_type") == "ANY" }
	if !q.zoned || !q.tree.Any(isTest) {
		return nil
	}
	t := q.newTrial(castsInUTC)
	if t.left == 0 {
		return nil
	}
	err := q.rewrite(isTest, func(test syntax.Node) error {
		columns := 1
		if functionOf(test.Child("child")) == "row" {
			columns = len(test.Child("child").List("arguments"))
		}
		for column := range columns {
			cast, err := q.withZonedColumn(test.Child("subquery").Child("node"), column)
			if err != nil {
				return err
			}
			t.try(test.Child("subquery"), syntax.Node{"node": map[string]any(cast)})
		}
		return nil
	})
	if err == nil && t.left > 0 {
		return refuse("IN, ANY or ALL compares a time that has a zone with one that has none, which DuckDB would take to be in UTC; " +
			"cast the subquery's column to the type of the other side")
	}
	return err
}

// castsInUTC counts a cast that gives a time a zone, and that DuckDB has bound without the session.
func castsInUTC(n syntax.Node) int {
	zones := func(typ syntax.Node) int {
		return syntax.CountTypes(typ, instants...) + syntax.CountTypes(typ, "TIME WITH TIME ZONE")
	}
	if n.Text("type") != "OPERATOR_CAST" || !n.Child("function_data").Flag("is_default_cast") {
		return 0
	}
	from := n.Children("arguments")[0]
	return max(0, zones(n.Child("return_type"))-zones(from)-syntax.CountTypes(from, "NULL", `"NULL"`))
}

// withZonedColumn copies a subquery, and casts one of its columns to TIMESTAMPTZ.
func (q *query) withZonedColumn(body syntax.Node, column int) (syntax.Node, error) {
	body = body.Clone()
	items := body.Children("select_list")
	isPlain := func(item syntax.Node) bool { return item.Text("alias") == "" && !item.Any(isStar) }
	// A query around a correlated one could not be split. So the item is cast in place, if no other clause can refer to it.
	if column < len(items) && isPlain(items[column]) && len(body.List("modifiers"))+len(body.List("group_sets")) == 0 {
		return body, items[column].Spell(q.ask, "(#1)::TIMESTAMPTZ", items[column])
	}
	names := make([]string, column+1)
	for i := range names {
		names[i] = fmt.Sprint("braid_column_", i)
	}
	outer, err := syntax.Parse(q.ask, fmt.Sprintf("SELECT * REPLACE (%s::TIMESTAMPTZ AS %[1]s) FROM (SELECT 1) AS braid_rows(%s)", names[column], strings.Join(names, ", ")))
	if err == nil {
		outer.Child("from_table").Child("subquery")["node"] = map[string]any(body)
	}
	return outer, err
}
