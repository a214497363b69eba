package main

import (
	"cmp"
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
	flags.StringVar(&text.NumberFormat, "number-format", "", "the `number` 1234.5 as the CSV files would write it, such as '1.234,5' or '1,234.5'")
	// This loads valid files that look mistaken. It is off because a total or a title would count as a row, so turn it on
	// only for a source whose refusal you have looked into. See journal/doubtful-files.md.
	flags.BoolVar(&text.TrustRows, "trust-rows", false, "read files as they are written, though a line looks like a title, units or a total, or a file looks cut short")
	// This loads the good lines of a file that has a few bad ones. It is off because jobs then lack those lines, and only warn of it.
	// Turn it on for logs whose writers cannot be mended. See journal/rejected-lines.md.
	onError := flags.String("on-error", "refuse", "`what` to do with a bad line of text: refuse its file, or quarantine the line in rejects.TABLE")
	mostRejected := flags.String("max-rejects", "1%", "with quarantine, refuse a file that has more bad lines than this `number` or percentage, which is rounded up")
	// This passes over a batch that was sent twice. It is off because two equal files may both hold new rows, so turn it on only if
	// the rows have times or ids. See journal/rejected-lines.md.
	duplicates := flags.String("duplicates", "refuse", "`what` to do with a file that has the bytes of another in its partition: refuse or skip")
	return func() (*api.TextOptions, error) {
		switch text.SkipDuplicates = *duplicates == "skip"; {
		case *duplicates != "refuse" && !text.SkipDuplicates:
			return nil, usageError("--duplicates takes refuse or skip, not %q", *duplicates)
		case *onError == "quarantine":
			text.MaxRejects = cmp.Or(*mostRejected, "?")
		case *onError != "refuse":
			return nil, usageError("--on-error takes refuse or quarantine, not %q", *onError)
		case flags.Changed("max-rejects"):
			return nil, usageError("--max-rejects is for use with --on-error quarantine")
		}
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
