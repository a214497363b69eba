package ledger

// This file describes what a statement does to a table that was made in SQL.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/ledger/tabledb"
)

// A WriteMode says which rows of a table give way to a job's output.
type WriteMode string

const (
	// Append takes no rows away.
	Append WriteMode = "append"
	// OverwriteGiven replaces each partition of which the output has a row.
	OverwriteGiven WriteMode = "overwrite given"
	// OverwriteNamed replaces the partitions that Write.Named selects, even if the output has no rows.
	OverwriteNamed WriteMode = "overwrite named"
	// Rewrite is for DELETE, UPDATE and MERGE. The output has more columns than the table, from piece.MarkerColumn on.
	Rewrite WriteMode = "rewrite"
	// Compact replaces Write.Segments by their own rows. No user's statement ever fails because of it.
	Compact WriteMode = "compact"
)

// A Write says how a job's output changes a table. The query must give the table's columns, with their names and types and in their order.
//
// What the statement has read of the table is found from its plan: every partition that a filter on one of its scans may pass.
// The finished job's Output.Changed counts the rows for the statement's tag.
type Write struct {
	// Key is the table's name. The statement fails if that means another table, or none, by the time that it publishes.
	Key ddl.Key `cbor:"1,keyasint"`
	// Table is the table's Definition.Job, which is its identity.
	Table tabledb.JobID `cbor:"2,keyasint"`
	// PartitionBy is the table's Definition.PartitionBy.
	PartitionBy []string  `cbor:"3,keyasint,omitempty"`
	Mode        WriteMode `cbor:"4,keyasint"`
	// Named selects, for OverwriteNamed, the partitions whose names have all of these terms. So none selects the whole table.
	// Each is a value of piece.PartitionTermSQL, computed in the statement's time zone.
	Named []string `cbor:"5,keyasint,omitempty"`
	// Segments are all that a compaction reads.
	Segments []SegmentID `cbor:"6,keyasint,omitempty"`
	// DeletesBy has the columns that a DELETE's condition reads, if all are partition columns.
	DeletesBy []string `cbor:"7,keyasint,omitempty"`
	// Family is set for a compaction that writes at the homes of that family of copies.
	Family *piece.ID `cbor:"8,keyasint,omitempty"`
}

// Family is that of the job's Write, or nil.
func (s Spec) Family() *piece.ID {
	if s.Writes == nil {
		return nil
	}
	return s.Writes.Family
}

// ReplacesAll reports whether the statement leaves none of its table's earlier rows, whatever they are.
func (s Spec) ReplacesAll() bool {
	return s.Creates != nil && s.Creates.Replace || s.Does(OverwriteNamed) && len(s.Writes.Named) == 0
}

// A parsedWrite is what a job's SQL says of its effect on a table.
type parsedWrite struct {
	// query is the same for statements that compute their rows in the same way, whether they create, insert or overwrite.
	query piece.ID
	// deletesAll is set for TRUNCATE, and DELETE without a condition.
	deletesAll bool
}

func parseWrite(s Spec) parsedWrite {
	query, deletesAll := s.SQL, false
	switch statement, _ := ddl.Parse(s.SQL); {
	case statement == nil:
	case statement.Write == nil:
		query = statement.Query
	case statement.Verb == ddl.Insert && statement.Write.Source != "":
		query = statement.Write.With + "\n" + statement.Write.Source
	case statement.Verb == ddl.Truncate || statement.Verb == ddl.Delete:
		deletesAll = statement.Write.On+statement.Write.Source == ""
	}
	return parsedWrite{piece.Name(sqltext.OneLine(query), s.TimeZone), deletesAll}
}

// clearedBy selects the partitions in which a statement leaves nothing of earlier ones, not even of rows that those should have written. It is
// given what the statement has replaced. An UPDATE or a MERGE clears none, and nor does a DELETE that merely happened to match all the rows.
func clearedBy(s Spec, replaced []string) (cleared []string) {
	switch {
	case s.Does(OverwriteNamed):
		return []string{strings.Join(s.Writes.Named, "/")}
	case !s.Does(Rewrite):
		return replaced
	case parseWrite(s).deletesAll:
		return everywhere
	case len(s.Writes.DeletesBy) == 0:
		return nil
	}
	var columns []string
	for _, name := range s.Writes.DeletesBy {
		columns = append(columns, piece.PartitionTermPrefix(piece.Column{Name: name}))
	}
	for _, name := range replaced {
		cleared = append(cleared, termsSharedWith(strings.Join(columns, "/"), name))
	}
	return cleared
}

// Write describes a statement on this table.
func (d Definition) Write(mode WriteMode, named ...string) *Write {
	return &Write{Key: d.Key(), Table: d.Job, PartitionBy: d.PartitionBy, Mode: mode, Named: named}
}

// TableKey names the table that the job creates or writes to, if any.
func (s Spec) TableKey() (_ ddl.Key, ok bool) {
	switch {
	case s.Creates != nil:
		return s.Creates.Found.Key, true
	case s.Writes != nil:
		return s.Writes.Key, true
	}
	return ddl.Key{}, false
}

// TableID gives the Definition.Job of the table that the job creates or writes to, or else nothing.
func (j Job) TableID() tabledb.JobID {
	switch {
	case j.Creates != nil:
		return j.ID
	case j.Writes != nil:
		return j.Writes.Table
	}
	return ""
}

// PartitionBy names the columns by which the job's table is partitioned.
func (s Spec) PartitionBy() []string {
	switch {
	case s.Creates != nil:
		return s.Creates.PartitionBy
	case s.Writes != nil:
		return s.Writes.PartitionBy
	}
	return nil
}

// HasSegments reports whether the job must be published by Segments.Publish.
func (s Spec) HasSegments() bool { return s.Writes != nil || len(s.PartitionBy()) > 0 }

// Does reports whether the job writes to a table in this mode.
func (s Spec) Does(mode WriteMode) bool { return s.Writes != nil && s.Writes.Mode == mode }

// TableColumns leaves those that only a rewrite has out of the columns of the job's output.
func (s Spec) TableColumns(output []piece.Column) []piece.Column {
	if i := slices.IndexFunc(output, func(c piece.Column) bool { return c.Name == piece.MarkerColumn }); i >= 0 && s.Does(Rewrite) {
		return output[:i]
	}
	return output
}

// Target gives the name by which the job's query reads the table that it writes to, or else nothing.
func (s Spec) Target() string {
	if s.Writes == nil {
		return ""
	}
	return sqltext.Fold(s.Writes.Key.String())
}

// Compaction describes a job that writes the rows of some of a table's segments again, in the order of some columns.
// One may be piece.RowColumn, which keeps the order that they have.
func (s *TableSnapshot) Compaction(d Definition, segments []SegmentID, order []string) Spec {
	name := sqltext.Fold(d.Key().String())
	spec := Spec{User: d.Owner, Statement: "COMPACT", SQL: "COMPACT " + name, Expanded: "FROM " + sqltext.Name(name)}
	spec.Tables, spec.Inputs = []string{name}, map[string]tabledb.JobID{name: s.Table}
	if slices.Contains(order, piece.RowColumn) && !isAmong(s.Columns, piece.RowColumn) {
		var columns string
		for _, c := range s.Columns {
			columns += sqltext.Name(c.Name) + ", "
		}
		spec.Expanded = fmt.Sprintf("SELECT * EXCLUDE (%s) %s AS numbered(%s%[1]s)", piece.RowColumn, spec.Expanded, columns)
	}
	before := " ORDER BY "
	for _, column := range order {
		spec.Expanded, before = spec.Expanded+before+sqltext.Name(column), ", "
	}
	spec.Writes, spec.Lineage = d.Write(Compact), new(s.log.Lineage)
	spec.Writes.Segments, spec.Lineage.Basis = segments, basisOf([]tabledb.Table{s.Outline(name)})
	spec.Uses = []Use{d.Use(d.Key())}
	spec.Consulted = spec.Uses
	return spec
}

// Places finds those of some segments that this version has.
func (s *TableSnapshot) Places(ids []SegmentID) []int { return placesOf(s.Segments, ids) }

func placesOf(segments []LiveSegment, ids []SegmentID) (places []int) {
	for _, id := range ids {
		if i, found := slices.BinarySearchFunc(segments, id, func(s LiveSegment, id SegmentID) int { return s.ID.compare(id) }); found {
			places = append(places, i)
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// A LiveOutput is the segments that a table still has of one job's output.
type LiveOutput struct {
	Segments []LiveSegment
	// Written counts the rows that the job added to the table.
	Written int64
}

// Needs lists the attempts whose outputs its readers need: its own, and those that hold its vectors.
func (o LiveOutput) Needs() []piece.Owner { return slices.Collect(maps.Keys(neededFor(o.Segments...))) }

// Outputs lists those that have any segment, the oldest first.
func (s *TableSnapshot) Outputs() (outputs []LiveOutput) {
	rest := s.Segments
	for _, c := range s.log.commits {
		n := 0
		for n < len(rest) && rest[n].ID.Commit == c.number {
			n++
		}
		output := LiveOutput{Segments: rest[:n]}
		for _, segment := range c.Edit.Adds {
			output.Written += LiveSegment{Segment: segment}.Rows()
		}
		if rest = rest[n:]; n > 0 {
			outputs = append(outputs, output)
		}
	}
	return outputs
}
