package tabledb

import (
	"slices"
	"strings"

	"braid/internal/base/piece"
)

// A Rule keeps the values of a table's columns at some sites.
type Rule struct {
	// Sites are sorted.
	Sites []piece.Site `cbor:"1,keyasint"`
	// Columns are sorted, and in lower case. If there are none, the rule covers every column, also those that come later.
	Columns []string `cbor:"2,keyasint,omitempty"`
}

// Rules are all the residency rules at one revision of the ledger.
type Rules struct {
	// ByTable goes by a loaded or attached table's name, in lower case.
	ByTable map[string]Rule `cbor:"1,keyasint,omitempty"`
}

// OfTable gives the regions of a loaded or attached table.
func (r Rules) OfTable(table string) (regions piece.Regions) {
	table = strings.ToLower(table)
	rule, found := r.ByTable[table]
	if !found {
		return regions
	}
	region := piece.Region{Tables: []string{table}, Sites: rule.Sites}
	if len(rule.Columns) == 0 {
		return piece.Regions{All: region}
	}
	regions.Columns = map[string]piece.Region{piece.RejectedDetail: region} // a rejected line may have any column's values
	for _, column := range rule.Columns {
		regions.Columns[column] = region
	}
	return regions
}

func (r Rules) OfSources(sources []SourceColumn) (region piece.Region) {
	for _, source := range sources {
		switch {
		case source.Table == AnyTable:
			for table := range r.ByTable {
				region = region.And(r.OfTable(table).Whole())
			}
		case source.Column == "":
			region = region.And(r.OfTable(source.Table).Whole())
		default:
			region = region.And(r.OfTable(source.Table).Of(source.Column))
		}
	}
	return region
}

// ReadRules reads and guards.
func ReadRules(t *Txn) (rules Rules, err error) {
	_, err = t.Get(ResidencyKey, &rules)
	return rules, err
}

// Outputs lists the jobs whose outputs the pin reads.
func (p Pin) Outputs() []JobID {
	if p.Reading == nil {
		return nil
	} else if p.Reading.Segments != nil { // asTable gives its creator the lineage of them all
		return []JobID{p.Reading.Segments.Table}
	}
	id, _ := JobOf(p.Reading.Attempt)
	return []JobID{id}
}

// A SourceColumn is one column of a table, or all of them if Column is empty.
type SourceColumn struct {
	Table  string `cbor:"1,keyasint"`
	Column string `cbor:"2,keyasint,omitempty"`
}

// AnyTable stands for the tables behind an input whose record has gone.
const AnyTable = "*"

// After gives what holds once the rule has followed an older one, which may be zero.
func (r Rule) After(old Rule) Rule {
	if coveredAll := len(old.Sites) > 0 && len(old.Columns) == 0; coveredAll || len(r.Columns) == 0 {
		return Rule{Sites: r.Sites}
	}
	return Rule{Sites: r.Sites, Columns: slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Columns, old.Columns))))}
}
