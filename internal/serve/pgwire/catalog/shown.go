package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"braid/internal/base/ddl"
)

// All users' catalog queries share one list of relations, which must fit a child's memory however large
// one user has made theirs. So definitions and columns each have a budget, which goes to the smallest first.
const (
	definitionBudget = 4 << 20
	// columnBudget has room for some 200,000 columns of usual names.
	columnBudget, bytesPerColumn = 12 << 20, 40
	// maxRelations is over half a year of 200 outputs a night that each have a name of their own.
	maxRelations = 40_000
)

// WithoutColumns is the comment of a relation whose columns are left out.
const WithoutColumns = "Its columns are not listed, since the cluster has too many; a query with LIMIT 0 gives them"

// Shown gives the relations as the catalog lists them. One that is too large says so in its comment or its definition.
func Shown(all []Relation) []Relation {
	all = fewEnough(all)
	for _, i := range overBudget(all, definitionBudget, func(r Relation) int { return len(r.Definition) }) {
		all[i].Definition = "-- This definition is not shown, since the cluster's are too long to list together."
	}
	for _, i := range overBudget(all, columnBudget, columnBytes) {
		all[i].Columns, all[i].Comment = nil, WithoutColumns
	}
	return all
}

// fewEnough gives a new list. If there are too many relations it leaves out some of the users who have the most, and adds one that says so.
func fewEnough(all []Relation) []Relation {
	if len(all) <= maxRelations {
		return slices.Clone(all)
	}
	counts, ranks, places := map[string]int{}, make([]int, len(all)), make([]int, len(all))
	for i, r := range all {
		counts[r.Owner]++
		ranks[i], places[i] = counts[r.Owner], i
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	shown := []Relation{{Schema: ddl.Public, Name: "too many to list", Kind: View, Comment: fmt.Sprintf(
		"%d tables, views and others are not listed, of the users who have the most; `braid tables` lists all", len(all)-maxRelations)}}
	for _, i := range places[:maxRelations] {
		shown = append(shown, all[i])
	}
	return shown
}

func columnBytes(r Relation) (sum int) {
	for _, c := range r.Columns {
		sum += bytesPerColumn + len(c.Name) + len(c.Type)
	}
	return sum
}

// overBudget gives the places of the largest relations, without which the rest fit.
func overBudget(all []Relation, budget int, size func(Relation) int) []int {
	sizes, places := make([]int, len(all)), make([]int, len(all))
	for i, r := range all {
		sizes[i], places[i] = size(r), i
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(sizes[a], sizes[b]) })
	for n, i := range places {
		if budget -= sizes[i]; budget < 0 {
			return places[n:]
		}
	}
	return nil
}
