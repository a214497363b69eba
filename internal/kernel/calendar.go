package kernel

// Spark 2 and Hive count days before 1582-10-15 by the Julian calendar, and Spark 3 does when it is told to. DuckDB takes all
// counts for Gregorian ones, and so would read 1000-01-01 as 1000-01-06. This file refuses a file that has such a value.

import (
	"fmt"
	"strconv"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
)

// From these days on the calendars agree. Before 1900 so do only some zones' offsets, which Spark's two calendars take from different tables.
const firstGregorianDay, firstSharedOffsets = "1582-10-15", "1900-01-01"

// An oldCalendar says which of a file's values were written by the old calendar.
type oldCalendar struct {
	dates bool // and timestamps that are not INT96
	int96 bool
	inUTC bool
}

// calendar reads the notes that Spark's and Hive's own readers go by.
func (n notes) calendar() oldCalendar {
	version, bySpark := n["org.apache.spark.version"]
	var major, minor int
	_, _ = fmt.Sscanf(version, "%d.%d", &major, &minor) // what cannot be read counts as old
	byOldHive := n["writer.date.proleptic"] == "false"
	return oldCalendar{
		dates: byOldHive || bySpark && major < 3 || n.has("org.apache.spark.legacyDateTime"),
		int96: byOldHive || bySpark && (major < 3 || major == 3 && minor < 1) || n.has("org.apache.spark.legacyINT96"),
		inUTC: n["org.apache.spark.timeZone"] == "UTC" || n["org.apache.spark.timeZone"] == "Etc/UTC",
	}
}

// refuseShifted reads a file's dates and times, if it has the old calendar. It takes the path as DuckDB should have it, and
// gives an error of the class that the caller names.
func (c oldCalendar) refuseShifted(db *duck.DB, path string, class Class) error {
	if !c.dates && !c.int96 {
		return nil
	}
	// With this option an INT96 is a struct of a date and a time, which tells it from other timestamps.
	rows := "FROM read_parquet(" + sqltext.List([]string{path}) + ", hive_partitioning = false, int96_as = 'struct')"
	own, err := described(db.Script("DESCRIBE " + rows))
	if err != nil {
		return err
	}
	for _, column := range own {
		shifted := c.shifted(sqltext.Name(column.Name), column.Type, 0)
		if shifted == "" {
			continue
		}
		if found, err := db.Texts("SELECT 1 " + rows + " WHERE " + shifted + " LIMIT 1"); err != nil {
			return err
		} else if len(found) > 0 {
			return c.refusal(column, class)
		}
	}
	return nil
}

func (c oldCalendar) refusal(column piece.Column, class Class) error {
	what := "a date or a time before " + firstGregorianDay
	if !c.inUTC {
		what = "a date before " + firstGregorianDay + " or a time before " + firstSharedOffsets
	}
	return errorf(class, "it was written in the old calendar of Spark 2 and Hive, and column %q has %s, which braid would read shifted; "+
		"rewrite it in Spark 3.2 or later, with spark.sql.parquet.datetimeRebaseModeInWrite and spark.sql.parquet.int96RebaseModeInWrite set to CORRECTED",
		column.Name, what)
}

func (c oldCalendar) firstSafeTime() string {
	if c.inUTC {
		return firstGregorianDay
	}
	return firstSharedOffsets
}

const int96AsStruct = `STRUCT(date DATE, "time" TIME_NS)`

// shifted is SQL that is true if a value has, at any depth, a date or time that may be shifted. It is empty if its type can have none.
func (c oldCalendar) shifted(value, typ string, depth int) string {
	item := "item" + strconv.Itoa(depth)
	inList := func(list, element string) string {
		if test := c.shifted(item, element, depth+1); test != "" {
			return fmt.Sprintf("len(list_filter(%s, lambda %s: %s)) > 0", list, item, test)
		}
		return ""
	}
	var tests []string
	if element, ok := sqltext.Element(typ); ok {
		return inList(value, element)
	} else if key, inner, ok := sqltext.MapOf(typ); ok {
		return inList("map_entries("+value+")", "STRUCT(k "+key+", v "+inner+")")
	}
	switch {
	case typ == int96AsStruct && c.int96:
		return fmt.Sprintf("struct_extract_at(%s, 1) < DATE '%s'", value, c.firstSafeTime())
	case typ == int96AsStruct:
		return ""
	case typ == "DATE" && c.dates:
		return fmt.Sprintf("%s < DATE '%s'", value, firstGregorianDay)
	case typ == withZone && c.dates: // Spark never shifts a timestamp that has no zone
		return fmt.Sprintf("%s < TIMESTAMPTZ '%s 00:00:00+00'", value, c.firstSafeTime())
	}
	for i, field := range sqltext.Fields(typ) {
		if test := c.shifted(fmt.Sprintf("struct_extract_at(%s, %d)", value, i+1), field.Type, depth); test != "" {
			tests = append(tests, test)
		}
	}
	return strings.Join(tests, " OR ")
}
