package load

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/drift"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/ledger/tabledb"
)

// A Target is the table that some files are for.
type Target struct {
	Table string
	Has   []piece.Column
	// Widenings are those that its values allow.
	Widenings drift.Widenings
	// PartitionedBy names columns that every file must have, in itself or in its folders.
	PartitionedBy []string
	// Types overrides the types that would be inferred, by column.
	Types map[string]string
	Text  textfile.Options
	// Healing says that the files were accepted before, perhaps among others and with columns that have been dropped since.
	Healing bool
	// ReadsAnew says that the files replace the very rows that gave the table its types, or may.
	ReadsAnew bool
	// EndsLines says that all the CSV files which the table has from this site ended with a line break.
	EndsLines bool
	// Extent is how much of each text file its types are inferred from.
	Extent textfile.Extent
}

// Conversion says how to turn some of the files into splits with the chosen columns.
func (t Target) Conversion(sources []kernel.Source, chosen Choice, dir string) kernel.Conversion {
	return kernel.Conversion{Sources: sources, Columns: chosen.Columns, Declared: chosen.Declared, Text: t.Text, Extent: t.Extent, Dir: dir}
}

func (l *loader) target() Target {
	return Target{Table: l.Table, Has: api.Columns(l.open.Columns), PartitionedBy: l.open.PartitionedBy, Types: l.Types, Text: l.Text, Extent: l.extent,
		Healing: l.open.Heals, ReadsAnew: l.open.ReadsAnew, Widenings: l.open.Widenings, EndsLines: l.open.EndsLines}
}

func (l *loader) chooseColumns(ctx context.Context, sources []*source) error {
	if err := l.refuseIdleFlags(); err != nil && !l.open.Heals {
		return err
	}
	target := l.target()
	inferred, err := l.infer(ctx, sources)
	if err != nil {
		return err
	}
	chosen, err := choose(ctx, l.pool, target, inferred)
	if err := cmp.Or(err, l.refuseCut(inferred.Schemas)); err != nil {
		return err
	}
	if l.chosen = chosen; len(chosen.Columns)+len(target.Has) == 0 {
		chosen.Gaps = []string{fmt.Sprintf("these files are empty, so table %s has no columns, and cannot be queried until a file with rows or a header is loaded", l.Table)}
	}
	l.note(func(p *Progress) {
		p.Notes = slices.Concat(p.Notes, Changes(target.Has, chosen.Columns), chosen.Cuts, chosen.Gaps)
	})
	return nil
}

// A Choice is the columns for some files.
type Choice struct {
	Columns []piece.Column
	// Declared names those that have the type that the user gave, or one as exact.
	Declared []string
	// Gaps has a sentence for each column that some CSV or Parquet file lacks, and one if a file may have been cut short.
	Gaps []string
	// Cuts has a sentence for each column whose times lose digits.
	Cuts []string
	// AsText has a drift.Text for each of the table's columns whose UUIDs the user wants as text.
	AsText drift.Widenings
}

type chooser struct {
	Target
	kernel.Inference
	pool *kernel.Pool
}

// Columns gives the sources' columns the types that the table will have. It refuses files that seem meant for another table.
func Columns(ctx context.Context, pool *kernel.Pool, target Target, sources []kernel.Source) (Choice, error) {
	inferred, err := pool.Infer(ctx, sources, target.Text, target.Extent)
	if err != nil {
		return Choice{}, err
	}
	return choose(ctx, pool, target, inferred)
}

func choose(ctx context.Context, pool *kernel.Pool, target Target, inferred kernel.Inference) (_ Choice, err error) {
	if len(inferred.Columns) == 0 && !inferred.HasRejects {
		return Choice{}, nil
	}
	hasRejects := piece.MayHaveRejects(target.Has)
	target.Has = piece.Visible(target.Has)
	l, columns := chooser{target, inferred, pool}, inferred.Columns
	if err := cmp.Or(l.refuseReservedNames(), l.refuseStrangers(), l.refuseUnpartitioned(), l.refuseBlanks(), l.refuseNullWord(), l.refuseLatecomers(), l.refuseChangedUnions(), l.refuseMixtures(), l.refuseDoubts()); err != nil && !l.Healing {
		return Choice{}, err
	}
	declared := slices.Sorted(maps.Keys(l.Types))
	for _, name := range declared {
		i := indexOf(columns, name)
		if i < 0 && (l.Healing || indexOf(l.Has, name) >= 0) { // the same flags serve every night, and some nights lack a column
			continue
		} else if i < 0 {
			return Choice{}, misfit("--type names the column %q, which neither these files nor table %s have", name, l.Table)
		}
		if columns[i].Type, err = l.spell(ctx, l.Types[name]); err != nil {
			return Choice{}, fmt.Errorf("--type of column %q: %w", name, err)
		}
	}
	var asText drift.Widenings
	for _, has := range l.Has {
		if i := indexOf(columns, has.Name); i >= 0 {
			asked := columns[i].Type
			if text := drift.WithText(has, columns[i]); text != has.Type && l.declares(has.Name) {
				has.Type, asText = text, append(asText, drift.PlaceOf(has).To(drift.Text))
			}
			if columns[i], err = l.agree(l.drifted(has, columns[i]), columns[i]); err != nil && !l.Healing {
				return Choice{}, err
			}
			if columns[i].Type == "DOUBLE" && asked != "DOUBLE" && asked != "FLOAT" { // whoever asks for BIGINT has not allowed rounding
				declared = slices.DeleteFunc(declared, func(name string) bool { return strings.EqualFold(name, has.Name) })
			}
		}
	}
	// A heal must have the flags of the load that it repeats, so it cannot be asked for --type. But it must reject what that load did.
	if l.Healing && !hasRejects {
		declared = nil
		for _, c := range columns {
			declared = append(declared, c.Name)
		}
	} else if err := l.refuseIdleDateFormat(columns); err != nil && !l.Healing {
		return Choice{}, err
	}
	return l.withRejectColumns(Choice{columns, declared, append(l.gaps(), l.lookalikes(columns)...), l.cuts(columns), asText})
}

// refuseStrangers finds a file that shares no column with the table or, if that is new, with the files that make it.
// The columns of partitions do not count, since they say where a file lies and not what it is.
func (l chooser) refuseStrangers() error {
	own := func(columns []piece.Column) []piece.Column {
		return slices.DeleteFunc(slices.Clone(columns), func(c piece.Column) bool { return indexOf(l.Partitions, c.Name) >= 0 })
	}
	known, whose := own(l.Has), "table "+l.Table
	isNew := len(known) == 0
	strangers := slices.DeleteFunc(slices.Clone(l.Schemas), func(s kernel.Schema) bool { return len(own(s.Columns)) == 0 })
	if isNew && len(strangers) > 0 {
		known, whose = own(strangers[0].Columns), strangers[0].Path
	}
	for before := -1; len(strangers) != before; {
		before = len(strangers)
		strangers = slices.DeleteFunc(strangers, func(s kernel.Schema) bool {
			shares := slices.ContainsFunc(s.Columns, func(c piece.Column) bool { return indexOf(known, c.Name) >= 0 })
			if shares && isNew { // a third file may join two that share nothing
				known = append(known, slices.DeleteFunc(own(s.Columns), func(c piece.Column) bool { return indexOf(known, c.Name) >= 0 })...)
			}
			return shares
		})
	}
	if len(strangers) == 0 {
		return nil
	}
	return misfit("%s: its columns (%s) have none in common with those of %s (%s); load it into another table or, if it has no header line, name its columns with --columns",
		strangers[0].Path, listed(strangers[0].Columns, false), whose, listed(known, false))
}

// refuseUnpartitioned finds a file whose rows would have NULL for a column of the table's partitions, as when it was
// copied out of its folder. Every job on its day would miss them.
func (l chooser) refuseUnpartitioned() error {
	for _, column := range l.PartitionedBy {
		for _, s := range l.Schemas {
			if indexOf(l.Partitions, column) < 0 && indexOf(s.Columns, column) < 0 {
				return misfit("%s: table %s is partitioned by %s, which this file has neither as a column nor as a folder; move it into a folder %[3]s=VALUE, or %[3]s=__HIVE_DEFAULT_PARTITION__ for NULL",
					s.Path, l.Table, column)
			}
		}
	}
	return nil
}

// gaps passes over JSON, where a key is often left out.
func (l chooser) gaps() (sentences []string) {
	all := slices.Concat(l.Has, l.Columns)
	for i, c := range all {
		lacks := func(s kernel.Schema) bool {
			return s.Format != fileformat.JSON && indexOf(s.Columns, c.Name) < 0
		}
		if indexOf(all, c.Name) == i && indexOf(l.Partitions, c.Name) < 0 {
			if j := slices.IndexFunc(l.Schemas, lacks); j >= 0 {
				sentences = append(sentences, fmt.Sprintf("column %s is NULL in the rows of each file that lacks it, such as %s", c.Name, l.Schemas[j].Path))
			}
		}
	}
	if i := slices.IndexFunc(l.Schemas, func(s kernel.Schema) bool { return s.Unended }); i >= 0 {
		sentences = append(sentences, fmt.Sprintf("%s does not end with a line break; if it was cut short, its last value may be wrong", l.Schemas[i].Path))
	}
	if i := slices.IndexFunc(l.Schemas, func(s kernel.Schema) bool { return s.Head.EmptyFrom > 0 }); i >= 0 {
		sentences = append(sentences, fmt.Sprintf("passed over the empty rows at the end of %s, from line %d; --trust-rows keeps such rows, as NULLs", l.Schemas[i].Path, l.Schemas[i].Head.EmptyFrom))
	}
	return sentences
}

// Changes has a sentence for the columns that a table gains, and one for each that gets another type.
func Changes(before, after []piece.Column) (sentences []string) {
	var added []piece.Column
	for _, c := range piece.Visible(after) {
		if i := indexOf(before, c.Name); i < 0 {
			added = append(added, c)
		} else if before[i].Type != c.Type {
			sentences = append(sentences, fmt.Sprintf("column %s was %s, and is now %s", c.Name, before[i].Type, c.Type))
		}
	}
	if len(added) > 0 {
		sentences = slices.Insert(sentences, 0, "new columns: "+listed(added, true))
	}
	return sentences
}

func listed(columns []piece.Column, withTypes bool) string {
	var names []string
	for _, c := range columns {
		if withTypes {
			c.Name += " " + c.Type
		}
		names = append(names, c.Name)
	}
	return strings.Join(names, ", ")
}

func indexOf(columns []piece.Column, name string) int {
	return slices.IndexFunc(columns, func(c piece.Column) bool { return strings.EqualFold(c.Name, name) })
}

// spell gives DuckDB's own name for a type, such as VARCHAR for text.
func (l chooser) spell(ctx context.Context, given string) (spelled string, err error) {
	err = l.pool.Session(ctx, func(s *kernel.Session) error {
		rows, err := s.Query(ctx, "SELECT typeof(CAST(NULL AS "+given+"))")
		if err == nil {
			spelled = strings.Join(slices.Concat(rows...), "")
		}
		return err
	})
	return spelled, err
}

// agree widens a table's column to hold the files' values. Where it cannot, a
// type that was only inferred from text gives way: the text is parsed as the
// table's type, and fails at the line that does not fit.
func (l chooser) agree(table, files piece.Column) (piece.Column, error) {
	declared := l.declares(table.Name)
	if !declared {
		files = asFineAs(table, files)
	}
	agreed, err := tabledb.Agree([]piece.Column{table}, []piece.Column{files})
	switch {
	case l.ReadsAnew && !declared && err != nil && table.Type == "VARCHAR" && indexOf(l.Partitions, table.Name) < 0:
		return table, misfit("column %q of table %s is VARCHAR, and would stay text though these files have %s. To keep it so, add --type '%[1]s=VARCHAR'. "+
			"To change it, empty it with `braid drop --table %[2]s --column %[1]s`, and load every site's files again with --replace (until then it is NULL in their rows); or drop the table", table.Name, l.Table, files.Type)
	case declared && err != nil:
		return table, misfit("column %q of table %s is %s, which cannot become %s; to change it, empty it with `braid drop --table %[2]s --column %[1]s`, "+
			"and load every site's files again with --replace (until then it is NULL in their rows); or drop the table", table.Name, l.Table, table.Type, files.Type)
	case declared:
		return agreed[0], nil
	// A DECIMAL was chosen for its exactness, and text is inferred as DOUBLE only for want of knowing that.
	case err == nil && !(strings.HasPrefix(table.Type, "DECIMAL") && agreed[0].Type == "DOUBLE"):
		return agreed[0], nil
	}
	for _, s := range l.Schemas {
		i := indexOf(s.Columns, table.Name)
		if i < 0 || s.Format.IsText() || indexOf(l.Partitions, table.Name) >= 0 {
			continue
		}
		wider, err := tabledb.Agree([]piece.Column{table}, s.Columns[i:i+1])
		if err != nil && slices.Contains(s.Empty, s.Columns[i].Name) { // pandas calls any such column a DOUBLE
			continue
		} else if err != nil {
			return table, misfit("%s: column %q is %s, but %s in table %s; cast it with --type '%[2]s=%[4]s', or load it into another table",
				s.Path, table.Name, s.Columns[i].Type, table.Type, l.Table)
		}
		table = wider[0]
	}
	return table, nil
}

// misfit is an error of the files' own, which no second try would change.
func misfit(format string, args ...any) error {
	return &kernel.Error{Class: kernel.Input, Text: fmt.Sprintf(format, args...)}
}
