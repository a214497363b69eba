package site

// This file cuts short the value that DuckDB quotes in an error, since no query asked to send it anywhere.
// What a query passes to error(), or a program prints, is sent on purpose and stays whole.

import (
	"regexp"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

var (
	// quotesARow lists the beginnings of such errors. Those of invalid input are spelled out, since error() has that kind too.
	quotesARow = regexp.MustCompile(`^((Conversion|Out of Range) Error: |Not implemented Error: Unknown |Invalid Input Error: ` +
		`(Could not (parse|convert|cast) |Failed to cast |Malformed JSON|JSON path error|Object \{|Expected \w+, but got|Type \S+ with value|Unknown unit|invalid \w+ field format))`)
	// DuckDB does not escape the value, so it reaches from the first quote to the last that is followed by known words.
	valueBegins = regexp.MustCompile(` ['"{]|: \[`)
	valueEnds   = regexp.MustCompile(`(?s)^(.*)(['"](?: to '?[A-Z]|, expected format is | can't be cast | according to format specifier | as base64|` + castFrom + `)[^\n]*)`)
	longNumber  = regexp.MustCompile(`\b\d[\d.:-]{2,}\d`)
)

// withShortValues leaves a constant of the query whole, since every site has the query's text.
func withShortValues(text string, stage *piece.Stage) string {
	if !quotesARow.MatchString(text) {
		return text
	}
	sql := sqlOf(stage)
	shorten := func(value, constant string) string {
		if start, cut := piece.Revealed(value); cut && !strings.Contains(sql, constant) {
			return start + "..."
		}
		return value
	}
	begins := valueBegins.FindStringIndex(text)
	if begins == nil {
		return longNumber.ReplaceAllStringFunc(text, func(number string) string { return shorten(number, number) })
	}
	head, value, tail := text[:begins[1]], text[begins[1]:], ""
	if parts := valueEnds.FindStringSubmatch(value); parts != nil {
		value, tail = parts[1], parts[2]
	} else if quote := head[len(head)-1:]; strings.Contains(`'"`, quote) {
		value, tail = strings.TrimSuffix(value, quote), quote
	}
	if short := shorten(value, sqltext.Quote(value)); short != value {
		return head + short + tail
	}
	return text
}

func sqlOf(stage *piece.Stage) (sql string) {
	if stage == nil {
		return ""
	}
	for _, side := range stage.Sides {
		sql += side.Map + "\n"
	}
	return sql + stage.Reduce
}
