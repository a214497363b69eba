package store

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
)

// This file has checksums by block, so that a map which reads a few columns or row groups of a
// split need check no more than those (journal/locality.md).
//
// They are taken in the pass that finds a file to match its hash, so they are as good as the file's digest, which is
// made from them. They are only in memory. A file whose sums are not there is checked whole, and then has them again.

const (
	// blockSize is below that of most columns in a row group. The sums take a two-thousandth of a file's size.
	blockSize = 32 << 10
	// mostSums take 64 MiB. They cover 137 GB, which is a node's input of three reference nights.
	mostSums = 4 << 20
	// leastSummed is the size below which a file is checked whole, which takes about 0.1 ms.
	leastSummed = 1 << 20
)

// A blockSummer takes the checksum of each block that is written to it.
type blockSummer struct {
	block  xxh3.Hasher
	filled int
	sums   []digest
}

func (b *blockSummer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n, _ := b.block.Write(rest[:min(len(rest), blockSize-b.filled)]) // hashes never fail
		if rest, b.filled = rest[n:], b.filled+n; b.filled == blockSize {
			b.endBlock()
		}
	}
	return len(p), nil
}

func (b *blockSummer) endBlock() {
	b.sums, b.filled = append(b.sums, digest(b.block.Sum128())), 0
	b.block.Reset()
}

// finish may be called more than once.
func (b *blockSummer) finish() blockSums {
	if b.filled > 0 {
		b.endBlock()
	}
	return b.sums
}

// blockSums has one for each block of a file, of which the last may be short.
type blockSums []digest

// digest stands for the whole file.
func (sums blockSums) digest() *digest {
	all := make([]byte, 0, 16*len(sums))
	for _, sum := range sums {
		all = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(all, sum.Hi), sum.Lo)
	}
	return new(digest(xxh3.Hash128(all)))
}

// touched marks the blocks that the ranges lie in. It reports false if one is not inside the file.
func touched(size int64, ranges []piece.ByteRange) (blocks []bool, ok bool) {
	blocks = make([]bool, (size+blockSize-1)/blockSize)
	for _, r := range ranges {
		if r.From < 0 || r.From > r.Before || r.Before > size {
			return nil, false
		}
		for i := r.From / blockSize; i*blockSize < r.Before; i++ {
			blocks[i] = true
		}
	}
	return blocks, true
}

// compare reads the marked blocks of a file, and shows them to got. It checks the size too, since a reader finds the end of the file by that.
func (sums blockSums) compare(path string, size int64, blocks []bool, got *readsum.Check) (read int64, matches bool, err error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, false, err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || info.Size() != size {
		return 0, false, err
	}
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	for i := 0; i < len(blocks); {
		if !blocks[i] {
			i++
			continue
		}
		from, n := int64(i)*blockSize, 1
		for n < bufferSize/blockSize && i+n < len(blocks) && blocks[i+n] {
			n++
		}
		run := buffer[:min(int64(n)*blockSize, size-from)]
		if _, err := f.ReadAt(run, from); errors.Is(err, io.EOF) {
			return read, false, nil
		} else if err != nil {
			return read, false, err
		}
		_, _ = got.WriteAt(run, from) // it never fails
		for read += int64(len(run)); len(run) > 0; i++ {
			block := run[:min(blockSize, len(run))]
			if run = run[len(block):]; digest(xxh3.Hash128(block)) != sums[i] {
				return read, false, nil
			}
		}
	}
	return read, true, nil
}

// A sumCache keeps the sums of the files that were last stored or scanned. It is guarded by Store.mu.
type sumCache struct {
	*simplelru.LRU[*entry, blockSums]
	count, limit int // of sums
}

func newSumCache() *sumCache {
	c := &sumCache{limit: mostSums}
	c.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ *entry, sums blockSums) { c.count -= len(sums) }) // fails only for a size below 1
	return c
}

// rememberSums keeps the sums of a copy that the store still has.
func (s *Store) rememberSums(e *entry, sums blockSums) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.sums; e.Size >= leastSummed && s.files[e.Hash] == e && !c.Contains(e) {
		c.Add(e, slices.Clone(sums)) // without its spare capacity
		for c.count += len(sums); c.count > c.limit; {
			c.RemoveOldest()
		}
	}
}

func (s *Store) sumsOf(e *entry) blockSums {
	s.mu.Lock()
	defer s.mu.Unlock()
	sums, _ := s.sums.Get(e)
	return sums
}
