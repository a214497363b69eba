// Package bloom is the Bloom filter of a semi-join: built in parts, and used where it lies.
//
// Each reduce task builds the part for its own range of hashes. A map task maps the files into memory and decodes
// nothing, so what it pays to begin hardly depends on their size, and a node's tasks share one copy in the page cache.
// A key's bits lie in one block of a cache line, so a test costs one miss however large the filter is.
package bloom

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A part's file is a header of one block, and then its blocks. The header has the magic, the least and
// the greatest hash, and the bits that each key sets, in 8 bytes each.
const (
	magic      = "bloom\x00\x00\x01" // the last byte is the version
	blockBytes = 64
	// A probe takes probeBits of one 64-bit hash to choose a bit of the block.
	probeBits, mostProbes = 9, 7
)

// A Part is the filter for one range of hashes.
type Part struct {
	least, greatest uint64
	probes          int
	file            []byte
}

// NewPart makes an empty filter for so many hashes, from the least to the greatest.
func NewPart(keys int64, least, greatest uint64, bitsPerKey float64) *Part {
	blocks := int(math.Ceil(float64(keys) * bitsPerKey / (8 * blockBytes)))
	p := &Part{least, greatest, min(max(int(math.Round(bitsPerKey*math.Ln2)), 1), mostProbes), make([]byte, (1+blocks)*blockBytes)}
	header := append(p.file[:0], magic...)
	for _, field := range []uint64{least, greatest, uint64(p.probes)} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	return p
}

// Add puts a hash of the part's range into it.
func (p *Part) Add(hash uint64) {
	if hash < p.least || hash > p.greatest {
		panic(fmt.Sprintf("hash %d is outside its part's range, %d to %d", hash, p.least, p.greatest))
	}
	block, probes := p.locate(hash)
	for range p.probes {
		block[probes/8%blockBytes] |= 1 << (probes % 8)
		probes >>= probeBits
	}
}

// Bytes is the part's file. It does not depend on the order in which hashes were added.
func (p *Part) Bytes() []byte { return p.file }

// locate finds a hash's block, and the bits that choose its probes.
func (p *Part) locate(hash uint64) (*[blockBytes]byte, uint64) {
	hash = scramble(hash)
	index, _ := bits.Mul64(hash, uint64(len(p.file)/blockBytes-1))
	return (*[blockBytes]byte)(p.file[(1+index)*blockBytes:]), scramble(hash)
}

// scramble spreads a narrow range of hashes over all 64 bits.
func scramble(x uint64) uint64 {
	high, low := bits.Mul64(x^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xe7037ed1a0b428db)
	return high ^ low
}

// A Filter is all parts of a stage.
type Filter struct {
	parts []Part // that have keys, in the order of their ranges
}

// IsPart reports whether a file is part of a filter.
func IsPart(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var start [len(magic)]byte
	_, err = io.ReadFull(file, start[:])
	return err == nil && string(start[:]) == magic
}

// Open maps the files of a filter's parts into memory. It does not check their bits:
// as with any input, the node verifies the files before it trusts a task's output.
func Open(paths []string) (*Filter, error) {
	f := new(Filter)
	for _, path := range paths {
		if err := f.add(path); err != nil {
			return nil, errors.Join(fmt.Errorf("open the filter %s: %w", path, err), f.Close())
		}
	}
	slices.SortFunc(f.parts, func(a, b Part) int { return cmp.Compare(a.least, b.least) })
	for i := 1; i < len(f.parts); i++ {
		// Test asks one part only, so it would drop rows that have partners.
		if f.parts[i].least <= f.parts[i-1].greatest {
			return nil, errors.Join(fmt.Errorf("the parts of the filter %v overlap", paths), f.Close())
		}
	}
	return f, nil
}

func (f *Filter) add(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var header [blockBytes]byte
	if _, err := io.ReadFull(file, header[:]); err != nil {
		return err
	}
	field := func(i int) uint64 { return binary.LittleEndian.Uint64(header[len(magic)+8*i:]) }
	if string(header[:len(magic)]) != magic || field(2) > mostProbes || info.Size()%blockBytes != 0 {
		return errors.New("it is damaged")
	}
	if info.Size() == blockBytes {
		return nil
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err == nil {
		f.parts = append(f.parts, Part{field(0), field(1), int(field(2)), mapped})
	}
	return err
}

// Close unmaps the files.
func (f *Filter) Close() (err error) {
	for _, p := range f.parts {
		err = errors.Join(err, unix.Munmap(p.file))
	}
	f.parts = nil
	return err
}

// Test says of each hash whether it may have been added. It is never wrong about one that was.
func (f *Filter) Test(hashes []uint64, found []bool) {
	if len(f.parts) == 0 {
		clear(found)
		return
	}
	for row, hash := range hashes {
		// Nothing here branches on the data, so that the cache misses of several rows overlap.
		at := 0
		for n := len(f.parts); n > 1; n -= n / 2 {
			_, below := bits.Sub64(hash, f.parts[at+n/2].least, 0)
			at += n / 2 & (int(below) - 1)
		}
		p := &f.parts[at]
		block, probes := p.locate(hash)
		all := byte(1)
		for range p.probes {
			all &= block[probes/8%blockBytes] >> (probes % 8)
			probes >>= probeBits
		}
		found[row] = all == 1
	}
}
