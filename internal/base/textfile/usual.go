package textfile

// This file parses the usual spelling of the usual types in one pass. Each parser takes only what all of target's checks
// would pass, and gives the bits that DuckDB's cast would. Any other value goes to those checks and that cast, which alone refuse.

import "math"

// A parser gives a value as DuckDB holds it, and its kind. The kind is 0 if the value is not written in the usual way.
type parser func(b []byte) (bits int64, k kind)

var parsers = map[string]parser{
	"BIGINT": usualBigint, "INTEGER": usualInteger, "DOUBLE": usualDouble, "BOOLEAN": usualBoolean,
	"DATE": usualDate, "TIMESTAMP": usualTimestamp, Zoned: usualZoned,
}

// Parses reports whether Rows may give the column's values as bits.
func (c Column) Parses(options Options) bool {
	return parsers[c.Type] != nil && !c.InFolder && !(isMoment(c.Type) && len(options.DateFormats) > 0)
}

// wholePart reads a sign and digits, and gives how many digits there were. That is 0 after a leading zero.
func wholePart(b []byte) (n int64, count int, negative bool, rest []byte) {
	if negative = len(b) > 0 && b[0] == '-'; negative {
		b = b[1:]
	}
	for ; count < len(b) && isDigit(b[count]); count++ {
		n = 10*n + int64(b[count]-'0')
	}
	if count > 1 && b[0] == '0' {
		return 0, 0, false, nil
	}
	return n, count, negative, b[count:]
}

// fractionPart appends to n the digits after a point, if a point and a digit come next.
func fractionPart(n int64, b []byte) (_ int64, count int, rest []byte) {
	if len(b) < 2 || b[0] != '.' || !isDigit(b[1]) {
		return n, 0, b
	}
	for b = b[1:]; count < len(b) && isDigit(b[count]); count++ {
		n = 10*n + int64(b[count]-'0')
	}
	return n, count, b[count:]
}

func usualBigint(b []byte) (int64, kind) {
	n, count, negative, rest := wholePart(b)
	if count == 0 || count > bigintDigits || len(rest) > 0 {
		return 0, 0
	} else if negative {
		n = -n
	}
	return n, integer
}

func usualInteger(b []byte) (int64, kind) {
	if n, k := usualBigint(b); n == int64(int32(n)) {
		return n, k
	}
	return 0, 0
}

var powersOfTen = [doubleDigits + 1]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// usualDouble divides one exact double by another, which rounds correctly.
func usualDouble(b []byte) (int64, kind) {
	if len(b) > doubleDigits+len("-.") {
		return 0, 0
	}
	n, count, negative, rest := wholePart(b)
	n, scale, rest := fractionPart(n, rest)
	if count == 0 || count+scale > doubleDigits || len(rest) > 0 {
		return 0, 0
	}
	f, k := float64(n), integer
	if scale > 0 {
		f, k = f/float64(powersOfTen[scale]), realNumber
	}
	if negative {
		f = -f
	}
	return int64(math.Float64bits(f)), k
}

func usualBoolean(b []byte) (int64, kind) {
	switch string(b) {
	case "true", "True", "TRUE":
		return 1, boolean
	case "false", "False", "FALSE":
		return 0, boolean
	}
	return 0, 0
}

const (
	dateLength, timestampLength = len("2027-01-04"), len("2027-01-04 03:04:05")
	// notDigits is beyond the range of every field of a date or a time.
	notDigits = 1e6
)

func twoDigits(b []byte, at int) int64 {
	if !isDigit(b[at]) || !isDigit(b[at+1]) {
		return notDigits
	}
	return int64(b[at]-'0')*10 + int64(b[at+1]-'0')
}

var daysBeforeMonth = [...]int64{1: 0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365}

// usualDate takes the years in which every fourth is a leap year. time.Date would cost more than all the rest of a value.
func usualDate(b []byte) (int64, kind) {
	const firstYear, lastYear, daysUntil1970 = 1901, 2099, 25202
	if len(b) != dateLength || b[4] != '-' || b[7] != '-' {
		return 0, 0
	}
	year, month, day := 100*twoDigits(b, 0)+twoDigits(b, 2), twoDigits(b, 5), twoDigits(b, 8)
	if year < firstYear || year > lastYear || month < 1 || month > 12 {
		return 0, 0
	}
	start, end := daysBeforeMonth[month], daysBeforeMonth[month+1]
	if year%4 == 0 && month >= 2 {
		start, end = start+min(month-2, 1), end+1
	}
	if day < 1 || start+day > end {
		return 0, 0
	}
	return (year-firstYear)*365 + (year-firstYear)/4 + start + day - 1 - daysUntil1970, date
}

// wallClock reads a date and a time as microseconds since 1970, and gives what follows them.
func wallClock(b []byte) (micros int64, zone []byte, ok bool) {
	if len(b) < timestampLength || b[dateLength] != ' ' && b[dateLength] != 'T' || b[13] != ':' || b[16] != ':' {
		return 0, nil, false
	}
	days, k := usualDate(b[:dateLength])
	hour, minute, second := twoDigits(b, 11), twoDigits(b, 14), twoDigits(b, 17)
	fraction, count, zone := fractionPart(0, b[timestampLength:])
	if k == 0 || hour > 23 || minute > 59 || second > 59 || count > microDigits {
		return 0, nil, false
	}
	return (((days*24+hour)*60+minute)*60+second)*1e6 + fraction*powersOfTen[microDigits-count], zone, true
}

func usualTimestamp(b []byte) (int64, kind) {
	if micros, zone, ok := wallClock(b); ok && len(zone) == 0 {
		return micros, timestamp
	}
	return 0, 0
}

func usualZoned(b []byte) (int64, kind) {
	const furthestHours = 14
	micros, zone, ok := wallClock(b)
	if ok && string(zone) == "Z" {
		return micros, timestamp | zoned
	} else if !ok || !isOffset(zone) || twoDigits(zone, 1) > furthestHours {
		return 0, 0
	}
	minutes := 60 * twoDigits(zone, 1)
	if len(zone) > len("+02") {
		minutes += twoDigits(zone, len(zone)-2)
	}
	if zone[0] == '-' {
		minutes = -minutes
	}
	return micros - minutes*60e6, timestamp | zoned
}
