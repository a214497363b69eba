package tabledb

// This file finds the columns by which a filter can name an expired date, though they are not in its partitions' names.

import (
	"slices"
	"strings"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// ColumnsOfTheDate lists the watermark's column, and each other one whose expired times lie within a day of the expired dates.
// A date of birth does not, so a lower bound on it says nothing of which nights a job asks for.
func ColumnsOfTheDate(t Table) (names []string) {
	r := t.Retention
	if len(r.Gone) == 0 || len(r.Expired) == 0 {
		return nil
	}
	for _, c := range t.Columns {
		strays := func(month piece.Split) bool {
			stats := statsOf(&Load{Stats: month.Stats}, c.Name)
			first, hasFirst := timeOfBound(stats.Min)
			last, hasLast := timeOfBound(stats.Max)
			newest, _ := period.Parse(month.Partition)
			fits := hasFirst && hasLast && !first.Before(r.Gone[0].From.Add(-wholeDay)) && last.Before(newest.End.Add(wholeDay))
			return month.Rows > 0 && !fits
		}
		follows := strings.EqualFold(c.Name, t.Watermark.Column) || !slices.ContainsFunc(r.Expired, strays)
		if follows && piece.IsTimeType(c.Type) && !r.By.Has(c.Name) {
			names = append(names, c.Name)
		}
	}
	return names
}
