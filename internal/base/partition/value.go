package partition

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A Kind is a family of SQL types whose values are spelled alike. A column keeps its kind when its type is widened.
type Kind int

const (
	// Text is also any type that is not listed here.
	Text Kind = iota
	// Null is the kind of NULL, and of a column that has had no other value.
	Null
	// Number is an integer, a decimal or a float.
	Number
	// Time is a date, or a timestamp without a zone. A date equals its midnight.
	Time
	// Instant is a timestamp with a zone. One that is spelled without a zone is in UTC.
	Instant
	// Clock is a time of day.
	Clock
	// Boolean is true or false.
	Boolean
	// UUID is the same in any case, and with or without its hyphens.
	UUID
)

// HiveNull is how Hive and Spark spell NULL in a folder's name.
const HiveNull = "__HIVE_DEFAULT_PARTITION__"

// A Value is what a query sees in a partition's column. Compare two with ==, by which NULL equals NULL.
type Value struct {
	Kind Kind
	// Text has no escapes, and DuckDB can cast it to the column's type. It is empty for NULL.
	Text string
}

func kindOf(sqlType string) Kind {
	switch name, _, _ := strings.Cut(sqlType, "("); name {
	case "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT", "UTINYINT", "USMALLINT", "UINTEGER", "UBIGINT", "UHUGEINT", "DECIMAL", "FLOAT", "DOUBLE":
		return Number
	case "DATE", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS":
		return Time
	case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS":
		return Instant
	case "TIME", "TIME_NS":
		return Clock
	case "BOOLEAN":
		return Boolean
	case "UUID":
		return UUID
	case `"NULL"`:
		return Null
	}
	return Text
}

func (k Kind) read(spelled string) Value {
	text := Unescape(spelled)
	if spelled == HiveNull || k != Text && strings.EqualFold(text, "NULL") { // as in DuckDB, where the word is a value of a text column
		return Value{Kind: Null}
	}
	var plain string
	switch k {
	case Number:
		plain = plainNumber(strings.TrimSpace(text))
	case Time, Instant:
		plain = plainTime(strings.TrimSpace(text), k == Instant)
	case Clock:
		if at, ok := parseAny(text, "15:4:5", "15:4"); ok {
			plain = at.Format("15:04:05.999999999")
		}
	case Boolean:
		plain = booleans[strings.ToLower(text)]
	case UUID:
		plain = strings.ToLower(strings.ReplaceAll(text, "-", ""))
	}
	if plain == "" {
		return Value{Text, text}
	}
	return Value{k, plain}
}

// mayBeCode finds the numbers that are as often versions or hashes, where 1.10 is not 1.1, and 1e2 is not 100.
var mayBeCode = regexp.MustCompile(`^\d+(\.\d*[1-9]\d*|[eE]\d+)$`)

func guess(spelled string) (v Value) {
	if strings.ContainsAny(spelled, ".eE") && mayBeCode.MatchString(spelled) {
		return Text.read(spelled)
	}
	for _, k := range []Kind{Number, Instant, Clock} {
		if v = k.read(spelled); v.Kind != Text {
			return v
		}
	}
	if word := strings.ToLower(v.Text); word == "true" || word == "false" { // Python writes True
		return Value{Boolean, word}
	}
	return v
}

var escaper = strings.NewReplacer("%", "%25", "/", "%2F", "=", "%3D")

func (v Value) spell() string {
	switch {
	case v.Kind == Null:
		return HiveNull
	case v.Text == HiveNull:
		return "%5F" + HiveNull[1:]
	}
	return escaper.Replace(v.Text)
}

// Unescape undoes the escapes in a folder's value. A percent sign that begins none stands for itself, as it does
// for Spark and DuckDB, where url.PathUnescape would give up on the whole value.
func Unescape(spelled string) string {
	if !strings.Contains(spelled, "%") {
		return spelled
	}
	return escape.ReplaceAllStringFunc(spelled, func(code string) string {
		b, _ := strconv.ParseUint(code[1:], 16, 8)
		return string([]byte{byte(b)})
	})
}

var (
	escape   = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	number   = regexp.MustCompile(`^(?:\+|(-))?(\d*)(?:\.(\d*))?(?:[eE]([+-]?\d{1,2}))?$`)
	dateTime = regexp.MustCompile(`^(\d{4}[-/]\d\d?[-/]\d\d?)(?:[ T](\d\d?:[\d:.]+) ?(?:Z|UTC|([+-][\d:]+))?)?$`)
	booleans = map[string]string{"true": "true", "t": "true", "yes": "true", "y": "true", "1": "true", "false": "false", "f": "false", "no": "false", "n": "false", "0": "false"}
)

// plainNumber works on the digits, since a float would make one of two long ids. It gives "" for what is no number.
func plainNumber(text string) string {
	if text != "" && strings.Trim(text, "0123456789") == "" { // most are, and each of a loader's notices reads all open loads' names
		return cmp.Or(strings.TrimLeft(text, "0"), "0")
	}
	m := number.FindStringSubmatch(text)
	if m == nil || m[2]+m[3] == "" {
		return ""
	}
	exponent, _ := strconv.Atoi(m[4])
	zeros := strings.Repeat("0", max(exponent, -exponent))
	digits, point := zeros+m[2]+m[3]+zeros, len(zeros)+len(m[2])+exponent
	plain := cmp.Or(strings.TrimLeft(digits[:point], "0"), "0") + strings.TrimRight("."+digits[point:], "0.")
	if plain == "0" {
		return plain
	}
	return m[1] + plain
}

// plainTime gives "" for what is no time, and for one with an offset that a column without a zone could not keep.
func plainTime(text string, zoned bool) string {
	at, err := time.Parse(time.DateOnly, text) // most are, and the pattern takes ten times as long
	if err != nil {
		m := dateTime.FindStringSubmatch(text)
		if m == nil {
			return ""
		}
		clock, ok := cmp.Or(m[2], "0:0"), false
		if strings.Count(clock, ":") == 1 {
			clock += ":0"
		}
		text = strings.ReplaceAll(m[1], "/", "-") + " " + clock + " " + cmp.Or(m[3], "+00")
		if at, ok = parseAny(text, "2006-1-2 15:4:5 -07", "2006-1-2 15:4:5 -07:00", "2006-1-2 15:4:5 -0700"); !ok {
			return ""
		}
	}
	plain := at.UTC().Format("2006-01-02 15:04:05.999999999")
	if _, offset := at.Zone(); zoned {
		return plain + "+00"
	} else if offset != 0 {
		return ""
	}
	return strings.TrimSuffix(plain, " 00:00:00")
}

func parseAny(text string, layouts ...string) (time.Time, bool) {
	for _, layout := range layouts {
		if at, err := time.Parse(layout, text); err == nil {
			return at, true
		}
	}
	return time.Time{}, false
}

// Time gives a value of the kind Time or Instant, in UTC.
func (v Value) Time() (time.Time, bool) {
	if v.Kind != Time && v.Kind != Instant {
		return time.Time{}, false
	}
	return parseAny(strings.TrimSuffix(v.Text, "+00"), time.DateOnly, time.DateTime)
}
