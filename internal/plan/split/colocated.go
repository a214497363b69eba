package split

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var colocatedShuffle = &rule.Rule{
	Name: "colocated-shuffle",
	Why: "An order and its lines are born at one site, so a join on the order need not move them. The keys alone " +
		"are shuffled first, to find those that lie at several sites. The rows of those are shuffled as usual, and all others are only " +
		"sorted within their site. Each key takes exactly one of the two ways.",
	Before: `SELECT count(*) FROM orders a JOIN orders b USING (id) WHERE a.note <= b.note`,
	After: `WITH strays AS (SELECT id FROM orders GROUP BY id HAVING min(region) < max(region)),
		tagged AS (SELECT *, if(id IN (FROM strays), 'anywhere', region) AS site FROM orders)
		SELECT count(*) FROM tagged a JOIN tagged b USING (site, id) WHERE a.note <= b.note`,
	Saving: piece.Colocation,
}

// A colocation is a term of a stage's key whose values seem to lie at one site each, in all the sides together.
//
// The stage that finds the other values and the stage itself must find each row at the same site. So only scans qualify: a pinned
// split has one site, while a lost part may be made again at another. A side that asks for its site reads no slice or copy.
type colocation struct {
	*splitter
	draft *draft
	term  int
}

// joining notes that a flow's stage shuffles the inputs of a join. The sketches of one table alone say too little: keys
// that are mostly rare seem to lie at one site, although the common ones have most of the rows.
func (f flow) joining() flow { return f.edit(func(d *draft) { d.joins = true }) }

// best finds the term by which the stage would send the least, if it is worth the stage that tracks its values.
func (c colocation) best() (best colocation, ok bool) {
	d := c.draft
	// Where a copy has the rows, only the newest are sent, and no keys.
	isEligible := func(s side) bool { return s.scan != nil && !c.of(s.columns...).Restricts() && s.copied(s.key[0]) == 0 }
	// If each site has its own range of one side's keys, a plain shuffle reduces that range there. Rows that lie beside those then stay too.
	hasOwnRanges := func(s side) bool { return s.key[0].Local }
	if d == nil || !d.joins || d.ordered || len(d.key) == 0 || !c.allows(colocatedShuffle) || !c.allows(semiJoinFilter) ||
		!rel.All(d.sides, isEligible) || slices.ContainsFunc(d.sides, hasOwnRanges) {
		return best, false
	}
	for c.term = range d.key {
		if c.seemsToHold() && (!ok || c.trackedBytes() < best.trackedBytes()) {
			best, ok = c, true
		}
	}
	if !ok {
		return best, false
	}
	tracked := best.trackedBytes()
	return best, tracked < maxTrackedShare*d.bytes() && c.moved(d.bytes()-tracked) > max(stageBytes, trackingSeconds*float64(c.Rate))
}

// origin is the scanned column that a side has for the term, or nil.
func (c colocation) origin(s side) *rel.Column {
	key := s.key[c.term]
	if key.Def != nil && key.Def.Op == rel.CastOp && rel.IsInteger(key.Type) && key.Def.Args[0].Column != nil { // as a join widens it
		key = key.Def.Args[0].Column
	}
	return s.origins.of(key)
}

func (c colocation) seemsToHold() bool {
	first := c.origin(c.draft.sides[0])
	return rel.All(c.draft.sides, func(s side) bool { return c.origin(s) != nil && rel.AreColocated(first, c.origin(s)) })
}

// keysOf guesses how many values of the term a side has.
func (c colocation) keysOf(s side) float64 {
	return rel.Groups(rel.Exactly(s.bytes/rel.Width(s.columns)), s.key[c.term:c.term+1]).Rows
}

// tracking says how a key is tracked: as itself if integers lie so close that their differences are short, and else by a hash.
// Keys with one hash only count as being at several sites. It goes by statistics alone, so that all of a job's plans agree.
func (c colocation) tracking() (hashes uint64, span float64) {
	key := slices.MaxFunc(rel.Each(c.draft.sides, c.origin), func(a, b *rel.Column) int { return cmp.Compare(a.Distinct, b.Distinct) })
	span = math.Exp2(math.Ceil(math.Log2(min(max(key.Distinct, manyKeys)*hashesPerKey, 1<<60))))
	if rel.IsInteger(key.Type) && key.Min < key.Max && key.Max-key.Min < span {
		return 0, key.Max - key.Min
	}
	return uint64(span), span
}

// trackedBytes guesses what the sides' keys alone come to. They are sorted, so each costs about the bits of the gap before it.
func (c colocation) trackedBytes() (bytes float64) {
	_, span := c.tracking()
	for _, s := range c.draft.sides {
		keys := max(1, c.keysOf(s))
		bytes += keys * (math.Log2(1+span*float64(c.sites)/keys) + 1) / 8
	}
	return bytes
}

// tracked is what stands for a side's key.
func (c colocation) tracked(s side) *rel.Expr {
	if hashes, _ := c.tracking(); hashes > 0 {
		return keyFilter{Filter: piece.Filter{Hashes: hashes}}.hash(s.key[c.term : c.term+1])
	}
	return rel.Ref(s.key[c.term])
}

// findStrays closes the stage whose rows are the tracked keys that lie at more than one site. It tracks one key in so many, once some stages have finished.
func (c colocation) findStrays(oneIn int64, after ...piece.ID) piece.ID {
	key := c.derive(&rel.Column{Name: "stray", Type: c.draft.sides[0].key[c.term].Type, Shape: rel.Shape{Distinct: rel.Unknown, Width: 1}})
	if hashes, _ := c.tracking(); hashes > 0 {
		key.Type = "BIGINT"
	}
	extreme := func(fold piece.Fold) rel.State {
		site := c.derive(&rel.Column{Name: string(fold) + "_share", Type: home[0].Type, Def: rel.Call(string(fold), home[0].Def)})
		return rel.State{Column: site, Merge: rel.Call(string(fold), rel.Ref(site)), Fold: fold, OfRow: home[0].Def}
	}
	by, states, step := []*rel.Column{key}, []rel.State{extreme(piece.Min), extreme(piece.Max)}, "find each "+c.label()+" that lies at several sites"
	if oneIn > 1 {
		step += ", in a sample"
	}
	f, rows := merge(rel.Each(c.draft.sides, func(s side) flow {
		wanted := rel.Postfix(rel.Ref(s.key[c.term]), rel.IsNotNull)
		if oneIn > 1 {
			wanted = rel.And(wanted, rel.SQL(fmt.Sprintf("hash(?) %% %d = 0", oneIn), c.tracked(s)))
		}
		keys := flow{branches: []branch{s.branch}, columns: s.columns, size: rel.Exactly(c.keysOf(s) / float64(oneIn))}.needing(after)
		keys = keys.query(by, c.tracked(s).String()+" AS "+key.Name, " WHERE "+wanted.String())
		keys, combine := c.aggregatePartially(keys, by, states)
		return c.exchange(keys, step, by, combine)
	})...)
	f = f.reading(by, unionOf(rows)).query(by, key.Name, fmt.Sprintf("%s HAVING %s < %s", groupBy(by, nil), states[0].Merge, states[1].Merge))
	return c.closeAs(f, declare(by))
}

func (c colocation) label() string { return c.draft.sides[0].key[c.term].Label }

// paysAfterAll reports whether the strays that were found among one key in so many leave anything to gain. Every task must hold them all.
func (c colocation) paysAfterAll(strays piece.Observed, oneIn int64) bool {
	if !strays.Reduced || len(strays.Sides) == 0 {
		return true
	}
	most := slices.MaxFunc(strays.Sides, func(a, b piece.ObservedSide) int { return cmp.Compare(a.Rows, b.Rows) })
	staying := 1 - float64(strays.Rows)/float64(max(1, most.Rows))
	rows := float64(strays.Rows * oneIn)
	cost := c.broadcastCost(rows * strayBytes)
	if oneIn > 1 { // all the keys have yet to be tracked
		cost += c.moved(c.trackedBytes())
	}
	return rows <= maxBroadcastRows && cost <= c.moved(c.draft.bytes())*staying
}

// keptAtHome puts a site before the key of a flow's stage: that of the row itself, or none for a stray. Equal keys get the same one.
func (c colocation) keptAtHome(f flow, strays piece.ID) flow {
	site := c.derive(&rel.Column{Name: "key_share", Type: home[0].Type, Shape: home[0].Shape})
	sites, rows := []*rel.Column{site}, f.branches[0].rows
	f = f.edit(func(d *draft) {
		d.key = slices.Insert(d.key, 0, term{})
		for i, s := range d.sides {
			def := rel.SQL("CASE WHEN ? IS NULL OR ? IN (FROM "+piece.WholeView(strays)+") THEN -1 ELSE ? END", rel.Ref(s.key[c.term]), c.tracked(s), home[0].Def)
			tagged := flow{branches: []branch{s.branch}, columns: s.columns}.needing([]piece.ID{strays}).onKeys(func(f flow) flow {
				return f.query(slices.Concat(sites, s.columns), def.String()+" AS "+site.Name+", "+list(s.columns), "")
			})
			rows = strings.ReplaceAll(rows, s.view, fmt.Sprintf("(SELECT %s FROM %s)", list(s.columns), s.view))
			d.sides[i].branch, d.sides[i].columns, d.sides[i].key = tagged.branches[0], tagged.columns, slices.Concat(sites, s.key)
			if s.combine.keys != nil {
				d.sides[i].combine = mergingBy(slices.Concat(sites, s.combine.keys), s.combine.states)
			}
		}
		d.steps[0] += " at each site"
	})
	return f.reading(f.columns, rows)
}

// closeAtHome closes a flow's stage so that its rows stay where they lie, if they seem to be together there.
func (c colocation) closeAtHome(f flow, columns []piece.Column) (piece.ID, bool) {
	c.draft = f.draft
	c, ok := c.best()
	if !ok {
		return piece.ID{}, false
	}
	var awaited []piece.ID
	if slices.ContainsFunc(c.draft.sides, func(s side) bool { return c.keysOf(s) > maxBroadcastRows }) { // a sketch cannot tell that the strays are so few
		trial := c.findStrays(trialShare)
		if seen := c.Observed[trial]; !c.paysAfterAll(seen, trialShare) {
			return piece.ID{}, false
		} else if !seen.Reduced {
			awaited = append(awaited, trial)
		}
	}
	strays := c.findStrays(1, awaited...)
	if !c.paysAfterAll(c.Observed[strays], 1) {
		return piece.ID{}, false
	}
	id := c.closeAs(c.keptAtHome(f, strays), columns)
	c.closed[len(c.closed)-1].Colocated = true
	// The rules for hot keys go by what a plain shuffle shows.
	return id, !slices.ContainsFunc(c.Observed[id].Sides, piece.ObservedSide.Skewed)
}
