package ledger

// This file refuses a new partition that queries would confuse with one that the table has. Files
// are compared, replaced and dropped by their partition's name, so the two would escape all three.

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// partitionNames has the names of a table's partitions with rows: one site's, and all others'.
func (t Table) partitionNames(site piece.Site) (own, others scope) {
	own, others = scope{}, scope{}
	for _, load := range typicalLoads(t) {
		for _, p := range load.Partitions {
			if load.knownAt(site) && p.Rows > 0 {
				own[p.Name] = true
			} else if p.Rows > 0 {
				others[p.Name] = true
			}
		}
	}
	return own, others
}

// checkNames looks at the partitions that are new to the load's site.
func (t Table) checkNames(load Load, replacing bool) error {
	own, others := t.partitionNames(load.Site)
	load = load.Only(func(p Partition) bool { return !own[p.Name] })
	if err := cmp.Or(checkValues(load), checkSpelling(load, own, others, t.Columns)); err != nil || replacing { // checkReplace knows what a replacement leaves
		return err
	}
	return checkNesting(load, own)
}

// checkValues refuses a folder such as "day=", from a variable that was not set, and one such as "day=2027-01-04.bak"
// beside dates. In a table's first load either would make the column text for good.
func checkValues(load Load) error {
	dates := map[string]string{} // by layout
	for _, p := range load.Partitions {
		if at, dated := period.Parse(p.Name); dated && !at.MayBeAnID() {
			dates[layout(p.Name)] = p.Name
		}
	}
	const remedy = "rename or move the folder, or load with --append if it is meant"
	for _, p := range load.Partitions {
		_, dated := period.Parse(p.Name)
		switch date := dates[layout(p.Name)]; {
		case strings.Contains(p.Name+"/", "=/"):
			return fmt.Errorf("%w: the partition %s has an empty value; %s", ErrInvalid, p.Name, remedy)
		case !dated && date != "" && !slices.ContainsFunc(strings.Split(p.Name, "/"), mayBeNull):
			return fmt.Errorf("%w: the partition %s has no date, though others such as %s do; %s", ErrInvalid, p.Name, date, remedy)
		}
	}
	return nil
}

// checkSpelling refuses a second spelling of one of the site's partitions, and a number that another site
// pads otherwise: as text hour=05 and hour=5 are two hours, and as numbers shop=007 and shop=7 are one shop.
func checkSpelling(load Load, own, others scope, columns []piece.Column) error {
	spelled, ownTerms, padded := map[string]string{}, scope{}, map[string]string{}
	for name := range own {
		spelled[plainSpelling(withOneNull(name, columns))] = name
		for term := range strings.SplitSeq(name, "/") {
			ownTerms[term] = true
		}
	}
	for name := range others {
		for term := range strings.SplitSeq(name, "/") {
			padded[plainSpelling(term)] = max(padded[plainSpelling(term)], term)
		}
	}
	const remedy = "rename the folders to match, or load with --append if they are meant to differ"
	for _, p := range load.Partitions {
		if first, found := spelled[plainSpelling(withOneNull(p.Name, columns))]; found {
			return fmt.Errorf("%w: %s has spelled the partition %s as %s; %s", ErrInvalid, load.Site, p.Name, first, remedy)
		}
		for term := range strings.SplitSeq(p.Name, "/") {
			_, value, _ := strings.Cut(term, "=")
			_, notNumber := strconv.ParseInt(value, 10, 64)
			if other := padded[plainSpelling(term)]; notNumber == nil && !ownTerms[term] && other != "" && !strings.HasSuffix(other, "="+value) {
				return fmt.Errorf("%w: another site has spelled %s as %s; %s", ErrInvalid, term, other, remedy)
			}
		}
	}
	return nil
}

// checkNesting refuses a partition that lies inside one of the site's, or around one. Files without
// a partition lie around all of them; but a table that began without partitions may go on with them.
func checkNesting(load Load, own scope) error {
	inside := map[string]string{}
	for name := range own {
		for _, above := range append(lineage(name)[1:], "") {
			inside[above] = max(inside[above], name)
		}
	}
	for _, p := range load.Partitions {
		other := inside[p.Name]
		if i := slices.IndexFunc(lineage(p.Name), own.has); i >= 0 {
			other = lineage(p.Name)[i]
		}
		if other != "" {
			return fmt.Errorf("%w: these files are in %s, and %s has rows in %s, which they would not be compared, replaced or dropped with; "+
				"put them in folders like those, or load with --append if all their rows are new", ErrInvalid, partitionWords(p.Name), load.Site, other)
		}
	}
	return nil
}

func mayBeNull(term string) bool {
	_, value, _ := strings.Cut(term, "=")
	return strings.EqualFold(value, "NULL") || value == "__HIVE_DEFAULT_PARTITION__"
}

// withOneNull spells each NULL in a partition's name alike. In a text column, the word is a value of its own.
func withOneNull(partition string, columns []piece.Column) string {
	terms := strings.Split(partition, "/")
	for i, term := range terms {
		column, _, _ := strings.Cut(term, "=")
		isText := func(c piece.Column) bool { return strings.EqualFold(c.Name, column) && c.Type == "VARCHAR" }
		if mayBeNull(term) && !slices.ContainsFunc(columns, isText) {
			terms[i] = column + "=NULL"
		}
	}
	return strings.Join(terms, "/")
}

// plainSpelling does away with the order and the case of a partition's columns, with escapes, and with a number's leading zeros.
func plainSpelling(partition string) string {
	terms := strings.Split(partition, "/")
	for i, term := range terms {
		column, value, _ := strings.Cut(term, "=")
		if plain, err := url.PathUnescape(value); err == nil {
			value = plain
		}
		if n, err := strconv.ParseInt(value, 10, 64); err == nil {
			value = strconv.FormatInt(n, 10)
		}
		terms[i] = strings.ToLower(column) + "=" + value
	}
	slices.Sort(terms)
	return strings.Join(terms, "/")
}
