package piece

import "math"

// A Filter says that a stage's output is a Bloom filter. Its Reduce gives one BIGINT column of distinct
// hashes, and each part is a filter over its own range of them. Later stages list the stage among their
// Wholes, and test a hash with InFilter. They cannot read its rows.
//
// The filter is sized when it is built, by the keys that there really are: a plan's guess at them can be
// out by a factor of a hundred.
type Filter struct {
	// Hashes is how many values a hash can have. It stands for the bytes that the filter
	// is to spare: the more hash values there are for each key, the more bits the key gets.
	Hashes uint64
	// MostBytes bounds all parts together, until keys are down to LeastFilterBits.
	MostBytes int64
}

const (
	// LeastFilterBits for each key let one row in seven pass wrongly, and mostFilterBits one in two thousand.
	LeastFilterBits, mostFilterBits = 4, 18
	// FilterHashes is how many times rarer it should be for two keys to have one hash than for the filter
	// itself to err. A longer hash crosses one link, and the filter crosses to every site.
	FilterHashes = 4
	// bitsPerHalving is what each key costs to halve the rows that pass wrongly: 1/ln 2, and a little for
	// keeping a key's bits in one cache line.
	bitsPerHalving = 1.5
)

// BitsPerKey sizes the filter for so many keys in all.
func (f Filter) BitsPerKey(keys float64) float64 {
	keys = max(keys, 1)
	worthwhile := bitsPerHalving * math.Log2(float64(f.Hashes)/FilterHashes/keys)
	return max(LeastFilterBits, min(worthwhile, mostFilterBits, 8*float64(f.MostBytes)/keys))
}

// FalsePositives is the share of other keys that pass a filter of so many.
func (f Filter) FalsePositives(keys float64) float64 {
	return min(1, math.Exp2(-f.BitsPerKey(keys)/bitsPerHalving)+keys/float64(f.Hashes))
}

// InFilter names the SQL function that tests a hash. Its arguments are the WholeView of the filter's stage, as a string, and the hash.
const InFilter = "braid_in_filter"
