package piece

import "time"

// A Program is a map-reduce job in the manner of Hadoop Streaming. Its steps are
// shell commands that read and write lines, with the key before the first tab.
//
// Its stage has one side, with the columns key and value. That side's Map
// selects the mapper's input lines. Its Combine, and the stage's Reduce, select
// from what the combiner and the reducer wrote, having read all rows in key order.
type Program struct {
	// An empty command passes its lines on. The combiner may run any number of
	// times, and may write only keys that it read.
	Mapper   string `cbor:"Mapper"`
	Combiner string `cbor:"Combiner"`
	Reducer  string `cbor:"Reducer"`
	// Files are put, executable, in the folder where the commands run.
	Files map[string][]byte `cbor:"Files"`
	// Patience is how long a command may neither read nor write. 0 is ten minutes.
	Patience time.Duration `cbor:"Patience"`
}
