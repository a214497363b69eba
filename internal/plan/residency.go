package plan

// This file refuses a plan that no placement could run within its tables' regions. Package split finds each stage's.

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/syntax"
)

// restricted gives the query's Regions by the names that origins have.
func (q Query) restricted() (tables map[string]piece.Regions) {
	for name, regions := range q.Regions {
		if tables == nil {
			tables = map[string]piece.Regions{}
		}
		tables[syntax.Fold(name)] = tables[syntax.Fold(name)].And(regions)
	}
	return tables
}

// confine tells each stage what the job reads, and checks that it has somewhere to run.
func (p *Plan) confine(q Query) error {
	var reads piece.Region
	for name, regions := range q.restricted() {
		if _, err := find([]string{name}, q.Tables); err != nil { // its rule would apply to nothing
			return err
		}
		reads = reads.And(regions.Whole())
	}
	for i := 0; i < len(p.Stages) && reads.Restricts(); i++ {
		p.Stages[i].Reads = reads
		if why := p.unplaceable(i, q.Tables); why != "" {
			return &Refusal{Reason: "the residency rules leave this query nowhere to run: " + why}
		}
	}
	return nil
}

func (p *Plan) unplaceable(number int, tables []Table) string {
	const remedy = "; leave out the restricted columns of one table, or query each table by itself"
	stage := p.Stages[number]
	switch {
	case stage.Region.Restricts() && len(stage.Region.Sites) == 0:
		return fmt.Sprintf("it must %s, and %v%s", stage.Title, stage.Region, remedy)
	case number == len(p.Stages)-1 && stage.PartRegion.Restricts() && len(stage.PartRegion.Sites) < 2:
		return fmt.Sprintf("its output must be kept at two sites, and %v%s", stage.PartRegion, remedy)
	}
	for _, side := range stage.Sides {
		for _, earlier := range p.Stages[:number] {
			if side.Scan == nil || !slices.Contains(side.Wholes, earlier.ID) {
				continue
			}
			table := tables[slices.IndexFunc(tables, func(t Table) bool { return t.Name == side.Scan.Table })]
			if at := slices.IndexFunc(table.Sites, func(s SiteStats) bool { return !earlier.PartRegion.Allows(s.Site) }); at >= 0 {
				return fmt.Sprintf("it must broadcast rows to %s, and %v; rewrite the subquery or join as a join on equal keys",
					table.Sites[at].Site, earlier.PartRegion)
			}
		}
	}
	return ""
}

// confineProgram is for a Stream, whose keys and values may hold any column.
func (p *Plan) confineProgram(q Query) {
	stage := &p.Stages[0]
	for _, regions := range q.Regions {
		stage.Region = stage.Region.And(regions.Whole())
	}
	if stage.Region.Restricts() {
		side := &stage.Sides[0]
		side.Key = slices.Insert(side.Key, 0, piece.KeyTerm{Expr: piece.BucketSQL(side.Key[0].Expr, piece.Buckets)})
		stage.PartRegion, stage.Hashed, stage.ID = stage.Region, true, piece.Name(stage.ID, stage.Region)
	}
}
