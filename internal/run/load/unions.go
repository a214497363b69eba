package load

// An Avro union becomes a STRUCT of member0, member1 and so on, and structs are merged by their fields' names. So the same
// number must mean the same branch in every file of a table.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/drift"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/ledger/tabledb"
)

// refuseChangedUnions finds an Avro file with a union whose branches are not those of the table or of another file. It may have more or fewer at the end.
func (l chooser) refuseChangedUnions() error {
	isAvro := func(s kernel.Schema) bool { return s.Format == fileformat.Avro }
	if !slices.ContainsFunc(l.Schemas, isAvro) {
		return nil
	}
	type use struct {
		typ string
		by  *kernel.Schema
	}
	uses, schemas := map[string][]use{}, append([]kernel.Schema{{Path: "table " + l.Table, Columns: l.Has}}, l.Schemas...)
	for i, s := range schemas {
		for _, c := range s.Columns {
			for _, p := range drift.PlaceOf(c).All() {
				if p.Type == textfile.NoType || slices.ContainsFunc(uses[p.Path], func(u use) bool { return u.typ == p.Type && isAvro(*u.by) == isAvro(s) }) {
					continue
				}
				for _, u := range uses[p.Path] {
					if (isAvro(s) || isAvro(*u.by)) && unionsDiffer(p.Type, u.typ, l.declares(c.Name)) {
						return misfit("%s: column %q has %s where %s has %s, so the branches of an Avro union would be mixed up; "+
							"write the files with the same branches in the same order, and any new ones last, or load them into another table", s.Path, c.Name, p.Type, u.by.Path, u.typ)
					}
				}
				uses[p.Path] = append(uses[p.Path], use{p.Type, &schemas[i]})
			}
		}
	}
	return nil
}

// unionsDiffer allows a union beside a plain value only if the user has said what both are to become.
func unionsDiffer(a, b string, declared bool) bool {
	ours, theirs := branchesOf(a), branchesOf(b)
	if ours == nil || theirs == nil {
		return (ours != nil || theirs != nil) && !declared
	}
	for i := range min(len(ours), len(theirs)) {
		if ours[i] == theirs[i] {
			continue
		}
		_, err := tabledb.Agree([]piece.Column{{Type: ours[i]}}, []piece.Column{{Type: theirs[i]}})
		if err != nil || slices.Contains(theirs, ours[i]) || slices.Contains(ours, theirs[i]) {
			return true
		}
	}
	return false
}

// branchesOf gives nil for a type that is no union. Of a nested branch it gives only the kind, since that may change within as any column does.
func branchesOf(typ string) (branches []string) {
	fields := sqltext.Fields(typ)
	for i, f := range fields {
		if len(fields) < 2 || f.Name != fmt.Sprint("member", i) {
			return nil
		}
		if _, isList := sqltext.Element(f.Type); isList {
			f.Type = "LIST"
		} else if kind, _, _ := strings.Cut(f.Type, "("); kind == "STRUCT" || kind == "MAP" {
			f.Type = kind
		}
		branches = append(branches, f.Type)
	}
	return branches
}
