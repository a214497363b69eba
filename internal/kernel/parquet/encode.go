package parquet

import (
	"encoding/binary"
	"slices"

	"braid/internal/kernel/lane"
)

// extend appends so many bytes for the caller to set, and gives them too.
func extend(out []byte, n int) (all, added []byte) {
	all = slices.Grow(out, n)[:len(out)+n]
	return all, all[len(out):]
}

// appendPlain writes values that are not NULL in the PLAIN encoding.
func appendPlain(out []byte, c Column, values *lane.Block) []byte {
	var to []byte
	switch l := &values.Lanes[0]; c.physical {
	case boolean:
		out, to = extend(out, (values.Rows+7)/8)
		clear(to)
		for i, value := range l.Ints {
			to[i/8] |= byte(value) << (i % 8)
		}
	case int32s, float32s:
		out, to = extend(out, 4*values.Rows)
		for i, value := range l.Ints {
			binary.LittleEndian.PutUint32(to[4*i:4*i+4], uint32(value))
		}
	case int64s, float64s:
		out, to = extend(out, 8*values.Rows)
		for i, value := range l.Ints {
			binary.LittleEndian.PutUint64(to[8*i:8*i+8], uint64(value))
		}
	case fixedSizeWide:
		out, to = extend(out, 16*values.Rows)
		for i := range values.Rows {
			high, low := wideAt(values, i)
			if c.isUUID { // DuckDB flips that bit, to sort them as signed numbers
				high ^= -1 << 63
			}
			binary.BigEndian.PutUint64(to[16*i:16*i+8], uint64(high))
			binary.BigEndian.PutUint64(to[16*i+8:16*i+16], low)
		}
	case byteArray:
		out = appendStrings(out, l)
	}
	return out
}

func appendStrings(out []byte, l *lane.Lane) []byte {
	const short = 16 // is copied without a call, whatever the string's length
	out, to := extend(out, 4*len(l.Ends)+int(l.Start(len(l.Ends)))+short)
	start, at := 0, 0
	for _, end := range l.Ends {
		size := int(end) - start
		binary.LittleEndian.PutUint32(to[at:at+4], uint32(size))
		if size <= short && start+short <= len(l.Data) {
			*(*[short]byte)(to[at+4:]) = [short]byte(l.Data[start:])
		} else {
			copy(to[at+4:], l.Data[start:end])
		}
		start, at = int(end), at+4+size
	}
	return out[:len(out)-short]
}

// wideAt gives the two words of a 128-bit value, as two's complement has them. See lane.Wide.
func wideAt(values *lane.Block, row int) (high int64, low uint64) {
	first := values.Lanes[0].Ints[row]
	return values.Lanes[1].Ints[row] + first>>63, uint64(first)
}

// fitDecimal reports whether every value has 38 digits at most.
func fitDecimal(values *lane.Block) bool {
	const limitHigh, limitLow = 0x4b3b4ca85a86c47a, 0x098a224000000000 // 10 to the power of 38
	for row := range values.Rows {
		high, low := wideAt(values, row)
		if high < 0 {
			if high, low = ^high, -low; low == 0 {
				high++
			}
		}
		if uint64(high) > limitHigh || high == limitHigh && low >= limitLow {
			return false
		}
	}
	return true
}

// appendRuns writes numbers of so many bits in Parquet's hybrid of runs and packed groups of eight.
func appendRuns(out []byte, numbers []uint32, width int) []byte {
	least := max(8, 64/width) // a shorter run saves less than the two headers cost
	packed := 0               // the numbers from here on have not been written
	for at := 0; at < len(numbers); at += 8 {
		end := at + 1
		for end < len(numbers) && numbers[end] == numbers[at] {
			end++
		}
		if end-at >= least {
			out = appendRun(appendPacked(out, numbers[packed:at], width), numbers[at], end-at, width)
			packed, at = end, end-8
		}
	}
	return appendPacked(out, numbers[packed:], width)
}

func appendRun(out []byte, number uint32, times, width int) []byte {
	out = binary.AppendUvarint(out, uint64(times)<<1)
	return binary.LittleEndian.AppendUint32(out, number)[:len(out)+(width+7)/8]
}

// appendPacked fills its last group with zeros, so only the last of a page's may be short.
func appendPacked(out []byte, numbers []uint32, width int) []byte {
	groups := (len(numbers) + 7) / 8
	if groups == 0 {
		return out
	}
	out, to := extend(binary.AppendUvarint(out, uint64(groups)<<1|1), groups*width+8)
	var pending uint64
	var held, at int
	for _, number := range numbers {
		pending |= uint64(number) << (held & 63)
		if held += width; held >= 32 {
			binary.LittleEndian.PutUint32(to[at:at+4], uint32(pending))
			pending, held, at = pending>>32, held-32, at+4
		}
	}
	clear(to[at:])
	binary.LittleEndian.PutUint32(to[at:], uint32(pending))
	return out[:len(out)-8]
}
