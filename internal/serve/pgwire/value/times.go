package value

import (
	"bytes"
	"math"
	"strconv"
	"time"

	"braid/internal/kernel/lane"
)

// DuckDB counts days and microseconds from 1970, and Postgres from 2000. Both keep their
// greatest number for infinity. For minus infinity DuckDB negates that, and Postgres takes the least.
const (
	secondsInDay = 24 * 60 * 60
	epochDays    = 10957
	epochMicros  = epochDays * secondsInDay * 1e6
)

func dateBinary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return network.AppendUint32(out, uint32(from2000(l[0].Ints[row], epochDays, math.MaxInt32)))
}

func timestampBinary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return network.AppendUint64(out, uint64(from2000(l[0].Ints[row], epochMicros, math.MaxInt64)))
}

func from2000(count, epoch, infinity int64) int64 {
	if count == infinity {
		return infinity
	}
	if count <= -infinity+epoch { // far before any date that Postgres has
		return -infinity - 1
	}
	return count - epoch
}

func appendInfinity(out []byte, sign int64) []byte {
	if sign < 0 {
		out = append(out, '-')
	}
	return append(out, "infinity"...)
}

func dateText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	days := l[0].Ints[row]
	if days == math.MaxInt32 || days == -math.MaxInt32 {
		return appendInfinity(out, days)
	}
	t := time.Unix(days*secondsInDay, 0).UTC()
	return appendEra(appendDate(out, t), t)
}

func timestampText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return timestamptzText(out, l, row, nil)
}

func timestamptzText(out []byte, l []lane.Lane, row int, zone *time.Location) []byte {
	micros := l[0].Ints[row]
	if micros == math.MaxInt64 || micros == -math.MaxInt64 {
		return appendInfinity(out, micros)
	}
	t := time.UnixMicro(micros).UTC()
	if zone != nil {
		t = t.In(zone)
	}
	hour, minute, second := t.Clock()
	out = appendClock(append(appendDate(out, t), ' '), uint64(hour*3600+minute*60+second)*1e6+uint64(t.Nanosecond()/1e3))
	if zone != nil {
		_, east := t.Zone()
		out = appendOffset(out, east)
	}
	return appendEra(out, t)
}

func timeText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	return appendClock(out, uint64(l[0].Ints[row]))
}

// splitTimetz takes apart DuckDB's 40 bits of microseconds and 24 of offset, which count down from the greatest.
func splitTimetz(bits int64) (micros uint64, east int) {
	const greatestOffset = 16*3600 - 1
	return uint64(bits) >> 24, greatestOffset - int(bits&(1<<24-1))
}

func timetzText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	micros, east := splitTimetz(l[0].Ints[row])
	return appendOffset(appendClock(out, micros), east)
}

func timetzBinary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	micros, east := splitTimetz(l[0].Ints[row])
	return network.AppendUint32(network.AppendUint64(out, micros), uint32(-east))
}

// splitInterval reads two lanes, which hold any value of 16 bytes as they do a HUGEINT.
func splitInterval(l []lane.Lane, row int) (months, days int32, micros int64) {
	low := l[0].Ints[row]
	return int32(low), int32(low >> 32), l[1].Ints[row] + low>>63
}

func intervalBinary(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	months, days, micros := splitInterval(l, row)
	return network.AppendUint32(network.AppendUint32(network.AppendUint64(out, uint64(micros)), uint32(days)), uint32(months))
}

// intervalText writes Postgres's own style, in which a part that follows a negative one shows its sign.
func intervalText(out []byte, l []lane.Lane, row int, _ *time.Location) []byte {
	months, days, micros := splitInterval(l, row)
	start, afterNegative := len(out), false
	begin := func(amount int64) uint64 {
		if len(out) > start {
			out = append(out, ' ')
		}
		if amount < 0 {
			out, afterNegative = append(out, '-'), true
			return -uint64(amount)
		}
		if afterNegative {
			out, afterNegative = append(out, '+'), false
		}
		return uint64(amount)
	}
	for i, amount := range [...]int32{months / 12, months % 12, days} {
		if amount == 0 {
			continue
		}
		size := begin(int64(amount))
		if out = append(strconv.AppendUint(out, size, 10), [...]string{" year", " mon", " day"}[i]...); amount != 1 {
			out = append(out, 's')
		}
	}
	if micros != 0 || len(out) == start {
		size := begin(micros)
		out = appendClock(out, size)
	}
	return out
}

func appendDate(out []byte, t time.Time) []byte {
	year, month, day := t.Date()
	if year < 1 {
		year = 1 - year
	}
	out = appendPadded(out, uint64(year), 1000)
	return appendPadded(append(appendPadded(append(out, '-'), uint64(month), 10), '-'), uint64(day), 10)
}

func appendEra(out []byte, t time.Time) []byte {
	if t.Year() < 1 {
		return append(out, " BC"...)
	}
	return out
}

func appendClock(out []byte, micros uint64) []byte {
	seconds := micros / 1e6
	out = append(appendPadded(out, seconds/3600, 10), ':')
	out = appendPadded(append(appendPadded(out, seconds/60%60, 10), ':'), seconds%60, 10)
	if micros%1e6 == 0 {
		return out
	}
	return bytes.TrimRight(appendPadded(append(out, '.'), micros%1e6, 1e5), "0")
}

// appendOffset writes seconds east of Greenwich, with minutes and seconds only if there are any.
func appendOffset(out []byte, east int) []byte {
	sign := byte('+')
	if east < 0 {
		sign, east = '-', -east
	}
	out = appendPadded(append(out, sign), uint64(east/3600), 10)
	if east%3600 != 0 {
		out = appendPadded(append(out, ':'), uint64(east/60%60), 10)
	}
	if east%60 != 0 {
		out = appendPadded(append(out, ':'), uint64(east%60), 10)
	}
	return out
}

// appendPadded writes n with at least as many digits as a power of ten has.
func appendPadded(out []byte, n, power uint64) []byte {
	for ; power > n && power > 1; power /= 10 {
		out = append(out, '0')
	}
	return strconv.AppendUint(out, n, 10)
}
