package kernel

import (
	"math"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// withoutDictionaries is an option of COPY. DuckDB's Parquet dictionaries take all NaNs for one, which loses their signs.
const withoutDictionaries = ", DICTIONARY_SIZE_LIMIT 0"

// nans notes whether a column has NaNs that differ in their bits.
type nans struct {
	types  []*duck.Type  // of a block's first columns
	last   map[int]int64 // for each lane of floats, its latest NaN or 0
	differ bool
}

func watchNaNs(types []*duck.Type) *nans { return &nans{types: types, last: map[int]int64{}} }

func (n *nans) add(b *lane.Block) (err error) {
	lanes, number := b.Lanes, 0
	for i := 0; i < len(n.types) && err == nil; i++ {
		number, err = n.types[i].EachFloat(lanes, number, n.addLane)
		lanes = lanes[len(duck.Kinds(n.types[i])):]
	}
	return err
}

func (n *nans) addLane(number int, floats *lane.Lane) {
	last, double := n.last[number], floats.Kind == lane.Float // a FLOAT is held as an integer
	for _, bits := range floats.Ints {
		if double && math.IsNaN(math.Float64frombits(uint64(bits))) || !double && math.IsNaN(float64(math.Float32frombits(uint32(bits)))) {
			last, n.differ = bits, n.differ || last != 0 && last != bits
		}
	}
	n.last[number] = last
}
