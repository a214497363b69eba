package tabledb

// This file takes back the types that dropped or reverted loads gave to a table's columns.
//
// A load's splits have at most the types that the table had once it was committed. So the table can go back to
// the types that it had when the newest load that stays came in. Jobs that have pinned a version keep that version's.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// An undoing says how much of some loads is taken back, beside the types that they widened.
type undoing int

const (
	// rowsOnly keeps the columns that they added, since jobs may be waiting for those partitions to come again.
	rowsOnly undoing = iota
	// typesToo leaves those columns without a type, which the next load gives them.
	typesToo
	// columnsToo removes them.
	columnsToo
)

// narrowed is the head once some partitions of some loads have gone for good.
func (h History) narrowed(goes func(Load, Partition) bool, undo undoing) Head {
	stays, went := h.newestRows(goes)
	later := slices.IndexFunc(h.Shapes, func(s shape) bool { return s.Since > stays })
	if later < 0 || went < h.Shapes[later].Since || slices.ContainsFunc(h.Attachments, func(a Attachment) bool { return a.Snapshot != nil }) {
		return h.Head // a snapshot has columns even without files
	}
	now := h.Latest()
	was := drift.Schema{Columns: without(h.columnsAt(stays), h.HideDropped(Load{Since: stays}, h.Version).Hidden), Widenings: h.Shapes[later].Allowed}
	inFolders := now.PartitionColumns()
	var columns []piece.Column
	var allowed drift.Widenings
	for _, c := range now.Columns {
		own, widenings := []piece.Column{c}, h.Widenings
		switch i := slices.IndexFunc(was.Columns, func(d piece.Column) bool { return d.Name == c.Name }); {
		case i >= 0 && undo == rowsOnly && was.Columns[i].Type == unknown: // queries of the other partitions need a type to bind
		case undo == typesToo && h.namesTypeOf(c.Name) && (i < 0 || was.Columns[i].Type == unknown):
		case i >= 0:
			// The same files must be able to come again. An old shape does not say what allowed that.
			if _, err := AgreeByValues(drift.Schema{Columns: was.Columns[i : i+1], Widenings: was.Widenings}, drift.Schema{Columns: own}); err == nil && was.Columns[i] != c {
				own, widenings = was.Columns[i:i+1], was.Widenings
			}
		case undo == rowsOnly || inFolders[strings.ToLower(c.Name)]:
		case undo == typesToo:
			own[0].Type = unknown
		default:
			continue
		}
		columns, allowed = append(columns, own...), append(allowed, drift.AllowedBy(own, widenings)...)
	}
	if slices.Equal(columns, now.Columns) || len(columns) == 0 {
		return h.Head
	}
	narrow := h.reshaped(columns)
	narrow.Widenings = slices.Sorted(slices.Values(allowed))
	return narrow
}

// refuseLastingType refuses the revert of a load if a column would keep the type to which that widened it, so that the rows
// which come back would have other values than before. Later loads hold that type, and nothing records whether they need it.
func refuseLastingType(h History, id piece.Owner, after []piece.Column) error {
	const mostNamed = 10
	loads := h.Latest().Loads
	for _, own := range Except(loads, func(load Load) bool { return !load.isPartOf(id) }) {
		for was, wide := range pairs(h.columnsAt(own.FirstVersion()-1), h.columnsAt(own.FirstVersion())) {
			if was.Type == wide.Type || was.Type == unknown || !slices.Contains(after, wide) {
				continue
			}
			var later []string
			for _, load := range Except(loads, func(load Load) bool { return load.Since <= own.FirstVersion() || load.isPartOf(id) }) {
				if load.Origin() != load.Site { // its files may have gone with its site, so it must not be dropped
					return fmt.Errorf("%w: %s changed column %q from %s to %s, which it must stay now that the rows of site %s have moved; to revert all the same, add --keep-types",
						core.ErrInvalid, id, wide.Name, was.Type, wide.Type, load.Origin())
				}
				later = append(later, string(load.ID))
			}
			return fmt.Errorf("%w: %s changed column %q from %s to %s, and later loads such as [%s] hold that type. To have %[4]s back, and if you still have their files, drop those with "+
				"`braid drop --table %[7]s --load LOAD`, revert, and load them again. To leave it a %[5]s, add --keep-types",
				core.ErrInvalid, id, wide.Name, was.Type, wide.Type, strings.Join(later[:min(len(later), mostNamed)], " "), h.Name)
		}
	}
	return nil
}

// namesTypeOf reports whether some load had --type for a column, whose type then did not come from a bad file.
func (h History) namesTypeOf(column string) bool {
	flag := regexp.MustCompile(`(?i)--type[ =]['"]?` + regexp.QuoteMeta(strings.ToValidUTF8(column, "")) + "=")
	for _, load := range h.Committed {
		if flag.MatchString(load.Options) {
			return true
		}
	}
	return false
}

// newestRows gives the versions in which the newest rows that stay, and the newest that go, were written. Replaced rows that can come back count.
func (h History) newestRows(goes func(Load, Partition) bool) (stays, went int64) {
	for _, load := range h.Committed {
		written := load.Since
		if load.Healed || load.Members > 0 { // in the types that they first had
			written = load.FirstVersion()
		}
		for _, p := range load.Partitions {
			switch {
			case p.HasEnded() && (!p.IsReplaced() || p.Replaced.By == ""):
			case goes(load, p):
				went = max(went, written)
			case p.Rows > 0 || p.Files > 0:
				stays = max(stays, written)
			}
		}
	}
	return stays, went
}

// checkNotNarrowed stops a load that was converted to a type which the table has given up since a version. Its commit would bring that back.
func (h History) checkNotNarrowed(since int64, columns []piece.Column) error {
	for was, now := range pairs(h.columnsAt(since), h.columnsAt(h.Version)) {
		if wide, _ := widen(now.Type, was.Type); was.Type != now.Type && wide == was.Type && slices.Contains(columns, was) {
			return fmt.Errorf("column %q went back to %s while this load ran: table %s %w", now.Name, now.Type, h.Name, core.ErrChanged)
		}
	}
	return nil
}
