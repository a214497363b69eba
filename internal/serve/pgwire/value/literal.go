package value

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
)

var (
	// withOffset is a date, a time or both, and an offset from UTC. JDBC sends all of these
	// so, without a type, and counts on the server to ignore the offset where the type has none.
	withOffset = lazy.Regexp(`^(\d{4,}-\d\d-\d\d|(?:\d{4,}-\d\d-\d\d[ T])?\d\d:\d\d(?::\d\d(?:\.\d+)?)?) ?(?:Z|[+-]\d\d(?::?\d\d){0,2})$`)
	// withEra is any of those that has a date, with BC after its date or at its end.
	withEra      = lazy.Regexp(`^(?i)(\d{4,}-\d\d-\d\d)(.*) BC(.*)$`)
	onlyDate     = lazy.Regexp(`^(\d{4,}-\d\d-\d\d) ?(Z|[+-][\d:]+)$`)
	halfDay      = lazy.Regexp(`(?i)\d:\d\d(\.\d+)? ?[AP]M$`)
	decimal      = lazy.Regexp(`^[+-]?(\d{0,99})(?:\.(\d{0,99}))?(?:[eE]([+-]?\d{1,2}))?$`)
	fraction     = lazy.Regexp(`^\s*[+-]?((\d[\d_]*\.[\d_]*|\.\d[\d_]*)([eE][+-]?\d{1,3})?|\d[\d_]*[eE][+-]?\d{1,3})\s*$`)
	noValues     = lazy.Regexp(`^\{(NULL(,NULL)*)?\}$`)
	severalBytes = lazy.Regexp(`(^|"\\)\\x([[:xdigit:]]{2}){2,}("|$)`)
	hexBytes     = lazy.Regexp(`^\\x([[:xdigit:]]{2})*$`)
)

// MayChange reports whether DuckDB, unlike Postgres, might change a string's value as it converts it to
// the type that a query needs. It rounds a number to that type, and it has another way of writing bytes.
// It also refuses an array without values, which psycopg2 writes as a plain string.
func MayChange(text string) bool {
	return fraction.MatchString(text) || hexBytes.MatchString(text) || noValues.MatchString(text)
}

// IsGarbledAsBlob reports whether a text is several bytes in Postgres's form, or a list in JSON that has such. DuckDB takes all but the first for letters.
func IsGarbledAsBlob(text string) bool { return severalBytes.MatchString(text) }

// Changes reports whether it does so for this kind, if that is known.
func (k Kind) Changes(text string) bool {
	if k.Element == nil {
		return false
	}
	if k.Array {
		return noValues.MatchString(text)
	}
	switch k.OID() {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID:
		return fraction.MatchString(text)
	}
	return k.OID() == pgtype.ByteaOID && hexBytes.MatchString(text)
}

// NeedsPlaces reports whether a text is a number, or a list of them, that so many places after the point cannot hold.
func NeedsPlaces(text string, places int) bool {
	separators := `,;|[]{}'"`
	if strings.Contains(text, "{") { // a struct, or JSON; elsewhere a colon comes before a time's seconds
		separators += ":="
	}
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(separators, r) }) {
		if leastPlaces(field) > places {
			return true
		}
	}
	return false
}

// leastPlaces gives the fewest places after the point that hold a number, or 0 for other text.
// It counts digits, since arithmetic on a million of them would take the node many seconds.
func leastPlaces(text string) int {
	if !fraction.MatchString(text) {
		return 0
	}
	mantissa, exponent, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(strings.TrimSpace(text), "_", "")), "e")
	whole, part, _ := strings.Cut(strings.TrimLeft(mantissa, "+-"), ".")
	significant := strings.TrimRight(whole+part, "0")
	if significant == "" {
		return 0
	}
	shift, _ := strconv.Atoi(exponent) // there may be none
	return max(0, len(significant)-len(whole)-shift)
}

// Scale gives the places that a number needs after its point. It is 0 for other text.
func Scale(text string) int {
	parts := decimal.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return 0
	}
	exponent, _ := strconv.Atoi(parts[3]) // there may be none
	return max(0, len(parts[2])-exponent)
}

// NeedsType reports whether DuckDB might read a text of no stated type otherwise than Postgres.
// Any other can be left as a string, which takes whatever type the query needs; but see MayChange.
func NeedsType(text []byte) bool {
	return len(text) > 1 && (text[0] == '{' || text[0] == '\\') || withOffset.Match(text) || withEra.Match(text) || halfDay.Match(text)
}

// SQL is the DuckDB type of the literals of a kind.
func (k Kind) SQL() string {
	typ := k.Element.duck
	switch k.Element.OID {
	case pgtype.NumericOID:
		if !strings.HasSuffix(typ, wideInteger) {
			typ = "DECIMAL" // of the width that the value needs
		}
	case pgtype.UUIDOID:
		typ = "UUID"
	}
	if k.Array {
		return typ + "[]"
	}
	return typ
}

var subMicroseconds = lazy.Regexp(`:\d\d\.\d{7}`)

// timeOfDay finds a date that is followed by a time other than midnight.
var timeOfDay = lazy.Regexp(`^\d{4,}-\d\d-\d\d[ T][0:.]*[1-9]`)

// For gives the kind whose literals suit the type of DuckDB's that a query needs, where Postgres has none like it.
// A time keeps nanoseconds only if the value has any, since others may need the wider range of years.
func (k Kind) For(needed string, value []byte) Kind {
	duck := ""
	switch needed = strings.TrimSuffix(needed, "[]"); {
	case strings.HasSuffix(needed, "_NS") && subMicroseconds.Match(value):
		duck = k.Element.duck + "_NS"
	case !k.Array && needed == "UHUGEINT": // beside a signed one it would become a double
		duck = needed
	case !k.Array && (needed == "UBIGINT" || needed == "BIGNUM" || needed == wideInteger):
		duck = wideInteger
	case needed == "DATE" && !k.Array && timeOfDay.Match(value): // a late load may yet widen the column, and a string takes either type
		duck = "VARCHAR"
	default:
		return k
	}
	own := *k.Element
	own.duck, k.Element = duck, &own
	return k
}

// wideInteger is for a numeric that stands beside an integer. As a decimal it would turn // into a division of doubles.
const wideInteger = "HUGEINT"

// Null is the kind's NULL. A numeric one has the narrowest type, so that it changes no number beside it.
func (k Kind) Null() string { return "NULL::" + strings.Replace(k.SQL(), "DECIMAL", "DECIMAL(1,0)", 1) }

// IsText reports whether the kind's literals are strings, which take whatever type the query needs.
func (k Kind) IsText() bool { return k.Element == nil || k.SQL() == "VARCHAR" }

// A Decoder reads parameters. Its zero value is ready, and it is for one goroutine.
type Decoder struct{ types *pgtype.Map }

// Literal writes a parameter that is not NULL as one SQL expression.
func (d *Decoder) Literal(k Kind, value []byte, isBinary bool) (string, error) {
	if d.types == nil {
		d.types = pgtype.NewMap()
	}
	if k.Element == nil {
		k = KindOf(pgtype.TextOID)
	}
	if !k.Array {
		return d.scalar(k.Element, value, isBinary)
	}
	split := SplitArray
	if isBinary {
		split = splitBinaryArray
	}
	elements, err := split(value)
	if err != nil {
		return "", err
	}
	literals := make([]string, len(elements))
	for i, element := range elements {
		if element == nil {
			literals[i] = "NULL"
		} else if literals[i], err = d.scalar(k.Element, element, isBinary); err != nil {
			return "", err
		}
	}
	list := "[" + strings.Join(literals, ", ") + "]"
	if k.Element.OID == pgtype.NumericOID && len(elements) > 0 {
		return list, nil
	}
	return list + "::" + k.SQL(), nil
}

func (d *Decoder) scalar(t *Type, value []byte, isBinary bool) (_ string, err error) {
	if isBinary {
		if value, err = d.asText(t, value); err != nil {
			return "", err
		}
	}
	if !utf8.Valid(value) {
		return "", errors.New("it is not UTF-8")
	}
	k, text := Kind{Element: t}, string(value)
	switch t.OID {
	case pgtype.NumericOID:
		return numericLiteral(strings.TrimSpace(text), t.duck)
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.OIDOID:
		if !isWhole(text) { // DuckDB would round it
			return "", fmt.Errorf("%.40q is not a whole number, and an integer is needed there; give it a type, such as DOUBLE", text)
		}
	case pgtype.ByteaOID:
		if digits, isHex := strings.CutPrefix(text, `\x`); isHex {
			return "from_hex(" + sqltext.Quote(digits) + ")", nil
		} else if strings.Contains(text, `\`) {
			return "", errors.New(`write a bytea in hex, as in \x00ff`)
		}
		return "encode(" + sqltext.Quote(text) + ")", nil
	case pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		if text, err = duckTime(text, t.OID == pgtype.TimestamptzOID); err != nil {
			return "", err
		}
	case pgtype.IntervalOID: // Postgres shows the sign of a part that follows a negative one
		text = strings.ReplaceAll(text, " +", " ")
	}
	if k.IsText() {
		return sqltext.Quote(text), nil
	}
	return sqltext.Quote(text) + "::" + k.SQL(), nil
}

// duckTime spells one of Postgres's dates or times for DuckDB, which takes any word after a time for a zone that it may ignore.
func duckTime(text string, hasZone bool) (string, error) {
	if halfDay.MatchString(text) {
		return "", errors.New("write the time on a 24-hour clock")
	}
	era := withEra.FindStringSubmatch(text)
	if era != nil {
		text = era[1] + era[2] + era[3]
	}
	if hasZone {
		text = onlyDate.ReplaceAllString(text, "$1 00:00:00$2")
	} else {
		text = withOffset.ReplaceAllString(text, "$1")
	}
	if era != nil {
		text = era[1] + " (BC)" + text[len(era[1]):]
	}
	return text, nil
}

var (
	shortYear = lazy.Regexp(`(^|[{\[,"'])\s*\d{1,3}[-/\\ ]\d{1,2}[-/\\ ]\d`)
	afterTime = lazy.Regexp(`\d:\d\d[:.\d]*\s*([A-Za-z][^\s,"'}\]]*)`)
	plainZone = lazy.Regexp(`^(?i)(Z|UTC|GMT|BC|\w+/\S+)$`)
)

// RefuseAmbiguousTime refuses a text that Postgres and DuckDB would read as different dates or instants of one of DuckDB's types.
// For one, 01/02/27 is in the year 1, and BST is the time of Bangladesh.
func RefuseAmbiguousTime(typ, text string) error {
	hasZone := strings.HasPrefix(typ, "TIME") && (strings.Contains(typ, "WITH TIME ZONE") || strings.HasPrefix(typ, "TIMESTAMPTZ"))
	if (strings.HasPrefix(typ, "DATE") || strings.HasPrefix(typ, "TIMESTAMP")) && shortYear.MatchString(text) {
		return fmt.Errorf("%.40q is an ambiguous date; write it as in 2027-01-31", text)
	} else if !hasZone {
		return nil
	}
	for _, found := range afterTime.FindAllStringSubmatch(text, -1) {
		if !plainZone.MatchString(found[1]) {
			return fmt.Errorf("%.40q is ambiguous; write a 24-hour time, with an offset such as +01 or a zone such as Europe/London", text)
		}
	}
	return nil
}

// isWhole is false for a number that has a fraction. Text that is no number is left for DuckDB to refuse.
func isWhole(text string) bool { return leastPlaces(text) == 0 }

// numericLiteral gives a DECIMAL that is just wide enough, since DuckDB would round a bare one to three places.
func numericLiteral(text, needed string) (string, error) {
	const maxDigits = 38
	parts := decimal.FindStringSubmatch(text)
	if parts == nil || parts[1]+parts[2] == "" {
		return "", fmt.Errorf("%.40q is not a finite number of at most %d digits; pass it as a float", text, maxDigits)
	}
	var exponent int
	_, _ = fmt.Sscanf(parts[3], "%d", &exponent) // there may be none
	whole, scale := max(0, len(strings.TrimLeft(parts[1], "0"))+exponent), max(0, len(parts[2])-exponent)
	exact, _ := new(big.Rat).SetString(text) // it has matched
	switch text = exact.FloatString(scale); {
	case scale == 0 && (needed == wideInteger || needed == "UHUGEINT" && exact.Sign() >= 0):
		return sqltext.Quote(text) + "::" + needed, nil
	case whole+scale <= maxDigits: // without a digit before the point, DuckDB would spell 0.25 as .25
		return fmt.Sprintf("%s::DECIMAL(%d,%d)", sqltext.Quote(text), min(maxDigits, max(1, whole)+scale), scale), nil
	case scale == 0:
		return sqltext.Quote(text) + "::HUGEINT", nil
	}
	return "", fmt.Errorf("it has over %d digits; round it, or pass it as a float", maxDigits)
}

func (d *Decoder) asText(t *Type, value []byte) ([]byte, error) {
	switch t.OID {
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID, pgtype.QCharOID, pgtype.JSONOID:
		return value, nil
	case pgtype.JSONBOID:
		return value[min(1, len(value)):], nil // after its version
	case pgtype.TimetzOID:
		if len(value) != int(t.Size) {
			return nil, errors.New("it is not a time with a time zone")
		}
		return appendOffset(appendClock(nil, network.Uint64(value)), -int(int32(network.Uint32(value[8:])))), nil
	case pgtype.NumericOID:
		// A few bytes can stand for 131,072 digits, which would take long to write out.
		const maxWeight = 16
		if len(value) >= 8 && (int16(network.Uint16(value[2:])) > maxWeight || int16(network.Uint16(value[2:])) < -maxWeight || network.Uint16(value[6:]) > 4*maxWeight || len(value) > 8*maxWeight) {
			return nil, errors.New("it has too many digits; round it, or pass it as a float")
		}
	}
	known, _ := d.types.TypeForOID(t.OID)
	decoded, err := known.Codec.DecodeValue(d.types, t.OID, pgtype.BinaryFormatCode, value)
	if t.OID == pgtype.TimestamptzOID || t.OID == pgtype.TimestampOID || t.OID == pgtype.DateOID {
		if infinite, is := decoded.(pgtype.InfinityModifier); is {
			return []byte(infinite.String()), nil
		}
	}
	if err != nil {
		return nil, err
	}
	return d.types.Encode(t.OID, pgtype.TextFormatCode, decoded, []byte{})
}

var (
	errNotArray  = errors.New("it is not an array of one dimension")
	arrayElement = lazy.Regexp(`(?s)^\s*(?:"((?:[^"\\]|\\.)*)"|([^"\\{},\s](?:[^"\\{},]*[^"\\{},\s])?))\s*([,}])`)
	escaped      = lazy.Regexp(`(?s)\\(.)`)
)

// List writes an array in Postgres's text as a list of DuckDB's, given the literal for each element's text.
func List(text string, literal func(string) string) (string, error) {
	elements, err := SplitArray([]byte(text))
	literals := make([]string, len(elements))
	for i, element := range elements {
		if literals[i] = literal(string(element)); element == nil {
			literals[i] = "NULL"
		}
	}
	return "[" + strings.Join(literals, ", ") + "]", err
}

// SplitArray gives the elements of an array in Postgres's text, such as {1,"a b",NULL}. NULL is nil.
func SplitArray(text []byte) (elements [][]byte, err error) {
	if len(text) < 2 || text[0] != '{' {
		return nil, errNotArray
	}
	for rest := text[1:]; string(text) != "{}"; {
		found := arrayElement.FindSubmatch(rest)
		switch {
		case found == nil:
			return nil, errNotArray
		case found[2] == nil:
			elements = append(elements, append([]byte{}, escaped.ReplaceAll(found[1], []byte("$1"))...))
		case strings.EqualFold(string(found[2]), "NULL"):
			elements = append(elements, nil)
		default:
			elements = append(elements, found[2])
		}
		if rest = rest[len(found[0]):]; found[3][0] == '}' {
			if len(rest) > 0 {
				return nil, errNotArray
			}
			break
		}
	}
	return elements, nil
}

// splitBinaryArray goes by the bytes that are there. pgtype would believe the header, which can ask for gigabytes.
func splitBinaryArray(value []byte) (elements [][]byte, err error) {
	const header, dimension = 12, 8
	if len(value) == header && network.Uint32(value) == 0 {
		return nil, nil
	}
	if len(value) < header+dimension || network.Uint32(value) != 1 {
		return nil, errNotArray
	}
	for rest := value[header+dimension:]; len(rest) > 0; {
		if len(rest) < 4 {
			return nil, errNotArray
		}
		size := int(int32(network.Uint32(rest)))
		if rest = rest[4:]; size > len(rest) {
			return nil, errNotArray
		} else if size < 0 {
			elements = append(elements, nil)
		} else {
			elements, rest = append(elements, rest[:size]), rest[size:]
		}
	}
	if len(elements) != int(network.Uint32(value[header:])) {
		return nil, errNotArray
	}
	return elements, nil
}
