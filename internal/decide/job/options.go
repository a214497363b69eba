package job

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
)

// Options say how a job's groups are placed. All but the first two turn some part of
// braid off, so that its worth can be measured, or bring rare paths within a test's reach.
// They are all off by default. Turn one on for such a measurement or test, and not for a night's jobs.
type Options struct {
	Rule place.Rule
	// Cheapest has the Priced rule take the routes of least egress cost that still meet the job's deadline.
	// It is off because such a job may take many times as long. Turn it on where traffic is paid for and the job has time to spare. See journal/egress.md.
	Cheapest bool
	Without  place.Parts
	// Frozen keeps each stage's first matching.
	// It gains only a baseline. It is off because an exchange whose links drifted took 3.4 times its ideal with it,
	// and 1.21 times without. See journal/drift.md.
	Frozen bool
	// Unpacked sends second copies as they are.
	// It saves the packing's CPU time, 18 and 28 s in two trials, which pays where links give each busy core over 14
	// to 30 Mbps. It is off because real links give less, and a job took 19.3 s with it against 16.0 s. See
	// journal/cost-of-savings.md and journal/second-copy.md.
	Unpacked bool
	// Unasked sends pieces whole, without asking which of their minimums and maximums can win.
	// It saves the 2 to 8% that asking adds to a night's CPU time. It is off because a rollup of wide extremes then
	// sends 1.25 times the bytes. See journal/asking.md.
	Unasked bool
	// Patient sends nothing until every site has mapped.
	// It saves the bytes that an early start adds, which are up to 5%. It is off because simulated jobs took up to 6%
	// longer, and one slow site holds up all the others. See journal/early-start.md.
	Patient bool
	// Unsliced neither reads slices nor asks for any.
	// It gains only a baseline. It is off because a job then sends all of its rows, and not just those that no slice
	// has. See journal/slices-reading.md.
	Unsliced bool
	// LongWay has even a small stage sampled and matched, and reduced at one site.
	// It saves sending pieces of a few kB to a second site while the links are idle. It is off because each small stage
	// then takes one or two round trips more. See journal/short-way.md.
	LongWay bool
	// Forgo is for the planner.
	// Forgoing bars or late columns saves CPU time, 2 to 6 s in the queries tried, and forgoing any other saving gains
	// nothing. None is forgone by default because those queries then sent 2.8 to 94 times the bytes. See
	// journal/cost-of-savings.md.
	Forgo  []piece.Saving
	Limits order.Limits
}

// cramped has sites treat megabytes as they would terabytes.
// It lets a test reach the paths of huge jobs with little data, and is off because it only adds rounds of work to
// a real job. What it costs was not measured. See journal/terabytes.md.
var cramped = order.Limits{Batches: 16, Effort: 8, Window: 32, Early: 1 << 20}

// Place sets the options from a placement as a user writes it: a rule's name and
// then any switches, such as "priced,no-relays".
func (o *Options) Place(text string) error {
	words := strings.Split(text, ",")
	o.Rule = cmp.Or(place.Rule(words[0]), place.Priced)
	if o.Cheapest = words[0] == "cheapest"; o.Cheapest {
		o.Rule = place.Priced
	}
	if !slices.Contains([]place.Rule{place.Priced, place.Matching, place.Single, place.Hash}, o.Rule) {
		return fmt.Errorf("there is no placement %q; use priced, cheapest, matching, single or hash", words[0])
	}
	switches := map[string]*bool{
		"no-prices": &o.Without.Prices, "no-relays": &o.Without.Relays, "no-merging": &o.Without.Merging,
		"no-rematching": &o.Frozen, "no-packing": &o.Unpacked, "no-asking": &o.Unasked, "no-early-start": &o.Patient,
		"no-short-way": &o.LongWay,
		"no-slices":    &o.Unsliced,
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
