package load

// This file refuses flags that would do nothing, and files that are in doubt for what other files or the table show.
// What one file shows by itself, package textfile refuses.

import (
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
)

// RefuseIdleFlags finds a flag that would change values or names, but applies to none of the formats of a command's files.
// It goes by their names, so they need not be local.
func RefuseIdleFlags(text textfile.Options, paths []string) error {
	none := func(wanted ...fileformat.Format) bool {
		return len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool { return slices.Contains(wanted, fileformat.Stated(path, text.Format)) })
	}
	switch {
	case len(text.Nulls) > 0 && none(fileformat.CSV):
		return misfit("--null applies only to CSV, and none of these files is; leave it out, and write a missing value as null")
	case text.NumberFormat != "" && none(fileformat.CSV):
		return misfit("--number-format applies only to CSV, and none of these files is; leave it out")
	case len(text.Columns) > 0 && none(fileformat.CSV):
		return misfit("--columns applies only to CSV, and none of these files is; leave it out, and choose or rename columns in a view")
	case len(text.DateFormats) > 0 && none(fileformat.CSV, fileformat.JSON):
		return misfit("--date-format applies only to CSV and JSON, and none of these files is; leave it out, and read such dates with strptime")
	}
	return nil
}

// refuseIdleFlags also counts the files that the table has already, since a folder of several formats may gain only one tonight.
func (l *loader) refuseIdleFlags() error {
	var paths []string
	for _, s := range l.announced.found.sources {
		paths = append(paths, s.path)
	}
	return RefuseIdleFlags(l.Text, paths)
}

func (l chooser) refuseDoubts() error {
	if l.Text.Trusts() {
		return nil
	}
	var headed kernel.Schema // the first file whose header --columns replaces
	for _, s := range l.Schemas {
		if s.RangeIndex != "" && indexOf(s.Columns, s.RangeIndex) < 0 && indexOf(l.Partitions, s.RangeIndex) < 0 {
			return misfit("%s: pandas has stored its index %q only as a range in the footer, so the rows would lack that column; "+
				"write it with to_parquet(index=True), or add --trust-rows to do without it", s.Path, s.RangeIndex)
		}
		if s.Unended && l.EndsLines {
			return misfit("%s: it does not end with a line break, as this site's earlier files do, so its last value may have been cut short; "+
				"load it once it is whole%s, which the table then remembers", s.Path, textfile.OrTrust)
		}
		if s.WideIntegers {
			return misfit("%s: it has integers of 128 bits, which braid would read as bytes; write them as Int64 or Decimal, or add --trust-rows to keep the bytes", s.Path)
		}
		// A column that has a type already either refuses the word, or is known to hold words.
		if i := slices.IndexFunc(s.Head.Captioned, l.isUntyped); i >= 0 {
			return misfit("%s: line %d: it has only words, as a row of units has, and would make text of column %q, whose other values are numbers or dates; "+
				"remove that row, or name a word for a missing value with --null%s", s.Path, s.Head.Line, s.Head.Captioned[i], textfile.OrTrust)
		}
		if len(headed.Head.Replaced) == 0 {
			headed = s
		}
		for i, name := range s.Head.Replaced {
			if j := slices.Index(headed.Head.Replaced, name); name != "" && j >= 0 && headed.Head.Replaced[i] != name {
				return misfit("%s: its header has %q as column %d, and that of %s has it as column %d; load each with --columns in its own order%s",
					s.Path, name, i+1, headed.Path, j+1, textfile.OrTrust)
			}
		}
	}
	return nil
}

// refuseIdleDateFormat finds dates that would stay text or numbers in spite of --date-format, given the columns that were chosen.
// The same flags serve every night, so files that lack such dates are accepted as long as the table has a place for them.
func (l chooser) refuseIdleDateFormat(columns []piece.Column) error {
	if len(l.Text.DateFormats) == 0 {
		return nil
	}
	hasValues := false
	hasDates := slices.ContainsFunc(columns, func(c piece.Column) bool {
		return indexOf(l.Partitions, c.Name) < 0 && c.Type != textfile.NoType && textfile.MayHoldDates(c.Type) && slices.ContainsFunc(slices.Collect(maps.Values(l.Shapes)), func(s *textfile.Shape) bool {
			values := s.Field(c.Name)
			return values != nil && values.Formatted
		})
	})
	for _, c := range columns {
		for _, format := range slices.Sorted(maps.Keys(l.Shapes)) {
			values := l.Shapes[format].Field(c.Name)
			hasValues = hasValues || !values.LacksValues()
			if l.declares(c.Name) || indexOf(l.Partitions, c.Name) >= 0 {
				continue
			}
			keep := "--type " + sqltext.Quote(c.Name+"="+c.Type)
			switch some, all := values.UnreadDates(c.Type); {
			case hasDates && c.Type == "BIGINT" && !l.isUntyped(c.Name): // the flag is for another column, and tonight's IDs only look like dates
			case all:
				return misfit("%s: column %q has dates as --date-format describes them, but is %s in the table or in other files; keep them as they are written with %s, or load them into another table",
					l.fileWith(c.Name), c.Name, c.Type, keep)
			case some && l.isUntyped(c.Name):
				return misfit("%s: only some values of column %q are dates as --date-format describes them, so it would be %s; find the others with --type %s, or keep all as they are written with %s",
					l.fileWith(c.Name), c.Name, c.Type, sqltext.Quote(c.Name+"=TIMESTAMP"), keep)
			}
		}
	}
	if hasValues && !slices.ContainsFunc(slices.Concat(columns, l.Has), func(c piece.Column) bool {
		return indexOf(l.Partitions, c.Name) < 0 && (l.declares(c.Name) || textfile.MayHoldDates(c.Type))
	}) {
		return misfit("%s: no column has dates as --date-format %q describes them; correct that flag, or leave it out", l.Schemas[0].Path, l.Text.DateFormats[0])
	}
	return nil
}

// refuseCut finds a new CSV file that lacks its final line break, where most of the command's files have theirs. By itself such a
// file is valid, and some writers never add one.
func (l *loader) refuseCut(schemas []kernel.Schema) error {
	const enoughFiles = 100
	i := slices.IndexFunc(schemas, func(s kernel.Schema) bool { return s.Unended })
	if i < 0 || l.Text.Trusts() {
		return nil
	}
	files, ended := 0, 0
	for _, s := range l.announced.found.sources {
		if format, _ := fileformat.Of(s.path, l.Text.Format); format != fileformat.CSV || fileformat.UncompressedName(s.path) != s.path {
			continue
		}
		if !textfile.IsUnended(s.path) {
			ended++
		}
		if files++; files == enoughFiles {
			break
		}
	}
	if 2*ended <= files {
		return nil
	}
	return misfit("%s: it does not end with a line break, as the other files do, so its last value may have been cut short; load it once it is whole%s", schemas[i].Path, textfile.OrTrust)
}

// lookalikes has a sentence for each new column that is text, though people would read its values as dates or numbers.
func (l chooser) lookalikes(columns []piece.Column) (sentences []string) {
	for _, c := range columns {
		looks := func(look textfile.Look) bool {
			return c.Type == "VARCHAR" && l.isUntyped(c.Name) && (l.Shapes[fileformat.CSV].Field(c.Name).Looks(look) || l.Shapes[fileformat.JSON].Field(c.Name).Looks(look))
		}
		if looks(textfile.LocalDate) {
			sentences = append(sentences, fmt.Sprintf("column %s is text, and sorts as text, though it looks like dates; for dates, load a new table with their order, as in --date-format %%d/%%m/%%Y", c.Name))
		} else if looks(textfile.LocalNumber) {
			sentences = append(sentences, fmt.Sprintf("column %s is text, and sorts as text, though it looks like numbers; for numbers, load a new table with their marks, as in --number-format '1.234,5'", c.Name))
		}
	}
	return sentences
}
