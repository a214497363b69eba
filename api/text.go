package api

import "braid/internal/textfile"

// Options gives the defaults for nil.
func (o *TextOptions) Options() textfile.Options {
	return textfile.Options{
		Delimiter: o.GetDelimiter(), Quote: o.GetQuote(), Escape: o.GetEscape(), Encoding: o.GetEncoding(),
		Nulls: o.GetNulls(), Columns: o.GetColumns(), Header: o.GetHeader(), DateFormats: o.GetDateFormats(),
	}
}
