package avrofile

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"unicode/utf8"

	"github.com/twmb/avro"

	"braid/internal/base/textfile"
	"braid/internal/kernel/lane"
)

const (
	// farthestMicros is some 291,000 years, a little short of either end of DuckDB's TIMESTAMP.
	farthestMicros = 9.2e18
	microsInDay    = 86400e6
	// DuckDB keeps a decimal of up to narrowDigits in one word, and of up to mostDigits in two.
	narrowDigits, mostDigits = 18, 38
	// mostWideDigits is Postgres's limit.
	mostWideDigits = 1000
)

var oneWord, twoWords, oneString = []lane.Kind{lane.Int}, []lane.Kind{lane.Int, lane.Int}, []lane.Kind{lane.Bytes}

var (
	text = newType("VARCHAR", oneString, func(lanes []lane.Lane, s string) error {
		if !utf8.ValidString(s) {
			return fmt.Errorf("%.60q is not UTF-8", s)
		}
		lanes[0].Data = append(lanes[0].Data, s...)
		lanes[0].End()
		return nil
	})
	blob = newType("BLOB", oneString, func(lanes []lane.Lane, b []byte) error {
		lanes[0].Add(b)
		return nil
	})
	uuid = newType("UUID", twoWords, func(lanes []lane.Lane, b []byte) error { // DuckDB flips the top bit
		return addWide(lanes, int64(binary.BigEndian.Uint64(b)^1<<63), int64(binary.BigEndian.Uint64(b[8:])))
	})
)

// scalars are by Avro's type, and by that with a logical type. By Avro's rules, any other logical type is read as what stores it.
var scalars = map[string]*sqlType{
	"string": text, "enum": text, "bytes": blob, "fixed": blob,
	"null": {spelled: textfile.NoType, kinds: oneWord},
	"boolean": newType("BOOLEAN", oneWord, func(lanes []lane.Lane, b bool) error {
		if b {
			return addWord(lanes, 1)
		}
		return addWord(lanes, 0)
	}),
	"float": newType("FLOAT", oneWord, func(lanes []lane.Lane, f float32) error {
		return addWord(lanes, int64(int32(math.Float32bits(f))))
	}),
	"double": newType("DOUBLE", []lane.Kind{lane.Float}, func(lanes []lane.Lane, f float64) error {
		return addWord(lanes, int64(math.Float64bits(f)))
	}),
	"int":                         integer[int32]("INTEGER", 1, math.MinInt32, math.MaxInt32),
	"long":                        integer[int64]("BIGINT", 1, math.MinInt64, math.MaxInt64),
	"int date":                    integer[int32]("DATE", 1, 1-math.MaxInt32, math.MaxInt32-1), // the ends stand for infinity
	"int time-millis":             integer[int32]("TIME", 1000, 0, microsInDay),
	"long time-micros":            integer[int64]("TIME", 1, 0, microsInDay),
	"long timestamp-millis":       integer[int64](textfile.Zoned, 1000, -farthestMicros, farthestMicros),
	"long timestamp-micros":       integer[int64](textfile.Zoned, 1, -farthestMicros, farthestMicros),
	"long timestamp-nanos":        integer[int64]("TIMESTAMPTZ_NS", 1, 1-math.MaxInt64, math.MaxInt64-1),
	"long local-timestamp-millis": integer[int64]("TIMESTAMP", 1000, -farthestMicros, farthestMicros),
	"long local-timestamp-micros": integer[int64]("TIMESTAMP", 1, -farthestMicros, farthestMicros),
	"long local-timestamp-nanos":  integer[int64]("TIMESTAMP_NS", 1, 1-math.MaxInt64, math.MaxInt64-1),
}

// scalarOf gives nil for a node that only names a type.
func scalarOf(node avro.SchemaNode) (*sqlType, error) {
	switch {
	case scalars[node.Type] == blob && node.LogicalType == "decimal":
		return decimal(node.Precision, node.Scale)
	case node.Type == "fixed" && node.LogicalType == "uuid" && node.Size == 16:
		return uuid, nil
	case node.Type == "fixed" && node.LogicalType == "duration":
		return nil, fmt.Errorf("braid cannot read Avro's %s", node.LogicalType)
	}
	return cmp.Or(scalars[node.Type+" "+node.LogicalType], scalars[node.Type]), nil
}

// integer is a type that DuckDB keeps as so many times Avro's number. The bounds are in DuckDB's unit.
func integer[T int32 | int64](spelled string, times, least, greatest int64) *sqlType {
	least, greatest = least/times, greatest/times
	return newType(spelled, oneWord, func(lanes []lane.Lane, n T) error {
		if int64(n) < least || int64(n) > greatest {
			return fmt.Errorf("%d is out of the range of %s", n, spelled)
		}
		return addWord(lanes, int64(n)*times)
	})
}

func decimal(precision, scale int) (*sqlType, error) {
	if precision < 1 || precision > mostWideDigits || scale < 0 || scale > precision {
		return nil, fmt.Errorf("it has decimals of %d digits, %d of them after the point", precision, scale)
	} else if precision > mostDigits {
		return wideDecimal(scale), nil
	}
	spelled, kinds := fmt.Sprintf("DECIMAL(%d,%d)", precision, scale), oneWord
	if precision > narrowDigits {
		kinds = twoWords
	}
	lowBits := new(big.Int).SetUint64(math.MaxUint64)
	var n, part, limit big.Int
	limit.Exp(big.NewInt(10), big.NewInt(int64(precision)), nil)
	return newType(spelled, kinds, func(lanes []lane.Lane, b []byte) error {
		if setSigned(&n, b); n.CmpAbs(&limit) >= 0 {
			return fmt.Errorf("a value has more digits than its type, %s", spelled)
		} else if precision <= narrowDigits {
			return addWord(lanes, n.Int64())
		}
		low := int64(part.And(&n, lowBits).Uint64())
		return addWide(lanes, part.Rsh(&n, 64).Int64(), low)
	}), nil
}

// wideDecimal gives each value as text with all its digits, so that the checks for text say which types can hold it.
func wideDecimal(scale int) *sqlType {
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	return newType("VARCHAR", oneString, func(lanes []lane.Lane, b []byte) error {
		var n big.Int
		setSigned(&n, b)
		value := new(big.Rat).SetFrac(&n, unit)
		digits, _ := value.FloatPrec()
		return text.add(lanes, value.FloatString(digits))
	}).wideIf(true)
}

// setSigned reads two's complement.
func setSigned(n *big.Int, b []byte) {
	if n.SetBytes(b); len(b) > 0 && b[0] >= 0x80 {
		var whole big.Int
		n.Sub(n, whole.SetBit(&whole, 8*len(b), 1))
	}
}

func addWord(lanes []lane.Lane, word int64) error {
	lanes[0].Ints = append(lanes[0].Ints, word)
	return nil
}

// addWide takes the low word's sign out of the high word, as lanes have it.
func addWide(lanes []lane.Lane, high, low int64) error {
	return cmp.Or(addWord(lanes, low), addWord(lanes[1:], high-low>>63))
}
