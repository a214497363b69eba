package plan

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"braid/internal/kernel"
	"braid/internal/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/split"
	"braid/internal/plan/syntax"
)

// Prune drops the splits in which the scan's filter can find no row, and says
// which of its terms each of the others meets.
func Prune(ctx context.Context, pool *kernel.Pool, scan *piece.Scan, splits []piece.Split) (kept []piece.Split, err error) {
	if scan.Keep == "" || len(splits) == 0 {
		return splits, nil
	}
	ask := func(sql string, args ...string) (rows [][]string, _ error) {
		rows, err = askOfSplits(ctx, pool, statement{sql, args, scan.TimeZone})
		return rows, err
	}
	for some := range slices.Chunk(splits, splitsAtOnce) {
		if kept = append(kept, survivors(ask, scan, some)...); err != nil {
			return nil, err
		}
	}
	return kept, nil
}

// splitsAtOnce keeps each question to tens of milliseconds, so that a site's
// hundreds of thousands of splits never add up to a limit that is meant for bad SQL.
const splitsAtOnce = 4096

type statement struct {
	SQL      string
	Args     []string
	TimeZone string
}

// askOfSplits evaluates the user's filter, which is all of pruning that a query can
// make go wrong. It gives no rows if the filter is in error.
var askOfSplits = contained("plan.Prune", func(d *duck, s statement) ([][]string, error) {
	if err := d.setTimeZone(s.TimeZone); err != nil {
		return nil, err
	}
	rows, _ := d.ask(s.SQL, s.Args...)
	return rows, nil
})

// statistics are the names that split.Bound takes, in the order of bounds.
var statistics = []string{"min", "max", "some", "single", "full"}

// survivors gives the splits that the scan must read. If DuckDB cannot tell,
// that is all of them, and the scan itself will say what is wrong.
func survivors(ask syntax.Ask, scan *piece.Scan, splits []piece.Split) (kept []piece.Split) {
	verdicts := []string{"(" + scan.Keep + ") IS FALSE"}
	for _, term := range scan.Terms {
		verdicts = append(verdicts, term.Always)
	}
	asked := "(" + strings.Join(verdicts, ")::VARCHAR, (") + ")::VARCHAR"
	columns := rel.Keep(scan.Columns, func(c piece.Column) bool {
		return strings.Contains(asked, split.Bound("min", c.Name)) || strings.Contains(asked, split.Bound("max", c.Name))
	})
	selected := []string{"place"}
	for _, c := range columns {
		single := fmt.Sprintf("facts[%d]::BOOLEAN", len(selected)+slices.Index(statistics, "single"))
		for _, statistic := range statistics {
			typ := "BOOLEAN"
			if statistic == "min" || statistic == "max" {
				typ = c.Type
			}
			value := fmt.Sprintf("TRY_CAST(facts[%d] AS %s)", len(selected), typ)
			if scan.TimeZone != "" && typ == "TIMESTAMP" {
				value = pastClockChange(value, statistic, single)
			}
			selected = append(selected, value+" AS "+split.Bound(statistic, c.Name))
		}
	}
	facts, _ := json.Marshal(rel.Each(splits, func(s piece.Split) []*string { // strings cannot fail
		return slices.Concat(rel.Each(columns, func(c piece.Column) []*string { return bounds(s, c.Name) })...)
	}))
	rows, err := ask(fmt.Sprintf(`SELECT %s FROM (SELECT %s FROM unnest(from_json($1::VARCHAR, '[["VARCHAR"]]'))
		WITH ORDINALITY splits(facts, place)) ORDER BY place`, asked, strings.Join(selected, ", ")), string(facts))
	if err != nil || len(rows) != len(splits) {
		return splits
	}
	for i, s := range splits {
		for bit, verdict := range rows[i][1:] {
			if verdict == "true" {
				s.Meets |= 1 << bit
			}
		}
		if rows[i][0] != "true" {
			kept = append(kept, s)
		}
	}
	return kept
}

// pastClockChange moves a bound of local times outwards by a day, if the zone's clocks change within
// a day of it. Compared with an instant, local times lose their order there: 02:30 on the night that
// skips it is read as 03:30, which is after 03:10. A split of one value has no order to lose.
func pastClockChange(bound, statistic, single string) string {
	return strings.NewReplacer("@", bound, "±", map[string]string{"min": "-", "max": "+"}[statistic]).Replace(
		"CASE WHEN " + single + " OR epoch((@ + INTERVAL 1 DAY)::TIMESTAMPTZ) - epoch((@ - INTERVAL 1 DAY)::TIMESTAMPTZ) = 2 * 86400 THEN @ ELSE @ ± INTERVAL 1 DAY END")
}

// bounds gives a split's statistics of a column as piece.Scan.Keep reads them.
func bounds(s piece.Split, column string) []*string {
	st, known := statsOf(s.Stats, column)
	if !known {
		return make([]*string, len(statistics))
	}
	if st.Nulls >= s.Rows {
		return []*string{nil, nil, new("false"), new("true"), new("false")}
	}
	full := st.Nulls == 0
	return []*string{&st.Min, &st.Max, new("true"), new(strconv.FormatBool(full && st.Min == st.Max)), new(strconv.FormatBool(full))}
}
