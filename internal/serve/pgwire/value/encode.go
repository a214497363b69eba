package value

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"time"

	"braid/internal/kernel/lane"
)

// An encoder appends one row's value, which is not NULL. Its lanes begin after the flag for NULL.
type encoder func(out []byte, lanes []lane.Lane, row int, zone *time.Location) []byte

// network is the order of bytes in all of the protocol.
var network = binary.BigEndian

// An Encoder writes the values of blocks whose types are those that ReadAs gives. It panics
// on any other block, which can come only from a broken kernel process.
type Encoder struct {
	columns []encodedColumn
	zone    *time.Location
	scratch []byte
}

type encodedColumn struct {
	Column
	first    int // of its lanes
	isBinary bool
	encode   encoder     // of a scalar or an element
	elements *lane.Block // of the array at hand
}

// NewEncoder writes each column in text, or in binary if isBinary says so of its index.
// The zone is that in which instants are shown as text.
func NewEncoder(columns []Column, isBinary func(int) bool, zone *time.Location) *Encoder {
	e, first := &Encoder{zone: zone}, 0
	for i, c := range columns {
		next := encodedColumn{Column: c, first: first, isBinary: isBinary(i), encode: c.Element.text}
		if next.isBinary {
			next.encode = c.Element.binary
		}
		if c.Array {
			next.elements, first = lane.NewBlock(c.Element.lanes()), first+2
		} else {
			first += len(c.Element.lanes())
		}
		e.columns = append(e.columns, next)
	}
	return e
}

// Row appends the count of values, and each with its length. That is both the body of a
// DataRow message and a row of a binary COPY. A value in text may have no NUL, since psql and others would end it there.
func (e *Encoder) Row(out []byte, b *lane.Block, row int) ([]byte, error) {
	out = network.AppendUint16(out, uint16(len(e.columns)))
	for column := range e.columns {
		start := len(out)
		out = network.AppendUint32(out, math.MaxUint32) // the length of NULL is -1
		var isNull bool
		if out, isNull = e.Value(out, b, row, column); !isNull {
			network.PutUint32(out[start:], uint32(len(out)-start-4))
		}
		if c := &e.columns[column]; !c.isBinary && bytes.IndexByte(out[start+4:], 0) >= 0 {
			return nil, fmt.Errorf("a value of the column %s has a NUL, which Postgres's text cannot hold; "+
				"select replace(..., chr(0), '') or encode(...), or ask for binary results", c.Name)
		}
	}
	return out, nil
}

// Value appends one value, unless it is NULL.
func (e *Encoder) Value(out []byte, b *lane.Block, row, column int) (_ []byte, isNull bool) {
	c := &e.columns[column]
	lanes := b.Lanes[c.first:]
	if lanes[0].Set(row) {
		return out, true
	}
	if !c.Array {
		return c.encode(out, lanes[1:], row, e.zone), false
	}
	c.elements.Reset()
	if err := c.elements.Unpack(lanes[1].At(row)); err != nil {
		panic(err)
	}
	if c.isBinary {
		return e.binaryArray(out, c), false
	}
	return e.textArray(out, c), false
}

func (e *Encoder) binaryArray(out []byte, c *encodedColumn) []byte {
	count, nulls := c.elements.Rows, &c.elements.Lanes[0]
	out = network.AppendUint32(out, uint32(min(count, 1))) // an empty array has no dimension
	hasNull := len(out) + 3
	out = network.AppendUint32(network.AppendUint32(out, 0), c.Element.OID)
	if count > 0 {
		out = network.AppendUint32(network.AppendUint32(out, uint32(count)), 1) // and its first index
	}
	for i := range count {
		start := len(out)
		if out = network.AppendUint32(out, math.MaxUint32); nulls.Set(i) {
			out[hasNull] = 1
			continue
		}
		out = c.encode(out, c.elements.Lanes[1:], i, e.zone)
		network.PutUint32(out[start:], uint32(len(out)-start-4))
	}
	return out
}

func (e *Encoder) textArray(out []byte, c *encodedColumn) []byte {
	out = append(out, '{')
	for i := range c.elements.Rows {
		if i > 0 {
			out = append(out, ',')
		}
		if c.elements.Lanes[0].Set(i) {
			out = append(out, "NULL"...)
			continue
		}
		e.scratch = c.encode(e.scratch[:0], c.elements.Lanes[1:], i, e.zone)
		if len(e.scratch) > 0 && !bytes.ContainsAny(e.scratch, "{},\"\\ \t\n\r\v\f") && !bytes.EqualFold(e.scratch, []byte("NULL")) {
			out = append(out, e.scratch...)
			continue
		}
		out = append(out, '"')
		for _, char := range e.scratch {
			if char == '"' || char == '\\' {
				out = append(out, '\\')
			}
			out = append(out, char)
		}
		out = append(out, '"')
	}
	return append(out, '}')
}

func verbatim(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return append(out, l[0].At(row)...)
}

func charBinary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	if char := l[0].At(row); len(char) > 0 {
		return append(out, char[0])
	}
	return append(out, 0)
}

func byteaText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return hex.AppendEncode(append(out, `\x`...), l[0].At(row))
}

func boolText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return append(out, "ft"[l[0].Ints[row]])
}

func intText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return strconv.AppendInt(out, l[0].Ints[row], 10)
}

func int1Binary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return append(out, byte(l[0].Ints[row]))
}

func int2Binary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return network.AppendUint16(out, uint16(l[0].Ints[row]))
}

// int4Binary and int8Binary serve floats too, whose lanes hold their bits.
func int4Binary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return network.AppendUint32(out, uint32(l[0].Ints[row]))
}

func int8Binary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return network.AppendUint64(out, uint64(l[0].Ints[row]))
}

func float4Text(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return appendFloat(out, float64(math.Float32frombits(uint32(l[0].Ints[row]))), 32, 1e6)
}

func float8Text(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return appendFloat(out, math.Float64frombits(uint64(l[0].Ints[row])), 64, 1e15)
}

// appendFloat writes the fewest digits that give the value back, with an exponent where Postgres uses one.
func appendFloat(out []byte, f float64, bits int, large float64) []byte {
	switch size := math.Abs(f); {
	case math.IsInf(f, 1):
		return append(out, "Infinity"...)
	case math.IsInf(f, -1):
		return append(out, "-Infinity"...)
	case size >= large || size < 1e-4 && size > 0:
		return strconv.AppendFloat(out, f, 'e', -1, bits)
	}
	return strconv.AppendFloat(out, f, 'f', -1, bits)
}

func uuidBinary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	for group := range bytes.SplitSeq(l[0].At(row), []byte("-")) {
		out, _ = hex.AppendDecode(out, group) // DuckDB wrote it
	}
	return out
}

// numericText adds the zero that DuckDB leaves out where a type has no digit before the point.
func numericText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	text, isNegative := bytes.CutPrefix(l[0].At(row), []byte("-"))
	if isNegative {
		out = append(out, '-')
	}
	if text[0] == '.' {
		out = append(out, '0')
	}
	return append(out, text...)
}

// numericBinary turns a decimal's text into digits of base 10,000, aligned at the point.
func numericBinary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	const negative = 0x4000
	text, isNegative := bytes.CutPrefix(l[0].At(row), []byte("-"))
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	header := len(out)
	out = append(out, make([]byte, 8)...)
	weight, count := (len(whole)+3)/4-1, 0 // count leaves out the zeros at the end
	for at := len(whole) - 4*(weight+1); at < len(whole)+len(fraction); at += 4 {
		var digit uint16
		for i := at; i < at+4; i++ {
			if digit *= 10; i >= 0 && i < len(whole) {
				digit += uint16(whole[i] - '0')
			} else if i >= 0 && i-len(whole) < len(fraction) {
				digit += uint16(fraction[i-len(whole)] - '0')
			}
		}
		if digit == 0 && count == 0 {
			weight--
		} else if out = network.AppendUint16(out, digit); digit != 0 {
			count = (len(out) - header - 8) / 2
		}
	}
	if network.PutUint16(out[header:], uint16(count)); count > 0 {
		network.PutUint16(out[header+2:], uint16(weight))
	}
	if isNegative {
		network.PutUint16(out[header+4:], negative)
	}
	network.PutUint16(out[header+6:], uint16(len(fraction)))
	return out[:header+8+2*count]
}
