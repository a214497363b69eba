package load

// A table's types come from its first load. This file keeps answers from depending on which load that was.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
)

// refuseBlanks finds new columns of CSV that have only empty strings. Those are text if text follows, and NULL if numbers do.
func (l chooser) refuseBlanks() error {
	var first string
	var flags []string
	for _, c := range l.Columns {
		elsewhere := indexOf(l.Partitions, c.Name) >= 0 || slices.ContainsFunc(l.Schemas, func(s kernel.Schema) bool {
			return s.Format != fileformat.CSV && indexOf(s.Columns, c.Name) >= 0
		})
		if l.isUntyped(c.Name) && !elsewhere && l.Shapes[fileformat.CSV].Field(c.Name).IsBlank() {
			first, flags = cmp.Or(first, c.Name), append(flags, "--type "+sqltext.Quote(c.Name+"=VARCHAR"))
		}
	}
	if len(flags) == 0 {
		return nil
	}
	return misfit("%s: column %q has only empty strings or spaces, which do not show its type; name the type of each such column, as in %s",
		l.fileWith(first), first, strings.Join(flags, " "))
}

// refuseNullWord finds a new column that only folders such as dock=NULL give. That is text if text follows, and NULL if numbers do.
func (l chooser) refuseNullWord() error {
	for _, name := range l.OnlyNullWord {
		if l.isUntyped(name) {
			return misfit("%s: the only value of column %q is the folder's word NULL, which does not show its type; "+
				"load it with other partitions, or name the type, as in --type %s", l.Schemas[0].Path, name, sqltext.Quote(name+"=BIGINT"))
		}
	}
	return nil
}

// isUntyped reports whether neither the table nor the user has given a column a type.
func (t Target) isUntyped(column string) bool {
	i := indexOf(t.Has, column)
	return (i < 0 || t.Has[i].Type == textfile.NoType) && !t.declares(column)
}

// refuseLatecomers finds files that the table's type can take, but that would have kept their own type had they come first.
func (l chooser) refuseLatecomers() (err error) {
	for _, files := range l.Columns {
		i := indexOf(l.Has, files.Name)
		if i < 0 || l.declares(files.Name) {
			continue
		}
		sqltext.WithPaired(files.Type, l.Has[i].Type, func(own, its string) string {
			if err == nil && l.wouldPrevail(files.Name, own, its) {
				err = misfit("%s: column %q has %s in these files, where table %s has %s; convert it with --type %s",
					l.fileWith(files.Name), files.Name, own, l.Table, its, sqltext.Quote(files.Name+"="+l.Has[i].Type))
			}
			return own
		})
	}
	return err
}

// wouldPrevail reports whether the files' own type, for a column or a part of it, could have taken the values that gave the table its type.
func (l chooser) wouldPrevail(column, own, its string) bool {
	inJSON := l.Shapes[fileformat.JSON].Field(column) != nil
	switch {
	case indexOf(l.Partitions, column) >= 0: // a folder's value for an integer or a DATE is checked later, with a more exact message
		return own == "VARCHAR" && textfile.IsInferred(its) && its != "BIGINT" && its != "DATE"
	case its == "VARCHAR":
		return inJSON && (own == "JSON" || textfile.IsNested(own))
	case len(sqltext.Fields(its)) > 0:
		_, _, isMap := sqltext.MapOf(own)
		return inJSON && isMap && own != textfile.NoKeys
	}
	return its == "DOUBLE" && strings.HasPrefix(own, "DECIMAL")
}

// refuseMixtures finds a Parquet or Avro column to which the other files of its load would give a type that no later load could:
// an integer for a BOOLEAN, a clock time for an instant or, by text alone, a DOUBLE for a DECIMAL.
func (l chooser) refuseMixtures() (err error) {
	for _, s := range l.Schemas {
		if s.Format.IsText() {
			continue
		}
		for _, c := range s.Columns {
			i := indexOf(l.Columns, c.Name)
			if i < 0 || c.Type == l.Columns[i].Type || !l.isUntyped(c.Name) || slices.Contains(s.Empty, c.Name) || indexOf(l.Partitions, c.Name) >= 0 {
				continue
			}
			sqltext.WithPaired(c.Type, l.Columns[i].Type, func(own, united string) string {
				changes := own == "BOOLEAN" && !slices.Contains([]string{own, "VARCHAR", "JSON"}, united) ||
					(own == textfile.Zoned || own == zonedNanos) && united == "TIMESTAMP_NS" ||
					strings.HasPrefix(own, "DECIMAL") && united == "DOUBLE" && !l.statesFloat(c.Name)
				if err == nil && changes {
					err = misfit("%s: column %q has %s, which the other files would turn into %s; name its type, as in --type %s",
						s.Path, c.Name, own, united, sqltext.Quote(c.Name+"="+c.Type))
				}
				return own
			})
		}
	}
	return err
}

func (l chooser) statesFloat(column string) bool {
	return slices.ContainsFunc(l.Schemas, func(s kernel.Schema) bool {
		i := indexOf(s.Columns, column)
		return i >= 0 && (sqltext.Has(s.Columns[i].Type, "DOUBLE") || sqltext.Has(s.Columns[i].Type, "FLOAT"))
	})
}

// fileWith gives the first file that has a column, or the very first if only folders give it.
func (l chooser) fileWith(column string) string {
	return l.Schemas[max(0, slices.IndexFunc(l.Schemas, func(s kernel.Schema) bool { return indexOf(s.Columns, column) >= 0 }))].Path
}

func (t Target) declares(column string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(t.Types)), func(name string) bool { return strings.EqualFold(name, column) })
}

// cuts passes over a column whose type was named, since that allows the loss.
func (l chooser) cuts(columns []piece.Column) (sentences []string) {
	for _, c := range columns {
		isCut := slices.ContainsFunc(slices.Collect(maps.Values(l.Shapes)), func(rows *textfile.Shape) bool {
			return sqltext.Has(c.Type, textfile.Zoned) && rows.Field(c.Name).Cuts(c.Type)
		})
		if isCut && !l.declares(c.Name) {
			sentences = append(sentences, fmt.Sprintf("column %s has times with nanoseconds, which are cut to microseconds, as in DuckDB; "+
				"a new table can keep them, with --type %s", c.Name, sqltext.Quote(c.Name+"="+withNanoseconds(c.Type))))
		}
	}
	return sentences
}

const zonedNanos = "TIMESTAMPTZ_NS"

func withNanoseconds(typ string) string {
	if typ == textfile.Zoned {
		return zonedNanos
	}
	return sqltext.WithInner(typ, withNanoseconds)
}

// asFineAs gives the files' column nanoseconds wherever the table's has them, so that the two can agree in all else.
func asFineAs(table, files piece.Column) piece.Column {
	files.Type = sqltext.WithPaired(files.Type, table.Type, func(own, its string) string {
		if own == textfile.Zoned && its == zonedNanos {
			return its
		}
		return own
	})
	return files
}
