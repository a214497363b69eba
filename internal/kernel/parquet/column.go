package parquet

import (
	"regexp"
	"strconv"
)

// The physical types.
const (
	boolean, int32s, int64s  = 0, 1, 2
	float32s, float64s       = 4, 5
	byteArray, fixedSizeWide = 6, 7
)

const required, optional = 0, 1

// The converted types, which older readers go by.
const (
	unconverted, asUTF8, asDecimal, asDate = -1, 0, 5, 6
	asTimeMicros, asTimestampMicros        = 8, 10
	asUint8, asUint16, asUint32, asUint64  = 11, 12, 13, 14
	asInt8, asInt16, asInt32, asInt64      = 15, 16, 17, 18
	asJSON                                 = 19
)

// The members of a logical type, and of its unit of time.
const (
	isDecimal, isTime, isTimestamp, isJSON, isUUID = 5, 7, 8, 12, 14
	micros, nanos                                  = 2, 3
)

// A Column is a name, and the way in which its SQL type is stored.
type Column struct {
	name                string
	physical, converted int
	logical             *record
	precision, scale    int
	isUUID              bool
}

func clock(kind, unit int, inUTC bool) *record {
	return new(record).child(kind, new(record).bool(1, inUTC).child(2, only(unit)))
}

var byType = map[string]Column{
	"BOOLEAN":                  {physical: boolean, converted: unconverted},
	"TINYINT":                  {physical: int32s, converted: asInt8},
	"SMALLINT":                 {physical: int32s, converted: asInt16},
	"INTEGER":                  {physical: int32s, converted: asInt32},
	"BIGINT":                   {physical: int64s, converted: asInt64},
	"UTINYINT":                 {physical: int32s, converted: asUint8},
	"USMALLINT":                {physical: int32s, converted: asUint16},
	"UINTEGER":                 {physical: int32s, converted: asUint32},
	"UBIGINT":                  {physical: int64s, converted: asUint64},
	"HUGEINT":                  decimal(38, 0),
	"FLOAT":                    {physical: float32s, converted: unconverted},
	"DOUBLE":                   {physical: float64s, converted: unconverted},
	"VARCHAR":                  {physical: byteArray, converted: asUTF8},
	"BLOB":                     {physical: byteArray, converted: unconverted},
	"JSON":                     {physical: byteArray, converted: asJSON, logical: only(isJSON)},
	"UUID":                     {physical: fixedSizeWide, converted: unconverted, logical: only(isUUID), isUUID: true},
	"DATE":                     {physical: int32s, converted: asDate},
	"TIME":                     {physical: int64s, converted: asTimeMicros, logical: clock(isTime, micros, false)},
	"TIMESTAMP":                {physical: int64s, converted: asTimestampMicros, logical: clock(isTimestamp, micros, false)},
	"TIMESTAMP WITH TIME ZONE": {physical: int64s, converted: asTimestampMicros, logical: clock(isTimestamp, micros, true)},
	"TIMESTAMP_NS":             {physical: int64s, converted: unconverted, logical: clock(isTimestamp, nanos, false)},
}

func decimal(precision, scale int) Column {
	c := Column{physical: fixedSizeWide, converted: asDecimal, precision: precision, scale: scale}
	c.logical = new(record).child(isDecimal, new(record).int32(1, scale).int32(2, precision))
	if precision <= 9 {
		c.physical = int32s
	} else if precision <= 18 {
		c.physical = int64s
	}
	return c
}

var decimalType = regexp.MustCompile(`^DECIMAL\((\d\d?), ?(\d\d?)\)$`)

// ColumnOf takes a type as DuckDB spells it, and reports whether this package can write that.
func ColumnOf(name, sqlType string) (c Column, ok bool) {
	if digits := decimalType.FindStringSubmatch(sqlType); digits != nil {
		precision, _ := strconv.Atoi(digits[1]) // they are digits
		scale, _ := strconv.Atoi(digits[2])
		c, ok = decimal(precision, scale), true
	} else {
		c, ok = byType[sqlType]
	}
	c.name = name
	return c, ok
}

// lanes counts its flag for NULL too.
func (c Column) lanes() int {
	if c.physical == fixedSizeWide {
		return 3
	}
	return 2
}

func (c Column) schema() *record {
	r := new(record).int32(1, c.physical)
	if c.physical == fixedSizeWide {
		r.int32(2, 16)
	}
	if r.int32(3, optional).binary(4, []byte(c.name)); c.converted != unconverted {
		r.int32(6, c.converted)
	}
	if c.converted == asDecimal {
		r.int32(7, c.scale).int32(8, c.precision)
	}
	if c.logical != nil {
		r.child(10, c.logical)
	}
	return r
}
