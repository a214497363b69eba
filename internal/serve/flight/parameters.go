package flight

// This file writes Arrow's values as SQL, since a job's record is SQL. Each keeps its type.

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/flight"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/base/sqltext"
	"braid/internal/serve/pgwire/value"
)

// eachRow passes on the literals of each row that a client sends.
func eachRow(in flight.MessageReader, use func(values []string) error) error {
	for in.Next() {
		batch := in.RecordBatch()
		for row := 0; row < int(batch.NumRows()) && batch.NumCols() > 0; row++ {
			values, room := make([]string, batch.NumCols()), maxRequest
			for i, column := range batch.Columns() {
				var err error
				if values[i], err = literal(column, row, &room); err != nil {
					return invalid("read parameter %d: %v", i+1, err)
				} else if extension, _ := batch.Schema().Field(i).Metadata.GetValue("ARROW:extension:name"); extension == "arrow.uuid" {
					values[i] += "::UUID" // from its bytes
				}
			}
			if err := use(values); err != nil {
				return err
			}
		}
	}
	return in.Err()
}

// castTypes are those that DuckDB reads exactly from the text that Arrow writes.
var castTypes = map[arrow.Type]string{
	arrow.BOOL: "BOOLEAN", arrow.INT8: "TINYINT", arrow.INT16: "SMALLINT", arrow.INT32: "INTEGER", arrow.INT64: "BIGINT",
	arrow.UINT8: "UTINYINT", arrow.UINT16: "USMALLINT", arrow.UINT32: "UINTEGER", arrow.UINT64: "UBIGINT",
	arrow.FLOAT32: "FLOAT", arrow.FLOAT64: "DOUBLE", arrow.TIME32: "TIME", arrow.TIME64: "TIME",
}

// literal takes from some room for bytes, since a few of Arrow's can stand for a list of any length.
func literal(values arrow.Array, i int, room *int) (sql string, err error) {
	defer func() {
		if *room -= len(sql); *room < 0 && err == nil {
			err = fmt.Errorf("the values take over %d bytes as SQL; load long lists as a table", maxRequest)
		}
	}()
	if values.DataType().ID() == arrow.NULL || values.IsNull(i) {
		return "NULL", nil
	} else if v, is := values.(*array.Time64); is && v.DataType().(*arrow.Time64Type).Unit == arrow.Nanosecond && v.Value(i)%1000 != 0 {
		return sqltext.Quote(v.ValueStr(i)) + "::TIME_NS", nil
	} else if typ := castTypes[values.DataType().ID()]; typ != "" {
		return sqltext.Quote(values.ValueStr(i)) + "::" + typ, nil
	}
	switch v := values.(type) {
	case array.StringLike:
		if !utf8.ValidString(v.Value(i)) {
			return "", fmt.Errorf("it is not UTF-8")
		}
		return sqltext.Quote(v.Value(i)), nil
	case interface{ Value(int) []byte }:
		return "from_hex('" + hex.EncodeToString(v.Value(i)) + "')", nil
	case *array.Decimal128:
		text := fmt.Sprintf("%se%d", v.Value(i).BigInt(), -v.DataType().(*arrow.Decimal128Type).Scale)
		return new(value.Decoder).Literal(value.KindOf(pgtype.NumericOID), []byte(text), false)
	case *array.Date32:
		return fmt.Sprintf("(DATE '1970-01-01' + %d)", v.Value(i)), nil
	case *array.Date64:
		return "epoch_ms(" + strconv.FormatInt(int64(v.Value(i)), 10) + ")::DATE", nil
	case *array.Timestamp:
		return timestamp(v.DataType().(*arrow.TimestampType), int64(v.Value(i)))
	case *array.Duration:
		count, err := microseconds(v.DataType().(*arrow.DurationType).Unit, int64(v.Value(i)))
		return "to_microseconds(" + count + ")", err
	case *array.MonthDayNanoInterval:
		count, err := microseconds(arrow.Nanosecond, v.Value(i).Nanoseconds)
		return fmt.Sprintf("(to_months(%d) + to_days(%d) + to_microseconds(%s))", v.Value(i).Months, v.Value(i).Days, count), err
	case *array.Dictionary:
		return literal(v.Dictionary(), v.GetValueIndex(i), room)
	case *array.List, *array.LargeList, *array.FixedSizeList:
		return list(v.(array.ListLike), i, *room)
	}
	return "", fmt.Errorf("braid takes no parameter of the type %v; pass text, and cast it", values.DataType())
}

func list(lists array.ListLike, i, room int) (string, error) {
	var elements []string
	for at, end := lists.ValueOffsets(i); at < end; at++ {
		element, err := literal(lists.ListValues(), int(at), &room)
		if err != nil {
			return "", err
		}
		elements = append(elements, element)
	}
	return "[" + strings.Join(elements, ", ") + "]", nil
}

func timestamp(typ *arrow.TimestampType, ticks int64) (string, error) {
	count, err := microseconds(typ.Unit, ticks)
	switch {
	case typ.TimeZone != "":
		return "make_timestamptz(" + count + ")", err
	case err != nil:
		return fmt.Sprintf("make_timestamp_ns(%d)", ticks), nil
	}
	return "make_timestamp(" + count + ")", nil
}

// microseconds gives SQL, so that DuckDB reports an overflow.
func microseconds(unit arrow.TimeUnit, ticks int64) (string, error) {
	if unit != arrow.Nanosecond {
		return fmt.Sprintf("'%d'::BIGINT * %d", ticks, unit.Multiplier().Microseconds()), nil
	} else if ticks%1000 != 0 {
		return "", fmt.Errorf("its nanoseconds would be lost; round it to microseconds")
	}
	return microseconds(arrow.Microsecond, ticks/1000)
}
