package job

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/place"
)

// Place sets how groups are placed, from a rule's name as a user writes it. The
// name may be followed by switches that turn a part off, so that its worth can
// be measured: "priced,no-relays". With "cramped", sites treat megabytes as they
// would terabytes, so that those paths can be tried.
func (c *Config) Place(text string) error {
	words := strings.Split(text, ",")
	switch c.Rule = place.Rule(words[0]); c.Rule {
	case "":
		c.Rule = place.Priced
	case place.Priced, place.Matching, place.Single, place.Hash:
	default:
		return fmt.Errorf("there is no placement %q; use priced, matching, single or hash", words[0])
	}
	switches := map[string]*bool{
		"no-prices": &c.Without.Prices, "no-relays": &c.Without.Relays, "no-merging": &c.Without.Merging, "no-rematching": &c.Frozen,
		"no-packing": &c.Unpacked, "no-early-start": &c.Patient,
	}
	for _, word := range words[1:] {
		if word == "cramped" {
			c.Limits = order.Limits{Batches: 16, Fan: 4, Effort: 8, Window: 32, Early: 1 << 20}
			continue
		}
		if at := slices.IndexFunc(piece.Savings, func(s piece.Saving) bool { return word == "no-"+string(s) }); at >= 0 {
			c.Forgo = append(c.Forgo, piece.Savings[at])
			continue
		}
		if switches[word] == nil {
			return fmt.Errorf("a placement has no switch %q; use cramped, one of %v, or no- before one of %v", word, slices.Sorted(maps.Keys(switches)), piece.Savings)
		}
		*switches[word] = true
	}
	return nil
}
