package api

import "braid/internal/base/textfile"

// Options gives the defaults for nil.
func (o *TextOptions) Options() textfile.Options {
	return textfile.Options{
		Delimiter: o.GetDelimiter(), Quote: o.GetQuote(), Escape: o.GetEscape(), Encoding: o.GetEncoding(),
		Nulls: o.GetNulls(), Columns: o.GetColumns(), Header: o.GetHeader(), DateFormats: o.GetDateFormats(),
		Format: o.GetFormat(), Exclude: o.GetExclude(), Comment: o.GetComment(), TrustRows: o.GetTrustRows(),
		MaxRejects: o.GetMaxRejects(), SkipDuplicates: o.GetSkipDuplicates(), Accepted: o.GetAccepted(), NumberFormat: o.GetNumberFormat(),
	}
}

// TextOptionsOf is the reverse of Options.
func TextOptionsOf(o textfile.Options) *TextOptions {
	return &TextOptions{
		Delimiter: o.Delimiter, Quote: o.Quote, Escape: o.Escape, Encoding: o.Encoding,
		Nulls: o.Nulls, Columns: o.Columns, Header: o.Header, DateFormats: o.DateFormats,
		Format: o.Format, Exclude: o.Exclude, Comment: o.Comment, TrustRows: o.TrustRows,
		MaxRejects: o.MaxRejects, SkipDuplicates: o.SkipDuplicates, Accepted: o.Accepted, NumberFormat: o.NumberFormat,
	}
}
