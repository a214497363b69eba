package kernel

import (
	"errors"
	"math"
	"os"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/kernel/bloom"
	"braid/internal/kernel/lane"
)

// fewKeys are too few for their range to tell how many the other parts of a filter have.
const fewKeys = 100

// replaceWithFilter turns a file of distinct hashes into its part of a Bloom filter. The part
// depends on those hashes alone, so the rows' fingerprint is the filter's too.
func replaceWithFilter(file *lane.Writer, spec *piece.Filter) (checksum uint64, err error) {
	var keys int64
	least, greatest := uint64(math.MaxUint64), uint64(0)
	err = eachHash(file, func(hash uint64) { keys, least, greatest = keys+1, min(least, hash), max(greatest, hash) })
	if err != nil {
		return 0, err
	}
	all := float64(keys)
	if keys > fewKeys { // hashes are spread evenly
		all *= float64(spec.Hashes) / float64(greatest-least)
	}
	part := bloom.NewPart(keys, least, greatest, spec.BitsPerKey(all))
	if err := eachHash(file, part.Add); err != nil {
		return 0, err
	}
	data := part.Bytes()
	return xxh3.Hash(data), os.WriteFile(file.Path, data, 0o600)
}

func eachHash(file *lane.Writer, use func(uint64)) error {
	blocks, err := readBack(file)
	if err != nil {
		return err
	}
	var reader lane.Reader
	for _, extent := range blocks {
		block, err := reader.Read(extent)
		if err != nil {
			return err
		}
		for _, hash := range block.Lanes[1].Ints[:block.Rows] { // the first lane marks NULLs
			use(uint64(hash))
		}
	}
	return nil
}

// openFilter lets the present task's SQL test hashes against a filter.
func (e *engine) openFilter(name string, paths []string) error {
	filter, err := bloom.Open(paths)
	if err != nil {
		return errorf(Input, "%v", err)
	}
	e.db.Filters[name], e.filters = filter, append(e.filters, filter)
	return nil
}

func (e *engine) closeFilters() (err error) {
	for _, filter := range e.filters {
		err = errors.Join(err, filter.Close())
	}
	clear(e.db.Filters)
	e.filters = nil
	return err
}
