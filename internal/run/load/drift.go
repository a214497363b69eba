package load

import (
	"slices"

	"braid/api"
	"braid/internal/base/drift"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/ledger/tabledb"
)

// drifted gives a table's column the files' type wherever they would be refused otherwise, and no stored value changes.
func (l chooser) drifted(table, files piece.Column) piece.Column {
	if table.Type == files.Type || indexOf(l.Partitions, table.Name) >= 0 {
		return table
	}
	isStated, isInferred := l.declares(table.Name), false
	for _, s := range l.Schemas {
		if i := indexOf(s.Columns, table.Name); i >= 0 && s.Format.IsText() {
			isInferred = isInferred || s.Format == fileformat.JSON || !l.Shapes[s.Format].Field(table.Name).LacksValues()
		} else if i >= 0 {
			isStated = isStated || !slices.Contains(s.Empty, s.Columns[i].Name)
		}
	}
	// Text may well be parsed as a type that inference never gives, such as an INTERVAL, or as a near one, such as a time with a zone.
	isForeign := textfile.IsInferred(table.Type) && !textfile.IsInferred(files.Type)
	switch {
	case isStated, isInferred && isForeign:
		return tabledb.Drifted(drift.Schema{Columns: []piece.Column{table}, Widenings: l.Widenings}, []piece.Column{files})[0]
	case isInferred:
		table.Type = l.Widenings.Toward(table, files)
	}
	return table
}

// Widenings gives those that all the splits with these columns allow. A type that was named stays, even if there is no split.
func (c Choice) Widenings(ofSplits []drift.Widenings) drift.Widenings {
	inferred := slices.Clone(c.Columns)
	for _, name := range c.Declared {
		if i := indexOf(inferred, name); i >= 0 {
			inferred = slices.Delete(inferred, i, i+1)
		}
	}
	return slices.Sorted(slices.Values(slices.Concat(drift.AllowedBy(inferred, ofSplits...), c.AsText)))
}

// takeWidenings takes them out of the splits, since the site needs only those that all have.
func takeWidenings(splits []*api.Split) (lists []drift.Widenings) {
	for _, split := range splits {
		lists, split.Widenings = append(lists, split.Widenings), nil
	}
	return lists
}
