package main

import (
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/base/fileformat"
)

// textFlags adds the flags that say which files are read and how, and returns what reads them.
func textFlags(cmd *cobra.Command) func() (*api.TextOptions, error) {
	text, flags := new(api.TextOptions), cmd.Flags()
	flags.StringVar(&text.Format, "format", "", "the `name` of the files' format, where their own names do not say it: "+fileformat.Flags)
	flags.StringArrayVar(&text.Exclude, "exclude", nil, "pass over the files and folders whose names match a `pattern` such as '*.tmp'; may be repeated")
	flags.StringVar(&text.Delimiter, "delimiter", "", "the `text` between CSV fields, or tab (default: the comma, tab, ; or | in the header)")
	flags.StringVar(&text.Quote, "quote", "", "the `character` around a CSV field, or none (default \")")
	flags.StringVar(&text.Escape, "escape", "", "the `character` before a quote inside quotes (default: the quote is doubled)")
	flags.StringVar(&text.Comment, "comment", "", "pass over the lines of CSV that begin with this `text`, such as '#'")
	flags.StringVar(&text.Encoding, "encoding", "", "the `name` of the files' encoding, such as windows-1252 (default utf-8)")
	flags.StringArrayVar(&text.Nulls, "null", nil, "`text` that means NULL in CSV when it has no quotes; may be repeated (default: an empty field)")
	flags.StringSliceVar(&text.Columns, "columns", nil, "the `names` of the columns, for CSV files without a header line")
	// This loads CSV files whose header braid would refuse or read as a row. It is off because a file without a header
	// would lose its first row, so turn it on only if every file has one. The gain was not measured. See
	// journal/strict-reading.md.
	flags.BoolVar(&text.Header, "header", false, "the first line is a header, though it looks like values or --columns replaces it")
	flags.StringArrayVar(&text.DateFormats, "date-format", nil, "a `format` such as %d/%m/%Y, for dates that do not begin with the year; may be repeated")
	// This loads valid files that look mistaken. It is off because a total or a title would count as a row, so turn it on
	// only for a source whose refusal you have looked into. See journal/doubtful-files.md.
	flags.BoolVar(&text.TrustRows, "trust-rows", false, "read files as they are written, though a line looks like a title, units or a total, or a file looks cut short")
	return func() (*api.TextOptions, error) {
		if text.Delimiter == "tab" || text.Delimiter == `\t` {
			text.Delimiter = "\t"
		}
		if text.Quote == "" && flags.Changed("quote") {
			text.Quote = "none"
		}
		if err := text.Options().Check(); err != nil {
			return nil, usageError("%v", err)
		}
		return text, nil
	}
}

// belowIt puts each note on a line of its own, after the line that it is appended to.
func belowIt(notes []string) string { return strings.Join(append([]string{""}, notes...), "\n") }
