package split

// This file closes a job's last stage. If the query needs no shuffle there, it also chooses how the output is divided (journal/chains.md).

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/lineage"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

const (
	// stretchRows of a task's rows have one key, and so are the least that a part can have. A task may have millions
	// of rows, which as one part would keep one link busy while the site's others are idle.
	stretchRows = 1024
	// LeastAhead is the share of an output's rows that must be at their homes already, for it to be divided by a key.
	// Each of the others then crosses a link about 1.7 times, where at home it would cross once, as a second copy.
	// A copy needs only leastCopied, since it shows that later jobs would shuffle those rows by its key anyway.
	LeastAhead = 0.6
	// An earlier column is preferred if its copy has nearlyAsCopied of the best one's rows. So a table's nights are all divided alike.
	nearlyAsCopied = 0.75
	// leastDivided is the bytes of an output below which one group for each pair of homes costs more than its second copy.
	leastDivided = 64 << 10
	// fewPartitions of a table may all be in each of a statement's files. More are better kept apart, as their input has them.
	fewPartitions = 4
	// widestKey is the bytes of a column above which it is taken for a payload.
	widestKey = 40
)

var rowsAtHome = &rule.Rule{
	Name: "rows-at-home",
	Why: "Rows that only pass a filter or a projection need not meet. Each site writes its own, and only their second " +
		"copies cross a link.",
	Before: `SELECT id, note FROM orders WHERE price > 10`,
	After:  `SELECT id, note FROM orders WHERE price > 10 /* written where they lie */`,
	Saving: piece.AtHome,
}

var dividedOutput = &rule.Rule{
	Name: "divided-output",
	Why: "If such rows are in a copy by one of their columns, both homes of each range have them. So the output is divided " +
		"by that column, and its second copies are sent as differences. A later job then finds it divided so too.",
	Before: `SELECT shelf, note FROM orders WHERE price > 10`,
	After:  `SELECT shelf, note FROM orders WHERE price > 10 /* written at the homes of each shelf */`,
}

// output closes the last stage.
func (s *splitter) output(f flow) piece.ID {
	if f.draft == nil && !f.isInline() {
		f = (&placer{s, f}).place()
	}
	columns := slices.Clone(s.Columns)
	names := make([]string, len(columns))
	for i, c := range s.Query.Columns {
		names[i], columns[i].Loose = c.Name+" AS "+sqltext.Name(columns[i].Name), c.Loose
	}
	id := s.closeAs(f.opened().query(s.Query.Columns, strings.Join(names, ", "), ""), columns)
	if last := &s.closed[len(s.closed)-1]; !last.Single && !last.Hashed && !last.Colocated {
		if i := slices.IndexFunc(s.Query.Columns, f.draft.key[0].leads); i >= 0 {
			last.DividedBy = columns[i].Name
		} else {
			last.DividedBy = tableKey(&last.Stage)
		}
	}
	return id
}

// leads reports whether a column holds the term's values, and those rise as a copy's do.
func (t term) leads(c *rel.Column) bool {
	for !slices.Contains(t.equal, c) && passedOn(c) != nil {
		c = passedOn(c)
	}
	return slices.Contains(t.equal, c) && !t.descending && !t.nullsFirst
}

// A placer gives a stored flow the stage that writes it as the output.
type placer struct {
	*splitter
	rows flow
}

func (p *placer) place() flow {
	key, copied := p.copiedColumn(), true
	if key == nil && !p.allows(rowsAtHome) {
		key, copied = p.likelyKey(), false
	}
	if key != nil && p.partitions() <= fewPartitions {
		divided := p.exchange(p.rows, "divide rows by "+key.Label, p.withTieBreaker(key), combiner{})
		if !p.isSkewed(divided) {
			if copied {
				p.applied.Add(dividedOutput)
			}
			return divided
		}
	}
	p.applied.Add(rowsAtHome)
	return p.atHome(p.rows)
}

// before gives one input of a join. No slice can stand for rows that have met a broadcast. So if the output must be divided,
// its main table's rows are divided as they are scanned, and are joined to the small tables at their reducers.
func (p *placer) before(join *rel.Node, input int) flow {
	if p.allows(rowsAtHome) || p.rows.draft != nil || join.Inputs[input] != mainScan(p.Query.Root) {
		return p.rows
	}
	key := p.likelyKey()
	if key == nil || p.partitions() > fewPartitions {
		return p.rows
	}
	key = p.rows.branches[0].origins.of(key)
	if !slices.Contains(p.rows.columns, key) {
		return p.rows
	}
	divided := p.exchange(p.rows, "divide rows by "+key.Label, p.withTieBreaker(key), combiner{})
	if p.isSkewed(divided) {
		return p.rows
	}
	return divided
}

// mainScan follows the larger input of each join down to a scan with its filter. It gives nil if anything on the way needs a shuffle.
func mainScan(n *rel.Node) *rel.Node {
	switch {
	case n.Op == rel.Scan, n.Op == rel.Filter && n.Inputs[0].Op == rel.Scan:
		return n
	case n.Op == rel.Filter, n.Op == rel.Project:
		return mainScan(n.Inputs[0])
	case n.Op == rel.Join && len(n.Pairs) > 0:
		return mainScan(slices.MaxFunc(n.Inputs, func(a, b *rel.Node) int { return cmp.Compare(a.Size.Rows, b.Size.Rows) }))
	}
	return nil
}

// copiedColumn finds the output's column by which much of its rows lie in a copy, if one does.
func (p *placer) copiedColumn() *rel.Column {
	if p.rows.bytes() < leastDivided {
		return nil
	}
	if slices.ContainsFunc(p.Columns, func(c piece.Column) bool { return c.Name == piece.MarkerColumn }) {
		return p.rewrittenKey()
	}
	most := slices.Max(rel.Each(p.Query.Columns, p.rows.copied))
	if i := slices.IndexFunc(p.Query.Columns, func(c *rel.Column) bool { return p.rows.copied(c) >= max(leastCopied, nearlyAsCopied*most) }); i >= 0 {
		return p.Query.Columns[i]
	}
	return nil
}

// rewrittenKey is copiedColumn for an UPDATE or a MERGE, whose every column is an old or a new value by a CASE. Few rows
// get another key, so it takes a column to hold the values of the scanned ones that it is computed from, and tells the flow so.
func (p *placer) rewrittenKey() *rel.Column {
	scanned := map[lineage.Origin]*rel.Column{}
	p.Query.Walk(func(n *rel.Node) {
		for i := 0; n.Op == rel.Scan && i < len(n.Out); i++ {
			scanned[lineage.NewOrigin(n.Table.Name, n.Out[i].Label)] = n.Out[i]
		}
	})
	for _, c := range p.Query.Columns {
		var rows, copied float64
		origins := p.Lineage.Of(c)
		for _, origin := range origins {
			if rows += scanned[origin].TableRows; scanned[origin].Type == c.Type {
				copied += scanned[origin].TableRows * scanned[origin].Copied
			}
		}
		if copied < LeastAhead*max(rows, 1) {
			continue
		}
		p.rows.branches = rel.Each(p.rows.branches, func(b branch) branch { return b.taking(c, origins) })
		return c
	}
	return nil
}

// taking notes that a column has the values of the one that the branch scans among some origins.
func (b branch) taking(c *rel.Column, among []lineage.Origin) branch {
	if b.scan == nil {
		return b
	}
	for _, column := range b.scan.Columns {
		if column.Type == c.Type && slices.Contains(among, lineage.NewOrigin(b.scan.Table, column.Name)) {
			b.origins = origins{c: {Label: column.Name}}
		}
	}
	return b
}

// likelyKey guesses the column by which later jobs will group or join an output: its first that names many things.
func (p *placer) likelyKey() *rel.Column {
	for _, c := range p.Query.Columns {
		origin := p.rows.branches[0].origins.of(c)
		if origin != nil && origin.Distinct >= manyKeys && origin.Width <= widestKey && (rel.IsInteger(c.Type) || c.Type == "VARCHAR" || c.Type == "UUID") {
			return c
		}
	}
	return nil
}

// withTieBreaker adds the column that best tells apart the rows of one key. They need not meet, so a hot key can then have many groups.
func (p *placer) withTieBreaker(key *rel.Column) []*rel.Column {
	distinct := func(c *rel.Column) float64 {
		origin := p.rows.branches[0].origins.of(c)
		if c == key || origin == nil || origin.Width > widestKey || !rel.IsPlain(c.Type) {
			return 0
		}
		// Counts change from night to night, and the choice must not, or each night would begin new slices.
		return min(origin.Distinct, manyKeys)
	}
	if best := slices.MaxFunc(p.rows.columns, func(a, b *rel.Column) int { return cmp.Compare(distinct(a), distinct(b)) }); distinct(best) > 1 {
		return []*rel.Column{key, best}
	}
	return []*rel.Column{key}
}

// partitions guesses how many of its table's partitions a statement writes.
func (p *placer) partitions() float64 {
	count := 1.0
	for i, c := range p.Query.Columns {
		if slices.ContainsFunc(p.PartitionBy, func(name string) bool { return sqltext.SameName(name, p.Columns[i].Name) }) {
			count *= max(1, c.Distinct*min(1, p.rows.size.Rows/max(c.TableRows, 1)))
		}
	}
	return count
}

// atHome gives a stored flow a stage that need not move it.
func (s *splitter) atHome(f flow) flow {
	key := append(slices.Clip(home), s.derive(stretch))
	tagged := slices.Concat(f.columns, key)
	return s.exchange(f.query(tagged, computing(tagged, key), ""), "keep rows where they lie", key, combiner{})
}

// home is a key that says where a row lies, so that it can stay there.
var home = []*rel.Column{
	{Name: "home_share", Type: "INTEGER", Def: rel.Call("braid_share"), Shape: rel.Shape{Local: true}},
	{Name: "home_batch", Type: "INTEGER", Def: rel.Call("braid_batch")},
}

// stretch numbers the stretches of a task's rows. It is in their fingerprint, so a rerun that gives them in another order is another run.
var stretch = &rel.Column{Name: "home_stretch", Type: "BIGINT", Def: rel.SQL(fmt.Sprint("? // ", stretchRows), rel.Position)}
