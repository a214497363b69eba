package job

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/place"
)

// Options say how a job's groups are placed. All but the rule turn some part of
// braid off, so that its worth can be measured, or bring rare paths within a test's reach.
type Options struct {
	Rule    place.Rule
	Without place.Parts
	// Frozen keeps each stage's first matching.
	Frozen bool
	// Unpacked sends second copies as they are.
	Unpacked bool
	// Unasked sends pieces whole, without asking which of their minimums and maximums can win.
	Unasked bool
	// Patient sends nothing until every site has mapped.
	Patient bool
	// Forgo is for the planner.
	Forgo  []piece.Saving
	Limits order.Limits
}

// cramped has sites treat megabytes as they would terabytes.
var cramped = order.Limits{Batches: 16, Effort: 8, Window: 32, Early: 1 << 20}

// Place sets the options from a placement as a user writes it: a rule's name and
// then any switches, such as "priced,no-relays".
func (o *Options) Place(text string) error {
	words := strings.Split(text, ",")
	o.Rule = cmp.Or(place.Rule(words[0]), place.Priced)
	if !slices.Contains([]place.Rule{place.Priced, place.Matching, place.Single, place.Hash}, o.Rule) {
		return fmt.Errorf("there is no placement %q; use priced, matching, single or hash", words[0])
	}
	switches := map[string]*bool{
		"no-prices": &o.Without.Prices, "no-relays": &o.Without.Relays, "no-merging": &o.Without.Merging,
		"no-rematching": &o.Frozen, "no-packing": &o.Unpacked, "no-asking": &o.Unasked, "no-early-start": &o.Patient,
	}
	for _, word := range words[1:] {
		saving, off := strings.CutPrefix(word, "no-")
		switch {
		case word == "cramped":
			o.Limits = cramped
		case switches[word] != nil:
			*switches[word] = true
		case off && slices.Contains(piece.Savings, piece.Saving(saving)):
			o.Forgo = append(o.Forgo, piece.Saving(saving))
		default:
			return fmt.Errorf("a placement has no switch %q; use cramped, one of %v, or no- before one of %v", word, slices.Sorted(maps.Keys(switches)), piece.Savings)
		}
	}
	return nil
}
