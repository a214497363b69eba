package lake

// This file spells values as DuckDB prints them, which is how statistics are kept and merged, and names partitions.

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"braid/internal/base/piece"
)

const (
	withZone = "TIMESTAMP WITH TIME ZONE"
	// longestBound is in characters, as for the statistics that braid gathers itself.
	longestBound = 48
	// above sorts after every other character.
	above = string(utf8.MaxRune)
	// nullPartition is Hive's word.
	nullPartition = "__HIVE_DEFAULT_PARTITION__"
)

// instant spells a date or a time. Outside the years 1 to 9999, calendars and spellings differ, and it gives up.
func instant(t time.Time, typ string) (string, bool) {
	layout := "2006-01-02 15:04:05.999999999"
	switch typ {
	case "DATE":
		layout = time.DateOnly
	case withZone:
		layout += "-07"
	}
	t = t.UTC()
	return t.Format(layout), t.Year() >= 1 && t.Year() <= 9999
}

// hasBounds leaves out floats, whose statistics hide NaN; UUIDs, which Java sorts with a sign; and what has no order.
func hasBounds(f piece.Field) bool {
	return len(f.Fields) == 0 && f.Type != "FLOAT" && f.Type != "DOUBLE" && f.Type != "UUID" && f.Type != "BLOB"
}

// bound adds a column's statistics, given bounds of the values that are not NULL. They need not be tight.
func (file *File) bound(f piece.Field, low, high string, nulls, bytes int64) {
	if !hasBounds(f) || nulls < 0 || !utf8.ValidString(low) || !utf8.ValidString(high) {
		return
	}
	if runes := []rune(low); f.Type == "VARCHAR" && len(runes) > longestBound {
		low = string(runes[:longestBound])
	}
	if runes := []rune(high); f.Type == "VARCHAR" && len(runes) > longestBound {
		high = string(runes[:longestBound]) + above
	}
	file.stats = append(file.stats, piece.Stats{Column: f.Name, Min: low, Max: high, Nulls: nulls, Bytes: bytes})
}

// boundByPartition gives the statistics of a column that has one value, or NULL, throughout the file.
func (file *File) boundByPartition(f piece.Field) {
	if value, ok := file.Values[f.ID]; ok {
		file.bound(f, value, value, 0, 0)
	} else {
		file.bound(f, "", "", file.EstimatedRows(), 0)
	}
}

// partition adds a term to the name of the file's partition.
func (file *File) partition(column, value string, isNull bool) {
	if isNull {
		value = nullPartition
	}
	file.Partition = strings.TrimPrefix(file.Partition+"/"+escape(column)+"="+escape(value), "/")
}

// escape is Hive's, so that a partition has one name whether a site loads it or attaches it.
func escape(text string) string {
	var escaped strings.Builder
	for _, c := range []byte(text) {
		if c < ' ' || strings.IndexByte("\"#%'*/:=?\\\x7f{[]^", c) >= 0 {
			fmt.Fprintf(&escaped, "%%%02X", c)
		} else {
			escaped.WriteByte(c)
		}
	}
	return escaped.String()
}

func (file *File) set(field int, value string) {
	if file.Values == nil {
		file.Values = map[int]string{}
	}
	file.Values[field] = value
}
