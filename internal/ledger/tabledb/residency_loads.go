package tabledb

// This file keeps restricted values out of the records of loads, which every site has. A column's bounds stay
// in the load's lists, which only its own site reads, so jobs still skip splits by them.

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// ruleOf finds the rule of the table with an id. Without one it gives no regions.
func (r Rules) ruleOf(id string) (Rule, piece.Regions) {
	for table, rule := range r.ByTable {
		if TableID(table) == id {
			return rule, r.OfTable(table)
		}
	}
	return Rule{}, piece.Regions{}
}

// OfLoad is where a load's files may go. Rows that were loaded outside their table's region, and are still there, may go anywhere.
func (r Rules) OfLoad(load Load) piece.Region {
	_, regions := r.ruleOf(TableOfLoad(load.ID))
	if region := regions.Whole(); region.Allows(load.Site) || region.Allows(load.Origin()) {
		return region
	}
	return piece.Region{}
}

// nearbyRegions asks the nearest voter. The write that commits a load checks again.
func nearbyRegions(ctx context.Context, l *Ledger, id string) (piece.Regions, error) {
	rules, err := view(ctx, l.Local(), ReadRules)
	_, regions := rules.ruleOf(id)
	return regions, err
}

// publicPart cuts a partition's name or a path before its first restricted column=value, and names that column.
func publicPart(regions piece.Regions, path string) (public, column string) {
	terms := strings.Split(path, "/")
	for i, term := range terms {
		for _, column := range columnsBehind(term) {
			if regions.Of(column).Restricts() {
				return strings.Join(terms[:i], "/"), column
			}
		}
	}
	return path, ""
}

var periodSuffix = regexp.MustCompile(`_(year|month|day|hour)$`)

// columnsBehind lists the columns whose values a term such as born_day=1980-02-03 may have. Iceberg
// names a partition after a period of a column, or after a field of a struct, and escapes that name.
func columnsBehind(term string) (columns []string) {
	name, _, named := strings.Cut(term, "=")
	if !named || name == "" {
		return nil
	}
	plain, _ := url.PathUnescape(name)
	plain = cmp.Or(plain, name)
	columns = []string{name, plain, periodSuffix.ReplaceAllString(plain, "")}
	for dot := strings.LastIndex(plain, "."); dot > 0; dot = strings.LastIndex(plain[:dot], ".") {
		columns = append(columns, plain[:dot])
	}
	return columns
}

func CheckPartitionNames(regions piece.Regions, names []string) error {
	if !regions.Whole().Restricts() {
		return nil
	}
	for _, name := range names {
		if _, column := publicPart(regions, name); column != "" {
			return fmt.Errorf("%w: column %q cannot name a partition, since every site has those names, and %v; "+
				"partition the files by other columns, or leave it out of the rule's --columns", core.ErrInvalid, column, regions.Of(column))
		}
	}
	return nil
}

// withoutRestrictedNames lets the notice of a load that will be refused for its partitions still hold jobs.
func withoutRestrictedNames(regions piece.Regions, found []Finding) []Finding {
	if !regions.Whole().Restricts() {
		return found
	}
	found = slices.Clone(found)
	for i := range found {
		f := &found[i]
		f.Listed, f.Unsearched = slices.Clone(f.Listed), slices.Clone(f.Unsearched)
		names := []*string{&f.Partition, &f.Folder}
		for j := range f.Listed {
			names = append(names, &f.Listed[j].Name)
		}
		for j := range f.Unsearched {
			names = append(names, &f.Unsearched[j].Name)
		}
		for _, name := range names {
			*name, _ = publicPart(regions, *name)
		}
	}
	return found
}

// withhold leaves only counts in the statistics of restricted columns.
func withhold(regions piece.Regions, stats []piece.Stats) (_ []piece.Stats, changed bool) {
	for i, s := range stats {
		hasBounds := s.Min != "" || s.Max != ""
		if !regions.Of(s.Column).Restricts() || s.Inexact && !hasBounds && len(s.Sketch) == 0 {
			continue
		}
		if !changed {
			stats, changed = slices.Clone(stats), true
		}
		stats[i] = piece.Stats{Column: s.Column, Nulls: s.Nulls, Distinct: s.Distinct, Bytes: s.Bytes, Inexact: true, Withheld: hasBounds}
	}
	return stats, changed
}

// underRule is part of the write that commits a load, and gives the record that every site may have. The head must have the load's columns.
// If the load brings restricted columns under new names, the rule gains those.
func underRule(t *Txn, h History, load Load, renames ...rename) (Load, error) {
	rules, err := ReadRules(t)
	if err != nil {
		return load, err
	}
	if rules.follow(h.Name, renames) {
		t.Put(ResidencyKey, rules)
	}
	rule, regions := rules.ruleOf(h.Id)
	columns := h.columnsAt(h.Version + 1)
	if len(h.columnsAt(h.Version)) == 0 && len(columns) > 0 { // the rule came first, so nobody has checked its spelling
		if err := rule.CheckColumns(h.Name, columns); err != nil {
			return load, fmt.Errorf("%w; load files that have it first, or have an administrator end the rule and declare it again", err)
		}
	}
	load.Stats, _ = withhold(regions, load.Stats)
	return load, CheckPartitionNames(regions, PartitionNames(load.Partitions))
}

// A rename has a column's old and new names, in lower case.
type rename struct{ from, to string }

// renamesSince compares an Iceberg or Delta table with its last listing. Either may be nil. If a column's
// ID is not known, any new name may be that column's.
func (s *Snapshot) renamesSince(old *Snapshot) (renames []rename) {
	if s == nil || old == nil {
		return nil
	}
	for _, c := range s.Columns {
		isNew := !slices.ContainsFunc(old.Columns, func(was piece.Column) bool { return was.Name == c.Name })
		for _, was := range old.Columns {
			if id, known := old.FieldIDs[was.Name]; id > 0 && id == s.FieldIDs[c.Name] || !known && isNew {
				renames = append(renames, rename{strings.ToLower(was.Name), strings.ToLower(c.Name)})
			}
		}
	}
	return renames
}

// follow adds the new names of restricted columns to a table's rule.
func (r Rules) follow(table string, renames []rename) (changed bool) {
	table = strings.ToLower(table)
	old := r.ByTable[table]
	for _, column := range renames {
		if slices.Contains(old.Columns, column.from) && !slices.Contains(old.Columns, column.to) {
			r.ByTable[table], changed = Rule{old.Sites, []string{column.to}}.After(r.ByTable[table]), true
		}
	}
	return changed
}

func (r Rule) CheckColumns(table string, columns []piece.Column) error {
	for _, name := range r.Columns {
		if len(without(columns, []string{name})) == len(columns) {
			return fmt.Errorf("%w: the residency rule names the column %q, which table %s does not have", core.ErrInvalid, name, table)
		}
	}
	return nil
}

// checkMayRead keeps a load's lists, which have its columns' bounds, from being fetched by a site outside its region.
func checkMayRead(ctx context.Context, l *Ledger, load Load) error {
	here := l.Self.Node().Site()
	if load.Site == here {
		return nil
	}
	rules, err := view(ctx, l.Local(), ReadRules)
	if region := rules.OfLoad(load); err == nil && !region.Allows(here) {
		return fmt.Errorf("%w: %v, and that list has some; run this at %s", core.ErrInvalid, region, load.Site)
	}
	return err
}

// WithholdStored takes restricted bounds out of as many of a table's records as one write can hold, and reports whether it changed any.
func WithholdStored(t *Txn, table string) (changed bool, err error) {
	h, err := t.History(TableID(table))
	if err != nil {
		return false, err
	}
	rules, err := ReadRules(t)
	regions := rules.OfTable(table)
	for _, load := range h.Committed {
		var had bool
		if load, had = load.withheldBy(regions); had && t.Rewritten <= RewrittenAtOnce && len(t.Writes) < core.BuriedAtOnce {
			t.putPartitions(load)
			changed = true
		}
	}
	h.Retention.Expired = slices.Clone(h.Retention.Expired)
	for i, month := range h.Retention.Expired {
		var had bool
		h.Retention.Expired[i].Stats, had = withhold(regions, month.Stats)
		changed = changed || had
	}
	if changed {
		t.extend(h.Head)
	}
	return changed, err
}
