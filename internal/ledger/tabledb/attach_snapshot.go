package tabledb

// This file gives a table the columns of the Iceberg and Delta tables that are attached to it.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A Snapshot is what an attachment's last listing found of an Iceberg or Delta table.
type Snapshot struct {
	// ID stays the same for as long as the files and the schema do.
	ID piece.ID `cbor:"ID"`
	// Table is the ID that its writers have given it.
	Table   string         `cbor:"Table"`
	Columns []piece.Column `cbor:"Columns"`
	// FieldIDs has each column's ID, by which a residency rule follows it when it is renamed. One below 1 says that it cannot be.
	FieldIDs map[string]int `cbor:"230,keyasint,omitempty"`
	// Added is the highest lake.File.Added so far. A known name with a higher one is another file.
	Added int64 `cbor:"274,keyasint,omitempty"`
	// Through is what a release of disk format 15 or earlier had in place of Sinks: one time, of no known sink.
	Through time.Time `cbor:"300,keyasint,omitzero"`
	// Sinks has the last time that each Kafka sink has reported, even if that snapshot has expired since.
	Sinks map[string]time.Time `cbor:"301,keyasint,omitempty"`
}

// KnownSinks gives a copy of Sinks, in which an earlier release's time has the name "". The snapshot may be nil.
func (s *Snapshot) KnownSinks() map[string]time.Time {
	sinks := map[string]time.Time{}
	if s == nil {
		return sinks
	}
	maps.Copy(sinks, s.Sinks)
	if !s.Through.IsZero() {
		sinks[""] = s.Through
	}
	return sinks
}

// withSnapshot is the head once a site's table has the snapshot of its attachment.
//
// Loads only ever add columns and widen them. But such a table also renames and drops them, and a query that still uses
// the old name must fail, as it does in the table's own engines, and not read NULLs. So if all rows come from snapshots,
// the columns are made anew from theirs. Otherwise nothing says which of the old ones the other rows need, and all stay.
func (h History) withSnapshot(at Attachment, stats []piece.Stats) (Head, error) {
	all := append(h.Without(func(a Attachment) bool { return a.Site == at.Site }).Attachments, at)
	if err := refuseTwice(h.Name, at, all); err != nil {
		return h.Head, err
	}
	if h.hasOnlySnapshots(all) {
		return h.shapedBy(all)
	}
	agreed, err := h.widened(drift.Schema{Columns: at.Snapshot.Columns}, stats, all)
	if err != nil {
		return agreed, err
	}
	return agreed, refuseLoss(at, agreed.Shapes[len(agreed.Shapes)-1].Columns)
}

func (h History) hasOnlySnapshots(all []Attachment) bool {
	now := h.Latest()
	return len(all) > 0 && !slices.ContainsFunc(all, func(a Attachment) bool { return a.Snapshot == nil }) &&
		!slices.ContainsFunc(slices.Concat(now.Loads, now.Replaced), func(l Load) bool { return !l.IsAttached() })
}

// shapedBy goes by the order of the sites' names, so that the columns' order does not depend on which was listed last.
func (h History) shapedBy(all []Attachment) (Head, error) {
	h.Widenings = nil // nobody has looked at a snapshot's values
	columns, err := columnsOfSnapshots(slices.SortedFunc(slices.Values(all), func(a, b Attachment) int { return cmp.Compare(a.Site, b.Site) }))
	if err != nil || slices.Equal(columns, h.Latest().Columns) {
		return h.Head, err
	}
	if _, err := h.Whole(); err != nil { // loaded rows that have yet to be published need the old columns
		return h.Head, err
	}
	return h.reshaped(columns), nil
}

func columnsOfSnapshots(all []Attachment) (columns []piece.Column, err error) {
	for _, a := range all {
		for _, c := range a.Snapshot.Columns {
			if _, err := Agree(columns, []piece.Column{c}); err != nil {
				return nil, fmt.Errorf("%w: column %q is %s at %s, and has a type at another site that cannot hold that; "+
					"change one of them, then detach the table at those sites and attach it again", core.ErrInvalid, c.Name, c.Type, a.Site)
			}
		}
		columns, _ = Agree(columns, a.Snapshot.Columns)
	}
	for _, a := range all {
		if err := refuseLoss(a, columns); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

// refuseLoss is CheckWidening for a snapshot, whose statistics may be missing.
func refuseLoss(at Attachment, table []piece.Column) error {
	if at.Snapshot == nil {
		return nil
	}
	for own, wide := range pairs(at.Snapshot.Columns, table) {
		for part, widePart := range parts(own, wide) {
			if mayLose(part.Type, widePart.Type) {
				return fmt.Errorf("%w: column %q is %s at %s and %s elsewhere, which may not hold all its values; give it one type", core.ErrInvalid, own.Name, own.Type, at.Site, wide.Type)
			}
		}
	}
	return nil
}

// refuseTwice finds two sites that read one table, as they can from a store or a catalog that both reach.
func refuseTwice(table string, at Attachment, all []Attachment) error {
	for _, other := range all {
		if other.Site != at.Site && other.Snapshot != nil && other.Snapshot.Table == at.Snapshot.Table && at.Snapshot.Table != "" && !at.Append && !other.Append {
			return fmt.Errorf("%w: %s has the same table ID as %s, which %s has attached to table %s.\n"+
				"  If it is that table, or a replica: attach it at one site only.\n"+
				"  If it began as a copy, and its rows are its own: run `braid attach` at %s with --append", core.ErrInvalid, at.Location, other.Location, other.Site, table, at.Site)
		}
	}
	return nil
}

// ColumnGaps describes each site whose Iceberg or Delta table lacks columns or nested fields that the table has. That is
// how it looks when a column has been renamed at some sites only, so that a sum of it misses the others.
func (t Table) ColumnGaps() (gaps []string) {
	for _, at := range t.Attachments {
		if at.Snapshot == nil {
			continue
		}
		if lacked := lacking("", t.Columns, at.Snapshot.Columns); len(lacked) > 0 {
			gaps = append(gaps, fmt.Sprintf("the %s table of site %s has no column %s, so its rows have NULL there", at.Format, at.Site, strings.Join(lacked, " or ")))
		}
	}
	return gaps
}

// lacking names those of some columns, and of the fields at any depth within them, that others do not have.
func lacking(within string, all, others []piece.Column) (names []string) {
	for _, c := range all {
		name := strings.Trim(within+"."+c.Name, ".")
		if i := slices.IndexFunc(others, func(d piece.Column) bool { return strings.EqualFold(c.Name, d.Name) }); i < 0 {
			names = append(names, name)
		} else if others[i].Type != c.Type {
			names = append(names, lacking(name, inner(c.Type), inner(others[i].Type))...)
		}
	}
	return names
}
