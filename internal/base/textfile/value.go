package textfile

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/ncruces/go-strftime"
)

// A kind is what a value looks like. Several together are all that a column has held.
type kind uint32

const (
	blank kind = 1 << iota // a CSV field with nothing but spaces
	boolean
	integer     // within 64 bits
	hugeInteger // within 38 digits
	realNumber
	date
	clock // a time of day
	timestamp
	nanos // with timestamp: it has digits beyond the microsecond
	zoned // with timestamp: it has an offset from UTC, or says that it is in UTC
	uuid
	text
	object
	list
	// These are integers that a format of the user's reads as dates, such as 20270131. Among other numbers they are numbers.
	digitDate
	digitTime

	integers = integer | digitDate | digitTime
	numbers  = integers | hugeInteger | realNumber
	moments  = date | timestamp | nanos | zoned
)

const (
	maxExactDigits = 38 // that a DECIMAL holds
	bigintDigits   = 18 // that always fit in 64 bits
	microDigits    = 6
	nanoDigits     = 9
	// These are explained at fitsDouble.
	doubleDigits, printedDigits, moneyScale = 15, 17, 6
)

func trim(b []byte) []byte {
	for len(b) > 0 && b[0] == ' ' {
		b = b[1:]
	}
	for len(b) > 0 && b[len(b)-1] == ' ' {
		b = b[:len(b)-1]
	}
	return b
}

// kindOf is for a CSV field. What would not read the same after a cast is text: 007, +49, 0x1F, yes, T and 01/02/2027.
func kindOf(field []byte) kind {
	b := trim(field)
	if len(b) == 0 {
		return blank
	}
	if n, ok := parseNumber(b); ok {
		return n.kind()
	}
	if _, k := usualBoolean(b); k != 0 {
		return k
	}
	if isNotFinite(b) {
		return realNumber
	}
	if k := kindOfString(b); k != uuid { // which DuckDB, too, finds only in JSON
		return k
	}
	return text
}

// kindOfString is for a JSON string, which is never a number or a boolean.
func kindOfString(b []byte) kind {
	if m, ok := parseMoment(b); ok {
		return m.kind()
	}
	if digits, rest, ok := parseClock(b); ok && len(rest) == 0 && digits <= microDigits {
		return clock
	}
	if len(b) != len("550e8400-e29b-41d4-a716-446655440000") {
		return text
	}
	for i, c := range b {
		if dash := i == 8 || i == 13 || i == 18 || i == 23; dash != (c == '-') || !dash && !isDigit(c) && (c < 'a' || c > 'f') {
			return text
		}
	}
	return uuid
}

func isNotFinite(b []byte) bool {
	switch string(b) {
	case "nan", "NaN", "-nan", "inf", "Inf", "-inf", "-Inf", "Infinity", "-Infinity":
		return true
	}
	return false
}

func isDigit(c byte) bool { return c-'0' <= 9 }

// digits splits off the digits that b begins with.
func digits(b []byte) (found, rest []byte) {
	n := 0
	for n < len(b) && isDigit(b[n]) {
		n++
	}
	return b[:n], b[n:]
}

// A number is written in decimal, perhaps with an exponent.
type number struct {
	text, whole, fraction []byte
	exponent              int
	isReal                bool // it has a point or an exponent
	// isCode marks a leading zero or a plus sign, as in a postcode or a telephone number.
	isCode bool
}

func isNumber(b []byte) bool {
	_, ok := parseNumber(b)
	return ok
}

func parseNumber(b []byte) (n number, ok bool) {
	if n.text = b; len(b) > 0 && (b[0] == '-' || b[0] == '+') {
		n.isCode, b = b[0] == '+', b[1:]
	}
	n.whole, b = digits(b)
	n.isCode, n.isReal = n.isCode || len(n.whole) > 1 && n.whole[0] == '0', len(b) > 0
	if len(b) > 0 && b[0] == '.' {
		n.fraction, b = digits(b[1:])
	}
	if len(n.whole)+len(n.fraction) == 0 {
		return n, false
	}
	if len(b) > 1 && (b[0] == 'e' || b[0] == 'E') {
		exponent, err := strconv.ParseInt(string(b[1:]), 10, 16)
		n.exponent = int(exponent)
		return n, err == nil
	}
	return n, len(b) == 0
}

func (n *number) kind() kind {
	switch {
	case n.isCode, !n.isReal && len(n.whole) > maxExactDigits:
		return text
	case n.isReal:
		return realNumber
	case len(n.whole) > bigintDigits:
		if _, err := strconv.ParseInt(string(n.text), 10, 64); err != nil {
			return hugeInteger
		}
	}
	return integer
}

// scale counts the digits after the point that are needed to write the number.
func (n *number) scale() int { return len(bytes.TrimRight(n.fraction, "0")) - n.exponent }

// isScientific reports whether the number has one digit before its point, which is 0 only if all are.
func (n *number) isScientific() bool {
	return len(n.whole) == 1 && (n.whole[0] != '0' || !hasNonZero(n.fraction))
}

func (n *number) withoutExponent() []byte {
	exact, _ := new(big.Rat).SetString(string(n.text)) // it has been parsed
	return []byte(exact.FloatString(max(0, n.scale())))
}

// fitsDouble reports whether a DOUBLE keeps the number's digits.
//
// Fifteen digits always come back. A program that prints a double needs up to 17, and not every printer picks the
// nearest, so 17 pass if they look like that: with an exponent, or with more decimals than money has. Any other number
// passes only if the double, printed to as many digits, is the same number.
func (n *number) fitsDouble() bool {
	const safeExponent = 290
	if len(n.whole)+len(n.fraction) <= doubleDigits && n.exponent == 0 {
		return true
	}
	var room [2 * maxExactDigits]byte
	significant := bytes.Trim(append(append(room[:0], n.whole...), n.fraction...), "0")
	inRange := max(n.exponent, -n.exponent)+len(n.text) < safeExponent
	switch count := len(significant); {
	case count == 0, inRange && count <= doubleDigits && n.isReal:
		return true
	case inRange && count <= printedDigits && (n.exponent != 0 || len(n.fraction) > moneyScale):
		return true
	}
	return n.printsAgain(significant, 64)
}

// fitsFloat reports whether a FLOAT keeps the number's digits. Six always come back.
func (n *number) fitsFloat() bool {
	const always = 6
	if len(n.whole)+len(n.fraction) <= always && n.exponent == 0 {
		return true
	}
	var room [2 * maxExactDigits]byte
	significant := bytes.Trim(append(append(room[:0], n.whole...), n.fraction...), "0")
	return len(significant) == 0 || n.printsAgain(significant, 32)
}

// printsAgain reports whether the nearest float of a size, printed to as many digits, is the same number.
func (n *number) printsAgain(significant []byte, bits int) bool {
	if !n.isReal { // its last zeros count, too
		significant = n.whole
	}
	f, err := strconv.ParseFloat(string(n.text), bits)
	again, _, _ := strings.Cut(strconv.FormatFloat(math.Abs(f), 'e', len(significant)-1, 64), "e")
	return err == nil && strings.Replace(again, ".", "", 1) == string(significant)
}

// A moment is a date with the year first, and perhaps a time and an offset.
type moment struct {
	hasTime, pastMidnight bool
	hasZone, awayFromUTC  bool
	digits                int // that are needed after the seconds' point
}

func (m moment) kind() kind {
	k := timestamp
	switch {
	case !m.hasTime:
		return date
	case m.digits > nanoDigits:
		return text
	case m.digits > microDigits:
		k |= nanos
	}
	if m.hasZone {
		k |= zoned
	}
	return k
}

// part reads a number of one or two digits, no larger than most.
func part(b []byte, most int) (value int, rest []byte, ok bool) {
	found, rest := digits(b)
	for _, c := range found {
		value = 10*value + int(c-'0')
	}
	return value, rest, len(found) >= 1 && len(found) <= 2 && value <= most
}

func parseMoment(b []byte) (m moment, ok bool) {
	if len(b) < len("2027-1-4") || b[4] != '-' && b[4] != '/' {
		return m, false
	}
	century, _, okCentury := part(b[:2], 99)
	year, _, okYear := part(b[2:4], 99)
	month, rest, okMonth := part(b[5:], 12)
	if !okCentury || !okYear || !isDigit(b[1]) || !isDigit(b[3]) || !okMonth || month == 0 || len(rest) == 0 || rest[0] != b[4] {
		return m, false
	}
	const shortestMonth = 28
	day, rest, ok := part(rest[1:], 31)
	if year += 100 * century; !ok || day == 0 || year == 0 || day > shortestMonth && time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC).Day() != day {
		return m, false
	}
	if len(rest) == 0 {
		return m, true
	}
	var zone []byte
	if m.digits, zone, ok = parseClock(rest[1:]); !ok || rest[0] != ' ' && rest[0] != 'T' {
		return m, false
	}
	m.hasTime, m.pastMidnight = true, hasNonZero(rest[:len(rest)-len(zone)])
	if len(zone) == 0 {
		return m, true
	}
	m.hasZone, m.awayFromUTC = true, hasNonZero(zone)
	return m, string(zone) == "Z" || string(zone) == " UTC" || isOffset(zone)
}

func hasNonZero(b []byte) bool {
	for _, c := range b {
		if '1' <= c && c <= '9' {
			return true
		}
	}
	return false
}

// isOffset accepts +02, +0200 and +02:00.
func isOffset(b []byte) bool {
	if len(b) < 3 || b[0] != '+' && b[0] != '-' {
		return false
	}
	_, left, ok := part(b[1:3], 23)
	if !ok || len(left) > 0 || len(b) == 3 {
		return ok && len(left) == 0
	}
	minutes := bytes.TrimPrefix(b[3:], []byte(":"))
	_, left, ok = part(minutes, 59)
	return ok && len(minutes) == 2 && len(left) == 0
}

// parseClock reads 03:04, 03:04:05 or 03:04:05.678, and counts the digits that are needed after the point.
func parseClock(b []byte) (needed int, rest []byte, ok bool) {
	if _, rest, ok = part(b, 23); !ok || len(rest) == 0 || rest[0] != ':' {
		return 0, nil, false
	}
	for range 2 {
		if len(rest) == 0 || rest[0] != ':' {
			return 0, rest, true
		}
		before := len(rest)
		if _, rest, ok = part(rest[1:], 59); !ok || before-len(rest) != len(":00") {
			return 0, nil, false
		}
	}
	if len(rest) > 1 && rest[0] == '.' && isDigit(rest[1]) {
		var fraction []byte
		fraction, rest = digits(rest[1:])
		needed = len(bytes.TrimRight(fraction, "0"))
	}
	return needed, rest, true
}

// dateFormats are those that the user named.
type dateFormats []string

var withColon = strings.NewReplacer("%S.%f", "%S", "%z", "%:z")

// toISO rewrites a value that is in one of the formats.
func (formats dateFormats) toISO(b []byte) ([]byte, bool) {
	for _, format := range formats {
		// Go reads any number of digits after the seconds, but only if the format says nothing of them.
		t, err := strftime.Parse(strings.Replace(format, "%S.%f", "%S", 1), string(b))
		if err != nil && strings.Contains(format, "%z") {
			t, err = strftime.Parse(withColon.Replace(format), string(b))
		}
		if err != nil {
			continue
		}
		layout := time.DateOnly
		if strings.Contains(format, "%z") || strings.Contains(format, "%:z") {
			layout = "2006-01-02 15:04:05.999999999-07:00"
		} else if strftime.Format(format, t) != strftime.Format(format, t.Add(time.Hour)) || t.Hour() != 0 {
			layout = "2006-01-02 15:04:05.999999999"
		}
		return t.AppendFormat(nil, layout), true
	}
	return b, false
}
