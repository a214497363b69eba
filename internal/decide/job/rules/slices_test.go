package rules_test

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
)

// feedWith feeds a job whose table is at b alone, and of whose units "cut" does not meet the term.
func feedWith(choices ...rules.Choice) (*order.Feed, error) {
	recipe := piece.Name("recipe")
	offer := rules.Offer{Recipe: recipe, Needs: 1, Pinned: map[piece.Unit]uint64{{Load: "1"}: 1, {Load: "2"}: 3, {Load: "cut"}: 2}}
	for name, loads := range map[piece.Owner][]piece.Owner{
		"first": {"1"}, "second": {"2"}, "both": {"1", "2"}, "cut": {"2", "cut"}, "stale": {"2", "replaced"}, "other": {"2"},
	} {
		s := rules.Published{Slice: piece.Slice{Recipe: recipe, Attempt: name}, Parts: []piece.Part{{Rows: 1}, {}, {Rows: 1}}}
		for _, load := range loads {
			s.Units = append(s.Units, piece.Unit{Load: load})
		}
		if name == "other" {
			s.Recipe = piece.Name("another")
		}
		offer.Slices = append(offer.Slices, s)
	}
	j := rules.New(rules.Config{Sites: []piece.Site{"a", "b", "c"}, Holders: map[string][]piece.Site{"t": {"b"}}}, 0)
	j.Plan([]piece.Stage{{Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}}}}})
	j.Offer(j.Output(), []rules.Offer{offer})
	j.Tick(0, 0b111, 0)
	if err := j.Feed(j.Output(), nil, choices...); err != nil {
		return nil, err
	}
	return j.AllOrders(0).Feeds[0], nil
}

func atC(slice piece.Owner) rules.Choice { return rules.Choice{Slice: slice, Readers: []int{2, -1, 2}} }

func TestSlicesThatWouldNotGiveEachRowOnceAreRefused(t *testing.T) {
	for name, choice := range map[string]rules.Choice{
		"the same again": atC("first"), "a unit in two": atC("both"), "a term that is not met": atC("cut"), "a unit that is not pinned": atC("stale"),
		"another recipe": atC("other"), "none that was offered": atC("third"), "no such side": {Side: 1, Slice: "second"},
		"a part without a reader": {Slice: "second", Readers: []int{2, 2, -1}}, "too few readers": {Slice: "second", Readers: []int{2}},
	} {
		if _, err := feedWith(atC("first"), choice); err == nil {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestAHolderKeepsItsShareAndAReaderGetsOne(t *testing.T) {
	feed, err := feedWith(atC("first"), atC("second"))
	must(t, err)
	if !slices.Equal(feed.Sites, []piece.Site{"b", "c"}) || !slices.Equal(feed.Slices[1].Readers, []byte{1, order.NoReader, 1}) {
		t.Errorf("the feed has the shares %v, and reads %v", feed.Sites, feed.Slices)
	}
}

func TestEachChoiceOfSlicesGivesAnotherFeed(t *testing.T) {
	seen := map[piece.ID]bool{}
	for _, choices := range [][]rules.Choice{
		nil, {atC("first")}, {atC("second")}, {{Slice: "first", Readers: []int{1, -1, 2}}}, {{Slice: "first", Readers: []int{1, -1, 1}}},
	} {
		feed, err := feedWith(choices...)
		if must(t, err); seen[feed.ID] {
			t.Errorf("%v gives the feed of an earlier choice", choices)
		}
		seen[feed.ID] = true
	}
}
