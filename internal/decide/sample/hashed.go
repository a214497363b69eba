package sample

import "braid/internal/base/piece"

// WithoutKeys is the sample of a stage that is Hashed. It has the same totals and as many marks, but those are spread evenly
// over the buckets, whatever the keys were. So neither it nor the bounds that are cut from it say anything of a key.
func (s Side) WithoutKeys() Side {
	even := Side{Mapped: s.Mapped, Rows: s.Rows, Bytes: s.Bytes}
	// A mark of one row would be taken to merge with other shares' marks of the same bucket.
	const rows = 2
	for i, n := 0, min(len(s.Marks), piece.Buckets); i < n; i++ {
		even.Marks = append(even.Marks, Mark{Key: piece.BucketStart(i * piece.Buckets / n), Rows: rows, Bytes: max(1, s.Bytes/int64(n))})
	}
	return even
}
