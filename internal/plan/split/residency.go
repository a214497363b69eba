package split

// This file says where each stage's rows must stay, and keeps restricted values out of what steers a stage. See journal/residency-placement.md.

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/lineage"
	"braid/internal/plan/rel"
)

// Residency knows where each of a query's values must stay.
type Residency struct {
	Lineage *lineage.Graph
	// Tables has the restricted ones, by the names that origins have.
	Tables map[string]piece.Regions
	// holders are the sites that have any of the query's input.
	holders []piece.Site
	// bucketSQL gives the bucket of a side's key.
	bucketSQL func(piece.Side) string
}

// Pieces are coded by how little each key differs from the one before, so twice the buckets cost about a bit for each key.
// There must still be several for each group. Their number goes by the job's input, since that is the same in all its plans.
const bucketRows, leastBuckets = 16 << 10, 256

// begin takes what the rest of the job says.
func (r *Residency) begin(job Job) {
	if len(r.Tables) == 0 {
		return
	}
	var rows uint64
	for _, table := range job.Rows {
		for site, held := range table {
			r.holders, rows = append(r.holders, site), rows+uint64(held)
		}
	}
	buckets := 1 << bits.Len64(min(max(rows/bucketRows, leastBuckets), piece.Buckets)-1)
	r.bucketSQL = func(side piece.Side) string { return piece.BucketSQL(job.KeySQL(side), buckets) }
	for _, c := range home {
		r.derive(c)
	}
}

// of gives the region of rows that have these columns.
func (r Residency) of(columns ...*rel.Column) (region piece.Region) {
	if len(r.Tables) == 0 {
		return region
	}
	for _, origin := range r.Lineage.Of(columns...) {
		region = region.And(r.Tables[origin.Table].Of(origin.Column))
	}
	return region
}

// restricts reports whether a scan reads a restricted column, if only to filter by it.
func (r Residency) restricts(scan *piece.Scan) bool {
	regions, found := r.Tables[sqltext.Fold(scan.Table)]
	return found && scan.ReadsRestricted(regions)
}

// derive must be told of each column that this package makes, or that column counts as coming from all that the query reads.
func (r Residency) derive(c *rel.Column, from ...*rel.Column) *rel.Column {
	if len(r.Tables) > 0 {
		r.Lineage.Derive(c, from...)
	}
	return c
}

// mayBroadcast reports whether values of the columns may go to every site that has input.
func (r Residency) mayBroadcast(columns ...*rel.Column) bool {
	return rel.All(r.holders, r.of(columns...).Allows)
}

// clash reports whether the stages of some open flows would have nowhere to run as one stage. Closing each may leave its restricted columns behind.
func (r Residency) clash(flows ...flow) bool {
	var all piece.Region
	for _, f := range flows {
		for i := 0; f.draft != nil && i < len(f.draft.sides); i++ {
			all = all.And(r.of(f.draft.sides[i].columns...))
		}
		all = all.And(r.of(f.columns...))
	}
	return all.Restricts() && len(all.Sites) == 0
}

// confine gives a stage its regions, and hides its key if that is restricted. Out has the columns of its parts.
// Its Reduce must still name the draft's views.
func (r Residency) confine(stage *closed, d *draft, out []*rel.Column, before []closed) {
	if len(r.Tables) == 0 {
		return
	}
	stage.PartRegion = r.of(out...)
	stage.Region = stage.PartRegion // a reducer has the part that it writes
	for _, earlier := range before {
		if slices.Contains(stage.Wholes, earlier.ID) {
			stage.Region = stage.Region.And(earlier.PartRegion)
		}
	}
	free := len(d.key) // terms before the first that is restricted
	for _, side := range d.sides {
		stage.Region = stage.Region.And(r.of(side.columns...))
		if i := slices.IndexFunc(side.key[:free], func(c *rel.Column) bool { return r.of(c).Restricts() }); i >= 0 {
			free = i
		}
	}
	switch {
	case free == len(d.key):
	case d.ordered || d.filter != nil:
		shortenKey(stage, free)
	default:
		hashKey(stage, d, r.bucketSQL)
	}
}

// shortenKey is for a stage whose groups must be ranges of its key. Rows that were together stay so.
func shortenKey(stage *closed, terms int) {
	for i := range stage.Sides {
		stage.Sides[i].Key = stage.Sides[i].Key[:terms]
	}
	if stage.Single = terms == 0; stage.Single && stage.Filter == nil {
		stage.warning = "an ORDER BY that begins with a restricted column"
	}
}

const bucketColumn = "key_bucket"

// hashKey puts a bucket before the key's terms. It is a column of the pieces, so that tasks can still merge those without DuckDB.
func hashKey(stage *closed, d *draft, bucketSQL func(piece.Side) string) {
	stage.Hashed = true
	for i := range stage.Sides {
		side, columns := &stage.Sides[i], list(d.sides[i].columns)
		bucket := bucketSQL(*side)
		withBucket := func(query string) string {
			return fmt.Sprintf("SELECT %s, %s AS %s FROM (%s)", columns, bucket, bucketColumn, query)
		}
		if side.Map = withBucket(side.Map); side.Combine != "" {
			side.Combine = withBucket(side.Combine)
		}
		if side.Folds != nil {
			side.Folds = append(slices.Clip(side.Folds), piece.GroupBy)
		}
		side.Columns = append(side.Columns, piece.Column{Name: bucketColumn, Type: piece.BucketType})
		side.Key = slices.Insert(side.Key, 0, piece.KeyTerm{Expr: bucketColumn})
		stage.Reduce = strings.ReplaceAll(stage.Reduce, d.sides[i].view, fmt.Sprintf("(SELECT %s FROM %s)", columns, d.sides[i].view))
	}
}
