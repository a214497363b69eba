package plan

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/plan/rel"
	"braid/internal/plan/split"
	"braid/internal/plan/syntax"
)

// Prune drops the splits in which the scan's filter can find no row, and says
// which of its terms each of the others meets.
func Prune(ctx context.Context, pool *kernel.Pool, scan *piece.Scan, splits []piece.Split) ([]piece.Split, error) {
	verdicts, err := NewPruner(pool, scan).Judge(ctx, splits)
	if err != nil {
		return nil, err
	}
	return passing(splits, verdicts), nil
}

func passing(splits []piece.Split, verdicts []piece.FilterMatch) (kept []piece.Split) {
	for i, s := range splits {
		if s.Meets = verdicts[i].Meets; !verdicts[i].Skip {
			kept = append(kept, s)
		}
	}
	return kept
}

// A Pruner judges splits, or bounds that stand for many, by one scan's filter. It is not safe for concurrent use.
type Pruner struct {
	pool     *kernel.Pool
	timeZone string
	*boundsQuestion
}

// NewPruner asks the pool's planners.
func NewPruner(pool *kernel.Pool, scan *piece.Scan) *Pruner {
	return &Pruner{pool, scan.TimeZone, questionOf(scan)}
}

// Columns names those whose statistics the filter reads.
func (p *Pruner) Columns() []string { return p.columns }

// Judge gives a verdict for each split.
func (p *Pruner) Judge(ctx context.Context, splits []piece.Split) (verdicts []piece.FilterMatch, err error) {
	ask := func(sql string, args ...string) (rows [][]string, _ error) {
		rows, err = askOfSplits(ctx, p.pool, statement{sql, args, p.timeZone})
		return rows, err
	}
	for some := range slices.Chunk(splits, splitsAtOnce) {
		if verdicts = append(verdicts, p.judge(ask, some)...); err != nil {
			return nil, err
		}
	}
	return verdicts, nil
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

// A boundsQuestion asks DuckDB what the statistics of some splits say of a scan's filter.
type boundsQuestion struct {
	sql     func(facts []string) string // nil if they can say nothing
	columns []string
	// known has recent verdicts by their facts. Under a filter on a partition's columns, a load
	// and all its splits have the same facts, and so cost one question between them.
	known map[string]piece.FilterMatch
}

func questionOf(scan *piece.Scan) *boundsQuestion {
	q := &boundsQuestion{known: map[string]piece.FilterMatch{}}
	if scan.Keep == "" {
		return q
	}
	verdicts := []string{"(" + scan.Keep + ") IS FALSE"}
	for _, term := range scan.Terms {
		verdicts = append(verdicts, term.Always)
	}
	asked := "(" + strings.Join(verdicts, ")::VARCHAR, (") + ")::VARCHAR"
	selected := []string{"place"}
	for _, c := range scan.Columns {
		if !strings.Contains(asked, split.Bound("min", c.Name)) && !strings.Contains(asked, split.Bound("max", c.Name)) {
			continue
		}
		q.columns = append(q.columns, c.Name)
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
	q.sql = func(facts []string) string {
		// With a parameter in place of this literal, DuckDB would bind the query again to run it.
		return fmt.Sprintf(`SELECT %s FROM (SELECT %s FROM unnest(from_json(%s, '[["VARCHAR"]]'))
			WITH ORDINALITY splits(facts, place)) ORDER BY place`,
			asked, strings.Join(selected, ", "), sqltext.Quote("["+strings.Join(facts, ",")+"]"))
	}
	return q
}

// judge skips no split of which DuckDB cannot tell. The scan itself will then say what is wrong.
func (q *boundsQuestion) judge(ask syntax.Ask, splits []piece.Split) []piece.FilterMatch {
	if q.sql == nil {
		return make([]piece.FilterMatch, len(splits))
	}
	if len(q.known) > splitsAtOnce {
		clear(q.known)
	}
	facts := rel.Each(splits, q.factsOf)
	var unknown []string
	for _, f := range facts {
		if _, known := q.known[f]; !known {
			q.known[f], unknown = piece.FilterMatch{}, append(unknown, f)
		}
	}
	if len(unknown) > 0 {
		rows, err := ask(q.sql(unknown))
		for i := 0; i < len(unknown) && err == nil && len(rows) == len(unknown); i++ {
			q.known[unknown[i]] = verdictOf(rows[i])
		}
	}
	return rel.Each(facts, func(f string) piece.FilterMatch { return q.known[f] })
}

// factsOf is a JSON array of a split's statistics.
func (q *boundsQuestion) factsOf(s piece.Split) string {
	facts := make([]*string, 0, len(q.columns)*len(statistics))
	for _, column := range q.columns {
		facts = append(facts, bounds(s, column)...)
	}
	text, _ := json.Marshal(facts) // strings cannot fail
	return string(text)
}

func verdictOf(row []string) piece.FilterMatch {
	verdict := piece.FilterMatch{Skip: row[0] == "true"}
	for bit, met := range row[1:] {
		if met == "true" {
			verdict.Meets |= 1 << bit
		}
	}
	return verdict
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
	if !known || st.Inexact {
		return make([]*string, len(statistics))
	}
	if st.Nulls >= s.Rows {
		return []*string{nil, nil, new("false"), new("true"), new("false")}
	}
	full := st.Nulls == 0
	return []*string{&st.Min, &st.Max, new("true"), new(strconv.FormatBool(full && st.Min == st.Max)), new(strconv.FormatBool(full))}
}
