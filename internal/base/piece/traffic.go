package piece

import (
	"iter"
	"slices"
)

// Prices has what a gigabyte (10^9 bytes) costs that leaves each site, in whatever currency the administrator counts in. Other sites' traffic is free.
type Prices map[Site]float64

// Of is what it costs to send so many bytes from a site.
func (p Prices) Of(from Site, bytes int64) float64 { return p[from] * float64(bytes) / 1e9 }

// Traffic is the bytes of a job's files that have crossed each link. It names each site once, since it is kept in the job's record.
type Traffic struct {
	// Sites has those that sent or received any, sorted.
	Sites []Site `cbor:"1,keyasint,omitempty"`
	// Bytes goes by sender, and then by receiver.
	Bytes []int64 `cbor:"2,keyasint,omitempty"`
	// Cost is by the prices at the end of each attempt.
	Cost float64 `cbor:"3,keyasint,omitempty"`
	// Filler is the bytes that were sent only to measure links for the job. They are in none of the figures above.
	Filler     int64   `cbor:"4,keyasint,omitempty"`
	FillerCost float64 `cbor:"5,keyasint,omitempty"`
}

// NewTraffic takes the bytes by sender and receiver.
func NewTraffic(links map[[2]Site]int64) (t Traffic) {
	for link, bytes := range links {
		if bytes > 0 {
			t.Sites = append(t.Sites, link[:]...)
		}
	}
	slices.Sort(t.Sites)
	t.Sites = slices.Compact(t.Sites)
	for _, from := range t.Sites {
		for _, to := range t.Sites {
			t.Bytes = append(t.Bytes, max(0, links[[2]Site{from, to}]))
		}
	}
	return t
}

// Links yields the sender and receiver of each link that was used, with its bytes.
func (t Traffic) Links() iter.Seq2[[2]Site, int64] {
	return func(yield func([2]Site, int64) bool) {
		n := len(t.Sites)
		for i, bytes := range t.Bytes[:min(len(t.Bytes), n*n)] {
			if bytes > 0 && !yield([2]Site{t.Sites[i/n], t.Sites[i%n]}, bytes) {
				return
			}
		}
	}
}

// Total adds up all links.
func (t Traffic) Total() (total int64) {
	for _, bytes := range t.Links() {
		total += bytes
	}
	return total
}

// At gives the traffic with its Cost at some prices.
func (t Traffic) At(prices Prices) Traffic {
	t.Cost = 0
	for link, bytes := range t.Links() {
		t.Cost += prices.Of(link[0], bytes)
	}
	return t
}

// Plus adds another attempt's.
func (t Traffic) Plus(other Traffic) Traffic {
	links := map[[2]Site]int64{}
	for _, each := range []Traffic{t, other} {
		for link, bytes := range each.Links() {
			links[link] += bytes
		}
	}
	sum := NewTraffic(links)
	sum.Cost, sum.Filler, sum.FillerCost = t.Cost+other.Cost, t.Filler+other.Filler, t.FillerCost+other.FillerCost
	return sum
}
