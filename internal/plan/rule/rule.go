// Package rule describes the planner's rules, and records which of them shaped a plan.
//
// A rule changes how a query is computed and never its answer. The logical rules are listed in
// rewrite.Rules, and those that decide what crosses the links in split.Rules. A rule looks
// at operators, columns and expressions, never at the SQL text that they print as.
//
// To add one, declare a Rule beside the code that applies it, call Trace.Add where that code
// commits to the change, and put it in its package's list. The tests of package plan then
// fail until the rule has a near miss in rules_test.go and a line in docs/planner.md.
//
// The examples use these tables. Each site holds the orders of one region.
//
//	orders(id, region, item, price, customer, agent, shelf, note)  -- customer 0 has 40% of them
//	bills(id, amount, batch, receipt)                              -- one for each order
//	customers(customer, credit, name)
package rule

import (
	"slices"

	"braid/internal/base/piece"
)

// A Rule is one way in which the planner improves a query.
type Rule struct {
	// Name is how `braid explain` and docs/planner.md call it.
	Name string
	// Why says what the rule gains, and why the answer stays the same.
	Why string
	// Before is a query to which the rule applies. After is the same query with the rule applied
	// by hand, with comments for what SQL cannot say. A test runs both, so neither can go stale.
	Before, After string
	// Saving, if set, lets a job turn the rule off, to measure what it is worth.
	Saving piece.Saving
}

// A Trace is a set of rules that were applied. It is a value: adding to one copy leaves
// the others as they were, so each of two alternative plans can have its own.
type Trace []*Rule

// Add records that the rules were applied.
func (t *Trace) Add(rules ...*Rule) {
	for _, r := range rules {
		if !slices.Contains(*t, r) {
			*t = append(slices.Clip(*t), r)
		}
	}
}

// Names lists the trace's rules in the order of all.
func (t Trace) Names(all []*Rule) (names []string) {
	for _, r := range all {
		if slices.Contains(t, r) {
			names = append(names, r.Name)
		}
	}
	return names
}
