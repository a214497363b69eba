package lane

import "bytes"

// AppendFirst adds the value of a key's first term to a block of that one column.
// It reports false for NULL, and for any form but text and integers of one lane.
func (k Key) AppendFirst(to *Block, key []byte) bool {
	if len(k) == 0 || len(key) == 0 || key[0] != sortsFirst+bit(k[0].NullsFirst) {
		return false
	}
	t, value := k[0], bytes.Clone(key[1:])
	for i := range value {
		value[i] ^= -bit(t.Descending)
	}
	switch {
	case t.Form == Text:
		value, _, _ = bytes.Cut(value, []byte{0})
		for i := range value {
			value[i]--
		}
		to.Lanes[1].Add(value)
	case (t.Form == Signed || t.Form == Unsigned) && len(value) >= t.Size:
		var rank uint64
		for _, b := range value[:t.Size] {
			rank = rank<<8 | uint64(b)
		}
		to.Lanes[1].Extend(1)[0] = int64(rank - t.rank(0))
	default:
		return false
	}
	to.Rows++
	return true
}

// FirstTerm gives the bytes of a key that its first term takes, or nil if the key is cut short of them.
func (k Key) FirstTerm(key []byte) []byte {
	if len(k) == 0 || len(key) == 0 {
		return nil
	}
	t, size := k[0], 1
	switch flip := -bit(t.Descending); {
	case key[0] != sortsFirst+bit(t.NullsFirst): // NULL
	case t.Form == Text, t.Form == Blob:
		for size < len(key) && key[size] != flip {
			size += 1 + int(bit(t.Form == Blob && key[size] == blobEscape^flip))
		}
		size++
	default:
		size += t.Size
	}
	if size > len(key) {
		return nil
	}
	return key[:size]
}
