package homes

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

var siteShares = []float64{.40, .20, .15, .10, .07, .05, .03}

// network draws uneven sites on links of 0.5 to 4 Mbps.
func network(seed uint64, sites int) (net Network) {
	rng := rand.New(rand.NewPCG(seed, 1))
	for s := range sites {
		net.Names = append(net.Names, piece.Site(rune('a'+s)))
		net.Sites = append(net.Sites, place.Site{Up: true, Compute: 200e6 * siteShares[s]})
		net.Links = append(net.Links, make([]place.Link, sites))
		for t := range s {
			link := place.Link{Rate: 62500 * math.Pow(8, rng.Float64())}
			net.Links[s][t], net.Links[t][s] = link, link
		}
	}
	return net
}

const keysADay = 500

func key(day, n int) piece.Key { return binary.BigEndian.AppendUint16([]byte{byte(day)}, uint16(n)) }

// slice has one day's keys at each of so many sites.
func slice(day int, size int64, sites int) Slice {
	s := Slice{Yield: 0.6}
	for site := range sites {
		side := sample.Side{Bytes: int64(float64(size) * siteShares[site])}
		for n := range keysADay {
			side.Marks = append(side.Marks, sample.Mark{Key: key(day, n), Rows: 1, Bytes: side.Bytes / keysADay})
		}
		side.Rows = side.Bytes / 10
		s.Samples, s.Sites = append(s.Samples, sample.Share{side}), append(s.Sites, site)
	}
	return s
}

func choose(t *testing.T, f Family, s Slice, net Network) piece.Homes {
	t.Helper()
	before := fmt.Sprint(f.Homes)
	h, changed := Choose(f, s, net)
	if changed == (fmt.Sprint(h) == before) || fmt.Sprint(f.Homes) != before {
		t.Fatalf("the homes %v became %v, and changed is %v", before, h, changed)
	}
	if len(h.Sites) != len(h.Bounds)+1 || len(h.Sites) > mostRanges {
		t.Fatalf("%d ranges have %d bounds", len(h.Sites), len(h.Bounds))
	}
	for i := 1; i < len(h.Bounds); i++ {
		if bytes.Compare(h.Bounds[i-1], h.Bounds[i]) >= 0 {
			t.Fatalf("the bounds do not rise: %v", h.Bounds)
		}
	}
	return h
}

// keysAt is, by site, the share of one day's keys that it is a home of.
func keysAt(h piece.Homes, day int, net Network) []float64 {
	shares := make([]float64, len(net.Names))
	for n := range keysADay {
		sites := Of(h, key(day, n), net)
		for site := range shares {
			shares[site] += float64(sites>>site&1) / keysADay
		}
	}
	return shares
}

// spread reports whether at least five sites are homes, and none is one of nearly all keys.
func spread(shares []float64) bool {
	return slices.Max(shares) < 0.9 && slices.Sorted(slices.Values(shares))[len(shares)-5] > 0.03
}

func TestAFirstSliceSpreadsItsHomesAndLaterOnesKeepThem(t *testing.T) {
	for seed := range uint64(4) {
		net := network(seed, 7)
		h := choose(t, Family{}, slice(1, 100e6, 7), net)
		if shares := keysAt(h, 1, net); !spread(shares) {
			t.Errorf("seed %d: the sites have %.2f of the keys", seed, shares)
		}
		for _, later := range []Slice{slice(1, 4e6, 7), slice(1, 200e6, 7), slice(1, 50e6, 1)} {
			if _, changed := Choose(Family{Homes: h}, later, network(seed+100, 7)); changed {
				t.Errorf("seed %d: a slice of %d bytes changed them", seed, sample.Bytes(later.Samples))
			}
		}
	}
}

func TestASiteWithFewProcessorsIsAHomeOfFewKeysHoweverFastItsLinks(t *testing.T) {
	net := network(1, 7)
	net.Sites[6].Compute = 1e6
	for s := range 6 {
		net.Links[s][6].Rate, net.Links[6][s].Rate = 500e3, 500e3
	}
	if shares := keysAt(choose(t, Family{}, slice(1, 100e6, 7), net), 1, net); shares[6] > 0.06 {
		t.Errorf("the sites have %.2f of the keys", shares)
	}
}

func TestSmallFamiliesDoNotAllChooseOnePair(t *testing.T) {
	net, pairs := network(1, 7), map[uint64]bool{}
	for family := range 12 {
		s := slice(1, 300e3, 7)
		s.Attempt = piece.Owner(fmt.Sprint(family))
		h := choose(t, Family{}, s, net)
		if pairs[Of(h, key(1, 0), net)] = true; len(Edges(h, s.Samples, net)) > 0 {
			t.Errorf("a small slice is cut: %v", h)
		}
	}
	if len(pairs) < 5 {
		t.Errorf("12 families chose %d pairs", len(pairs))
	}
}

func TestAFirstSliceAtOneSiteMakesRoomForTheRestOfTheTable(t *testing.T) {
	net, input := network(2, 7), map[piece.Site]int64{}
	for site, name := range net.Names {
		input[name] = int64(1e9 * siteShares[site])
	}
	if shares := keysAt(choose(t, Family{Input: input}, slice(1, 100e6, 1), net), 1, net); !spread(shares) {
		t.Errorf("with the table at all sites they have %.2f of the keys", shares)
	}
	if shares := keysAt(choose(t, Family{Input: map[piece.Site]int64{"a": 1e9}}, slice(1, 100e6, 1), net), 1, net); shares[0] < 0.9 {
		t.Errorf("with the table at one site they have %.2f of the keys", shares)
	}
}

func TestHomesAreChosenAfreshOnlyWhenTheyAreOutgrown(t *testing.T) {
	net, large := network(3, 7), slice(1, 100e6, 7)
	small := choose(t, Family{}, slice(1, 100e3, 7), net)
	if shares := keysAt(choose(t, Family{Homes: small, Rows: 1e4}, large, net), 1, net); !spread(shares) {
		t.Errorf("after a small first slice the sites have %.2f of the keys", shares)
	}
	if _, changed := Choose(Family{Homes: small, Rows: 1e7}, large, net); changed {
		t.Error("homes that have as many rows as the slice were given up")
	}
	ofTwo := choose(t, Family{}, slice(1, 100e6, 2), network(3, 2))
	if shares := keysAt(choose(t, Family{Homes: ofTwo}, large, net), 1, net); !spread(shares) {
		t.Errorf("after five sites have joined two, they have %.2f of the keys", shares)
	}
	if _, changed := Choose(Family{Homes: ofTwo}, slice(1, 100e6, 3), network(3, 3)); changed {
		t.Error("one more site changed the homes")
	}
	if _, changed := Choose(Family{}, Slice{Samples: []sample.Share{{{}}}, Sites: []int{0}}, net); changed {
		t.Error("an empty slice chose homes")
	}
}

func TestOneSiteIsTheOnlyHomeUntilAnotherJoins(t *testing.T) {
	h := choose(t, Family{}, slice(1, 100e6, 1), network(1, 1))
	if one, two := Of(h, key(1, 7), network(1, 1)), Of(h, key(1, 7), network(1, 2)); one != 0b1 || two != 0b11 {
		t.Errorf("the homes are %b, and then %b", one, two)
	}
}

func TestKeysThatBeginWithATimeGetNewRangesAndLeaveTheOld(t *testing.T) {
	net := network(4, 7)
	var h piece.Homes
	var yesterday int
	for _, day := range []int{10, 11, 12, 13, 15, 14, 9, 8, 7} { // there is no room for all the ranges on both sides of day 14
		before, s := keysAt(h, yesterday, net), slice(day, 100e6, 7)
		h = choose(t, Family{Homes: h}, s, net)
		if shares := keysAt(h, day, net); !spread(shares) {
			t.Errorf("day %d: the sites have %.2f of the keys", day, shares)
		}
		if (day == yesterday+1 || day == yesterday-1) && day != 14 && !slices.Equal(before, keysAt(h, yesterday, net)) {
			t.Errorf("day %d moved the homes of day %d", day, yesterday)
		}
		if edges := Edges(h, s.Samples, net); len(edges) > rangesPerSite*7+3 {
			t.Errorf("day %d is cut at %d edges", day, len(edges))
		}
		yesterday = day
	}
}

func TestAHomeThatCannotServeHasTheSameStandInsWhateverTheLinks(t *testing.T) {
	h := choose(t, Family{}, slice(1, 100e6, 7), network(5, 7))
	for name, lose := range map[string]func(*Network){
		"dark":     func(n *Network) { n.Sites[0].Up = false },
		"draining": func(n *Network) { n.Sites[0].Leaving = true },
		"barred":   func(n *Network) { n.Sites[0].Barred = true },
		"full":     func(n *Network) { n.Sites[0].Compute = 0 },
	} {
		whole, net, later := network(5, 7), network(5, 7), network(6, 7)
		lose(&net)
		lose(&later)
		var standIns uint64
		for n := 0; n < keysADay; n += 10 {
			was, is := Of(h, key(1, n), whole), Of(h, key(1, n), net)
			if standIns |= is &^ was; bits.OnesCount64(is) != 2 || is&1 != 0 || was&^is > 1 || is != Of(h, key(1, n), later) {
				t.Fatalf("%s: the homes %b became %b", name, was, is)
			}
		}
		if bits.OnesCount64(standIns) < 3 {
			t.Errorf("%s: only the sites %b stand in", name, standIns)
		}
	}
}

// partsAt makes a slice with two parts for each pair of sites, such as "ab".
func partsAt(pairs ...string) (parts []piece.Part) {
	var bounds piece.Bounds
	for n := 1; n < 2*len(pairs); n++ {
		bounds = append(bounds, key(1, n))
	}
	for n := range 2 * len(pairs) {
		sites := []piece.Site{piece.Site(pairs[n/2][:1]), piece.Site(pairs[n/2][1:])}
		parts = append(parts, piece.Part{File: piece.File{Size: 10e6}, Range: bounds.Range(n), Sites: sites})
	}
	return parts
}

func TestReaders(t *testing.T) {
	slowFrom := func(site int) func(Network) { // but to site d, which can relay its pieces
		return func(n Network) {
			for to := range 3 {
				n.Links[site][to].Rate /= 100
			}
		}
	}
	for name, c := range map[string]struct {
		change func(Network)
		slices [][]piece.Part
		want   [][]int
	}{
		"the links from one home are slow": {slowFrom(0), [][]piece.Part{partsAt("ab", "ac"), partsAt("ab", "ac")}, [][]int{{1, 1, 2, 2}, {1, 1, 2, 2}}},
		"the links from the other are":     {slowFrom(1), [][]piece.Part{partsAt("ab", "bc")}, [][]int{{0, 0, 2, 2}}},
		"only one site has both slices":    {slowFrom(0), [][]piece.Part{partsAt("ab", "ac"), partsAt("ad", "ab")}, [][]int{{0, 0, 0, 0}, {0, 0, 0, 0}}},
		"a home is draining":               {func(n Network) { n.Sites[0].Leaving = true }, [][]piece.Part{partsAt("ab", "ac")}, [][]int{{1, 1, 2, 2}}},
		"a home is full":                   {func(n Network) { n.Sites[0].Compute = 0 }, [][]piece.Part{partsAt("ab", "az")}, [][]int{{1, 1, 0, 0}}},
		"homes are dark or have left":      {func(n Network) { n.Sites[0].Up = false }, [][]piece.Part{partsAt("ab", "az"), partsAt("ac", "az")}, [][]int{{1, 1, -1, -1}, {2, 2, -1, -1}}},
		"there are no slices":              {func(Network) {}, nil, nil},
	} {
		net := network(1, 4)
		c.change(net)
		if got := Readers(c.slices, net); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: the readers are %v; want %v", name, got, c.want)
		}
	}
}

func TestASurveyFindsEachGroupsReaderAndTwin(t *testing.T) {
	var reads []Read
	for i, part := range slices.Concat(partsAt("ab", "cd"), partsAt("ab", "cd"), partsAt("ac", "cd")) {
		reads = append(reads, Read{part, []int{0, 0, 3, 3}[i%4]})
	}
	edges := ReadEdges(reads)
	got := Survey(reads, edges, network(1, 4).Names, func(_, _ int) int64 { return 1 })
	if want := []Kept{{0, 60e6, 1, 40e6}, {3, 60e6, 2, 60e6}}; !slices.Equal(got, want) {
		t.Errorf("the groups between %v keep %v; want %v", edges, got, want)
	}
}

func TestAGroupsReaderIsTheSiteThatMakesTheMostOfItsParts(t *testing.T) {
	wide, narrow := partsAt("ab")[0], partsAt("cd")[0]
	wide.Size *= 10
	made := func(_, site int) int64 { return []int64{1e3, 0, 1e6, 0}[site] }
	if got := Survey([]Read{{wide, 0}, {narrow, 2}}, nil, network(1, 4).Names, made); got[0].Reader != 2 || got[0].Twin != 3 {
		t.Error(got)
	}
}

func TestAPartIsAstrayOnlyIfSomeOfItsKeysHaveOtherHomes(t *testing.T) {
	h := piece.Homes{Bounds: piece.Bounds{{2}, {4}, {6}}, Sites: [][]piece.Site{nil, {"a", "b"}, {"b", "c"}, nil}}
	for _, c := range []struct {
		from, before piece.Key
		astray       bool
	}{{nil, piece.Key{4}, false}, {piece.Key{3}, piece.Key{5}, true}, {piece.Key{4}, nil, true}, {piece.Key{6}, nil, false}} {
		if IsAstray(h, piece.Part{Range: piece.Range{From: c.from, Before: c.before}, Sites: []piece.Site{"b", "a"}}) != c.astray {
			t.Errorf("%+v", c)
		}
	}
}

func TestASmallSlicesCopiesDoNotCrowdOneSlowLink(t *testing.T) {
	for seed := range uint64(5) {
		net, s := network(seed, 7), slice(1, 2.5e6, 7)
		for from, links := range net.Links {
			for to := range from {
				links[to].Rate, net.Links[to][from].Rate = 100e3, 100e3
			}
		}
		s.Attempt = piece.Owner(fmt.Sprint(seed))
		h, keys, most := choose(t, Family{}, s, net), map[uint64]float64{}, 0.0
		for n := range keysADay {
			pair := Of(h, key(1, n), net)
			keys[pair]++
			most = max(most, keys[pair]/keysADay)
		}
		if most > 0.2 {
			t.Errorf("seed %d: one pair of sites has %.2f of the keys", seed, most)
		}
	}
}
