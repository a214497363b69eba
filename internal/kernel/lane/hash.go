package lane

import "github.com/zeebo/xxh3"

// mix scatters the bits of a word, one to one.
func mix(h uint64) uint64 {
	h = (h ^ h>>32) * 0x9e3779b97f4a7c15
	h = (h ^ h>>29) * 0xbf58476d1ce4e5b9
	return h ^ h>>32
}

// Hash is the hash of a string, the same on every machine.
func Hash(s []byte) uint64 { return xxh3.Hash(s) }

// Sum adds up a hash of each row, over the lanes that count. It depends on
// neither the order of the rows nor how they are divided into blocks.
func (b *Block) Sum(counts []bool) (sum uint64) {
	var stretch [512]uint64
	for lo := 0; lo < b.Rows; lo += len(stretch) {
		hashes := stretch[:min(len(stretch), b.Rows-lo)]
		clear(hashes)
		for i, counted := range counts {
			if counted {
				b.Lanes[i].stir(hashes, lo, uint64(i+1)*0xd6e8feb86659fd93)
			}
		}
		for _, h := range hashes {
			sum += mix(h + 1)
		}
	}
	return sum
}

func (l *Lane) stir(hashes []uint64, lo int, salt uint64) {
	switch {
	case l.Kind == Bytes:
		for i := range hashes {
			hashes[i] += mix(Hash(l.At(lo+i)) + salt)
		}
	case l.Kind != Flag:
		for i, value := range l.Ints[lo : lo+len(hashes)] {
			hashes[i] += mix(uint64(value) + salt)
		}
	case len(l.Ints) > 0:
		for i, flag := range l.Ints[lo : lo+len(hashes)] {
			hashes[i] += uint64(flag) * salt
		}
	}
}
