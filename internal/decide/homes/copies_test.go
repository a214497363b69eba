package homes

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
)

func TestACopyWhoseKeysGrowKeepsTheirHomesForTwoDays(t *testing.T) {
	net := network(5, 7)
	var h piece.Homes
	var chosen [][]float64
	for hour := range 48 {
		s := slice(hour, 100e6, 7)
		s.Attempt = piece.Owner(rune(hour))
		h, _ = Choose(Family{Homes: h, Copies: true}, s, net)
		chosen = append(chosen, keysAt(h, hour, net))
	}
	mean := make([]float64, len(net.Names))
	for hour, then := range chosen {
		if now := keysAt(h, hour, net); !slices.Equal(now, then) {
			t.Fatalf("the keys of hour %d have moved from %.2f to %.2f", hour, then, now)
		}
		for site, share := range then {
			mean[site] += share / float64(len(chosen))
		}
	}
	if !spread(mean) || !spread(chosen[47]) {
		t.Errorf("the sites have %.2f of all keys, and %.2f of the last hour's", mean, chosen[47])
	}
}

func TestASmallFirstSliceOfACopyLeavesRoomForTheRestOfTheDay(t *testing.T) {
	net := network(5, 7)
	for _, links := range net.Links {
		for i := range links {
			links[i].Rate *= 100 // slow links would have it divided finely anyway
		}
	}
	h, _ := Choose(Family{Copies: true}, slice(1, 1.5e6, 7), net)
	if shares := keysAt(h, 1, net); !spread(shares) {
		t.Errorf("the sites have %.2f of the keys", shares)
	}
}

func TestNoSiteIsAHomeOfFarMoreKeysThanItsProcessorsShare(t *testing.T) {
	for name, test := range map[string]struct {
		faster, most float64
		plain        bool
	}{
		"on links that are about as scarce as the processors": {faster: 1, most: 2.5},
		"on links that are too fast for packing":              {faster: 20, most: 1.3, plain: true},
	} {
		for seed := range uint64(3) {
			net := network(seed, 7)
			for _, links := range net.Links {
				for i := range links {
					links[i].Rate, links[i].Plain = links[i].Rate*test.faster, test.plain
				}
			}
			h, _ := Choose(Family{Copies: true}, slice(1, 1e9, 7), net)
			for site, share := range keysAt(h, 1, net) {
				if fair := 2 * siteShares[site]; share > test.most*fair {
					t.Errorf("%s, seed %d: site %d has %.2f of the keys, where its processors' share is %.2f", name, seed, site, share, fair)
				}
			}
		}
	}
}

func TestTwoLargeSitesShareNoKeysIfTheirLinkIsSlowAndOthersAreFast(t *testing.T) {
	for seed := range uint64(3) {
		net := network(seed, 7)
		for _, links := range net.Links {
			for i := range links {
				links[i].Rate = 2e6 + 8*links[i].Rate // the processors then take longer than the links
			}
		}
		net.Links[0][1].Rate, net.Links[1][0].Rate = 500e3, 500e3
		h, _ := Choose(Family{Copies: true}, slice(1, 1e9, 7), net)
		if slices.ContainsFunc(h.Sites, func(pair []piece.Site) bool { return slices.Contains(pair, "a") && slices.Contains(pair, "b") }) {
			t.Errorf("seed %d: some second copies must cross the slowest link, since the homes are %v", seed, h.Sites)
		}
	}
}
