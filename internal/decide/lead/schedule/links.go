package schedule

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// links looks after the site's outgoing links.
type links struct {
	*site
	probeAt  time.Duration
	effortAt time.Duration
	// upset says that a busy link has fallen since the last probe. Its work needs another way, so the idle ones are looked at at once.
	upset   bool
	upsetAt time.Duration
}

func (k *links) measured(to piece.Site, was, now order.Link) {
	k.upset = k.upset || now.Rate > 0 && 2*now.Rate < was.Rate && k.waitingFor(to) > now.Rate*upsetSeconds
}

// sends yields the files that are to cross a link.
func (s *site) sends(to piece.Site) iter.Seq[*lead.Work] {
	return func(yield func(*lead.Work) bool) {
		for _, a := range s.jobs {
			for w := range a.Sends().All() {
				if w.To() == to && !yield(w) {
					return
				}
			}
		}
	}
}

// waitingFor is their bytes.
func (s *site) waitingFor(to piece.Site) (bytes int64) {
	for w := range s.sends(to) {
		bytes += w.Bytes()
	}
	return bytes
}

// probe keeps idle links measured while a large exchange is coming or under way.
// Filling a fast link costs more bytes than a modest job sends, and all links that
// would be done in a few seconds are as good as each other. So a probe stops there.
func (k *links) probe() {
	afresh := k.upset && k.now >= k.upsetAt+calmFor
	if k.upset = false; k.now < k.probeAt && !afresh {
		return
	}
	var expected, most int64
	var largest *lead.Job
	forHomes := false
	for _, a := range k.jobs {
		// A job may wait hours for a dark site. Once it has sent what it can, it has no use for the rates.
		if a.Rank().Stalled && a.Sends().Len() == 0 {
			continue
		}
		for st := range a.Stages().All() {
			// Slices are made all day, and nobody waits for one. So they make do with old rates, once there are any to choose homes by.
			if !st.Share().MakesSlice || k.hasUnmeasured() {
				bytes := toExchange(st, k.Sites().Len())
				if bytes > most {
					most, largest = bytes, a.Job
				}
				expected, forHomes = expected+bytes, forHomes || bytes > 0 && st.Share().MakesSlice
			}
		}
	}
	if expected == 0 {
		return
	}
	if k.probeAt = k.now + probeEvery; afresh {
		k.upsetAt = k.now
	}
	enough := max(expected/fewSeconds*fewLinks/int64(max(k.Sites().Len()-1, fewLinks)), leastProbe)
	budget := expected
	if forHomes { // which serve many later jobs
		budget = math.MaxInt64
	}
	k.propose.Probe(largest, k.affordable(budget, enough), enough, k.medianRate(), afresh)
}

// affordable lists the links that can be probed up to a rate, with filler of so many bytes in all. Placement takes
// the others for as fast as the median one, until traffic measures them. Each site begins with the one after itself, so that no site gets everyone's filler.
// To measure a link again teaches less, so that filler counts for more. The slowest go first, since they cost least and traffic avoids them.
func (k *links) affordable(budget, enough int64) (sites []piece.Site) {
	all, known := slices.Collect(k.Sites().All()), k.Links()
	self := slices.Index(all, k.Site())
	others := slices.Concat(all[self+1:], all[:max(self, 0)])
	slices.SortStableFunc(others, func(a, b piece.Site) int { return cmp.Compare(known[a].Rate, known[b].Rate) })
	for _, to := range others {
		cost := int64(probeSeconds * float64(enough))
		if rate := known[to].Rate; rate > 0 {
			cost = int64(probeSeconds * reprobeFactor * float64(min(rate, enough)))
		}
		if cost <= budget && !known[to].Down {
			sites, budget = append(sites, to), budget-cost
		}
	}
	return sites
}

func (k *links) hasUnmeasured() bool {
	for _, link := range k.Links() {
		if link.Rate == 0 && !link.Down {
			return true
		}
	}
	return false
}

// rates lists those of the links that are up and measured, the slowest first.
func (k *links) rates() (rates []int64) {
	for _, link := range k.Links() {
		if link.Rate > 0 && !link.Down {
			rates = append(rates, link.Rate)
		}
	}
	slices.Sort(rates)
	return rates
}

// medianRate parts the site's faster links from the rest. Links that are nearly as fast count with them.
func (k *links) medianRate() int64 {
	rates := k.rates()
	if len(rates) == 0 {
		return 0
	}
	return int64(nearlyAsFast * float64(rates[len(rates)/2]))
}

// chooseEffort has large exchanges code their text densely while the site's cores would otherwise wait for its links.
// Where the links are so fast that even tight coding costs more time than it saves, it has all stages code quickly.
func (k *links) chooseEffort() {
	if k.now < k.effortAt {
		return
	}
	k.effortAt = k.now + effortEvery
	var rate, bytes int64
	var load time.Duration
	for _, r := range k.rates() {
		rate += r
	}
	for _, a := range k.jobs {
		load += a.Load()
		for st := range a.Stages().All() {
			bytes += toExchange(st, k.Sites().Len())
		}
	}
	quick := paysToCodeQuickly(k.rates(), k.Sites().Len()-1, k.Slots())
	dense := paysToCodeDensely(float64(bytes), float64(rate), load, k.Slots())
	for _, a := range k.jobs {
		for st := range a.Stages().All() {
			coding := lead.Tight
			if quick {
				coding = lead.Quick
			} else if dense && toExchange(st, k.Sites().Len()) > 0 {
				coding = lead.Dense
			}
			k.propose.SetCoding(st, coding)
		}
	}
}

// paysToCodeQuickly says whether all of a site's links are measured, and are too fast for tight coding even if each is taken
// to be as slow as the slowest. A piece is coded before its way is known, and that link may be the only way to its site.
func paysToCodeQuickly(rates []int64, links, slots int) bool {
	return len(rates) == links && (links == 0 || !order.PriceOfCores(float64(links)*float64(slices.Min(rates)), float64(max(slots, 1))).Buys(order.TightCoding))
}

// paysToCodeDensely counts only the slots that the waiting work leaves idle while links of this rate send the bytes.
func paysToCodeDensely(bytes, rate float64, load time.Duration, slots int) bool {
	return rate > 0 && bytes > 0 && order.PriceOfCores(rate, float64(slots)-load.Seconds()*rate/bytes).Buys(order.DenseText)
}

// toExchange is about the bytes that the site has to send for a large stage, and 0 for a small one.
func toExchange(st *lead.Stage, sites int) int64 {
	share := st.Share()
	size := share.Input
	if share.Mapped > 0 {
		size = share.Output / int64(share.Mapped) * int64(share.Batches)
	}
	switch all, few, laidOut := st.Exchange(); {
	case share.Colocated: // its rows stay here
	case share.Sliced: // what it makes of slices stays here, and other sites keep theirs too
		size = int64(float64(size) * float64(share.Unsliced) / float64(max(share.Input, 1)))
		if size > probeAbove && !st.IsResting() {
			return size
		}
	case laidOut && !few && !st.IsResting():
		return max(size, all/int64(max(sites, 1)), 1) // a site with little of its own may relay much
	case !laidOut && share.Widest > probeAbove:
		return max(size, 1)
	}
	return 0
}
