package place

import "math/bits"

// This file estimates what is left of several sites' pieces once they are merged.

// A keySet says which of 256 typical keys some sites have.
type keySet [4]uint64

func (k *keySet) len() int {
	return bits.OnesCount64(k[0]) + bits.OnesCount64(k[1]) + bits.OnesCount64(k[2]) + bits.OnesCount64(k[3])
}

// sampleKeys draws evenly spaced keys from the overlap, so that the size of any
// union of sites takes a few instructions however many sites there are.
func sampleKeys(overlap []Presence, sites int) []keySet {
	const count = 64 * len(keySet{})
	var total, sofar float64
	for _, p := range overlap {
		total += p.Share
	}
	keys, key, shared := make([]keySet, sites), 0, false
	for _, p := range overlap {
		for sofar += p.Share; key < count && (float64(key)+0.5)*total < sofar*float64(count); key++ {
			for s := range (siteSet(p.Sites) & (only(sites) - 1)).all() {
				keys[s][key/64] |= 1 << (key % 64)
			}
			shared = shared || bits.OnesCount64(p.Sites) > 1
		}
	}
	if !shared {
		return nil
	}
	return keys
}

// A bundle is the pieces of one group from several sites.
type bundle struct {
	keys       keySet
	all, large tally // of all the pieces, and of the largest
}

type tally struct {
	bytes float64
	keys  int // counted once for each piece that has them
}

func (net *network) bundle(d *demand, site int) (b bundle) {
	if d.held[site] > 0 && net.keys != nil {
		b.keys = net.keys[site]
	}
	b.all = tally{d.held[site], b.keys.len()}
	b.large = b.all
	return b
}

func (b *bundle) add(c *bundle) {
	for i := range b.keys {
		b.keys[i] |= c.keys[i]
	}
	b.all.bytes += c.all.bytes
	b.all.keys += c.all.keys
	if c.large.bytes > b.large.bytes {
		b.large = c.large
	}
}

// size estimates the bundle's bytes once merged: the largest piece, and as much
// of the others as has new keys.
func (b *bundle) size() float64 {
	others := b.all.keys - b.large.keys
	if others == 0 {
		return b.all.bytes
	}
	fresh := float64(b.keys.len()-b.large.keys) / float64(others)
	return b.large.bytes + fresh*(b.all.bytes-b.large.bytes)
}
