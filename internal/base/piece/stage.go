package piece

import (
	"fmt"
	"slices"
	"strings"
)

// A Stage is one map, combine and reduce over one key. It is all that a node
// needs to know of a job's SQL.
type Stage struct {
	// ID is derived from everything below but the title and the guesses, so it
	// covers the stages before too.
	ID    ID
	Title string // one line for people
	// Sides are the stage's inputs: one for a rollup, two for a join. Rows with
	// equal keys meet in one group, whichever side they come from.
	Sides []Side
	// Reduce selects one group's final rows from the views side0, side1, ...,
	// which hold that group's rows of every share, not necessarily combined.
	Reduce string
	// Wholes are earlier stages whose entire output Reduce may read, as the
	// views that WholeView names.
	Wholes  []ID
	Columns []Column // of Reduce
	// Program, if set, runs between the stage's rows and its SQL.
	Program *Program `json:",omitempty"`
	// Filter, if set, makes the parts a Bloom filter of Reduce's rows.
	Filter *Filter `json:",omitempty"`
	// TimeZone names the zone in which all of the stage's SQL computes. Empty is UTC.
	TimeZone string `json:",omitempty"`
	// Single keeps all rows in one group, whatever their size.
	Single bool
	// Region is where its pieces may be sent and reduced. A site outside it still maps its own input, and sends the pieces in.
	Region Region `json:",omitzero"`
	// PartRegion is where its parts may be sent. It allows every site that Region does.
	PartRegion Region `json:",omitzero"`
	// Reads is the region of all the columns of the job's tables together. An error may quote any of those. It is not in the ID.
	Reads Region `json:",omitzero"`
	// Hashed says that the key is restricted, and begins with a bucket. No site then tells another of any key.
	Hashed bool `json:",omitempty"`
	// Yield guesses the bytes that Reduce writes for each byte that it reads.
	Yield float64
	// Bytes guesses the size of all sides' pieces, each site's combined.
	Bytes int64
	// SideBytes divides that guess among the sides.
	SideBytes []int64 `json:",omitempty"`
	// Extremes guesses which columns of a stage with one side are worth asking about before they are sent.
	Extremes []Extreme `json:",omitempty"`
	// Ungrouped has other ways to run the Maps that are guessed to have many keys.
	Ungrouped []Ungrouped `json:",omitempty"`
	// Colocated says that the key begins with a site, where nearly all of its rows lie and should be reduced. It is not in the ID.
	Colocated bool `json:",omitempty"`
	// Summary, if set, selects one text from the view part, which holds a group's final rows. The planner is given those. It is not in the ID.
	Summary string `json:",omitempty"`
	// KeyColumns has, for each term of each side that scans, the table's column whose values the term holds unchanged.
	// A term that is computed or cast has an empty name. Like the guesses it is not in the ID, and no row depends on it.
	KeyColumns [][]string `json:",omitempty"`
	// DividedBy is the Manifest's, in a job's last stage. It is not in the ID either.
	DividedBy string `json:",omitempty"`
}

// KeyColumnsOf gives one side's KeyColumns.
func (s *Stage) KeyColumnsOf(side int) []string {
	if side >= len(s.KeyColumns) {
		return nil
	}
	return s.KeyColumns[side]
}

// LeadingColumn names the column of a side's table by whose ranges the stage's groups are divided, in the order that a copy
// by that column has. It is empty if there is none.
func (s *Stage) LeadingColumn(side int) string {
	columns, key := s.KeyColumnsOf(side), s.Sides[side].Key
	if len(columns) == 0 || len(key) == 0 || key[0].Descending || key[0].NullsFirst || s.Hashed {
		return ""
	}
	return columns[0]
}

// LeadsByRow reports whether that column is RowColumn.
func (s *Stage) LeadsByRow(side int) bool {
	return s.Sides[side].Scan != nil && s.Sides[side].Scan.Numbered && s.LeadingColumn(side) == RowColumn
}

// An Ungrouped is a side's Map without its last GROUP BY. Each row that it gives is a partial result, and
// folding those by the side's Folds gives the Map's own rows.
type Ungrouped struct {
	// For is the Name of the Map's text, so this applies to no side whose Map has been changed since.
	For  ID
	Map  string
	Keys int64 // a guess, for all of the side's input
}

// UngroupedOf gives nil if the side has none.
func (s *Stage) UngroupedOf(side int) *Ungrouped {
	for i, u := range s.Ungrouped {
		if u.For == Name(s.Sides[side].Map) {
			return &s.Ungrouped[i]
		}
	}
	return nil
}

// An Extreme is a wide column that is folded by a minimum or a maximum, so that only one site's value counts.
type Extreme struct {
	Column int
	Bytes  float64 // of a value, on a link
	Share  float64 // of a row's bytes
}

// MaxExtremes bounds a stage's.
const MaxExtremes = 8

// A Side is one input of a stage.
type Side struct {
	// Exactly one of Scan and From says where the rows come from.
	Scan *Scan
	From ID
	// Map selects from the view input, which holds some of the rows.
	Map string
	// Wholes are earlier stages whose entire output Map may read. They are
	// copied to every site that maps.
	Wholes []ID
	// Combine selects from the view input, which holds rows that Map or Combine
	// wrote, and gives the same columns in fewer rows. It may run any number of
	// times. If empty, rows are only gathered.
	Combine string
	// Folds, if set, says column by column what Combine does, so that sorted rows can be combined without SQL.
	Folds   []Fold `json:",omitempty"`
	Key     []KeyTerm
	Columns []Column // of Map
}

// OrderBy is the clause that sorts the side's rows by its key, after a space. It is empty if there is no key.
func (s Side) OrderBy() string {
	var order []string
	for _, term := range s.Key {
		order = append(order, term.Expr+map[bool]string{true: " DESC"}[term.Descending]+map[bool]string{true: " NULLS FIRST"}[term.NullsFirst])
	}
	if len(order) == 0 {
		return ""
	}
	return " ORDER BY " + strings.Join(order, ", ")
}

// A Fold is what a Combine of the form SELECT ... GROUP BY does with one column. Every aggregate passes over NULLs.
type Fold string

const (
	GroupBy  Fold = "group by"
	Sum      Fold = "sum"
	Min      Fold = "min"
	Max      Fold = "max"
	AnyValue Fold = "any_value"
	// ArgMin and ArgMax pick a struct by its last member.
	ArgMin Fold = "arg_min"
	ArgMax Fold = "arg_max"
)

// IsExtreme reports whether the fold keeps the least or the greatest value.
func (f Fold) IsExtreme() bool { return f == Min || f == Max || f == ArgMin || f == ArgMax }

// IsTagged reports whether the side's SQL may ask where its rows lie, by
// braid_share() or braid_batch().
func (s Side) IsTagged() bool {
	sql := fmt.Sprint(s.Map, s.Key)
	return strings.Contains(sql, "braid_share") || strings.Contains(sql, "braid_batch")
}

// IsFilteredBy reports whether one of the side's wholes is a Bloom filter that its Map tests keys against.
func (s Side) IsFilteredBy(whole ID) bool {
	return strings.Contains(s.Map, InFilter+"('"+WholeView(whole))
}

// A Scan reads a table's pinned splits.
type Scan struct {
	Table   string
	Columns []Column // those of the table that Map reads, as pinned
	// Keep is a condition on a split's statistics, for plan.Prune. If it is false
	// then Map would find no row there. If empty, every split must be read.
	Keep string
	// Terms are conditions of Map's filter on the table. There are at most 64.
	Terms []Term `json:",omitempty"`
	// TimeZone is the stage's, in which Keep and the terms must be judged too.
	TimeZone string `json:",omitempty"`
	// Restricted says that one of the Columns must stay in a region.
	Restricted bool `json:",omitempty"`
	// Numbered says that one of them is RowColumn.
	Numbered bool `json:",omitempty" cbor:",omitempty"`
}

// ReadsRestricted reports whether its table's regions restrict one of its Columns.
func (s *Scan) ReadsRestricted(regions Regions) bool {
	return slices.ContainsFunc(s.Columns, func(c Column) bool { return regions.Of(c.Name).Restricts() })
}

// A Term is a condition that statistics can settle for a whole split. Jobs that
// differ only in terms which a split meets share their map of it.
type Term struct {
	SQL string // as Map spells it
	// Always is a condition on a split's statistics, as Keep is. If it is true then every row meets the term.
	Always string
	// Single says that Always holds only where each of the term's columns has one value, as a partition's does.
	Single bool `json:",omitempty"`
}

// A KeyTerm is one column of a key, over the columns of a side's Map. The sides
// of a stage have terms of the same types.
type KeyTerm struct {
	Expr       string `cbor:"Expr"`
	Descending bool   `cbor:"Descending"`
	NullsFirst bool   `cbor:"NullsFirst"`
}

// A Column has a DuckDB type, spelled as DESCRIBE spells it.
type Column struct {
	Name string `cbor:"Name"`
	Type string `cbor:"Type"`
	// Loose marks a sum of floats that no later key, filter or join uses. It may
	// differ between runs, and is left out of fingerprints.
	Loose bool `cbor:"Loose"`
	// Declared is the type that an output's readers see, if Parquet cannot hold it: that of a column of bare NULLs.
	Declared string `cbor:"Declared,omitempty" json:",omitempty"`
	// Collation is that by which an output's readers compare the column's text, if it has one.
	Collation string `cbor:"Collation,omitempty" json:",omitempty"`
}

// WholeView names the view through which SQL reads an earlier stage's output.
func WholeView(stage ID) string { return "whole_" + stage.String() }

// Observed is what running a stage has shown so far. A plan is made again with
// it, and may change its mind.
type Observed struct {
	Sides   []ObservedSide // known once every site has mapped, or foreseen sooner if a key is hot
	Reduced bool           // Rows and Bytes are known
	Rows    int64
	Bytes   int64
	// Summaries has the result of the stage's Summary for each part, or for none. Unlike the sizes, they hold only for the job's own pin.
	Summaries []string `json:",omitempty" cbor:",omitempty"`
}

// ObservedSide sums up a side's rows over all sites, each site's combined.
type ObservedSide struct {
	Rows  int64
	Bytes int64
	// Hot lists the keys that alone would overfill a group, the heaviest first.
	Hot []Mark
}

// A key is worth mapping again for, by another plan, if it has HotShare of a side's rows, or HotBytes. So
// many bytes take one slot a minute and a half to reduce, and the slowest link over three minutes to carry.
const HotShare, HotBytes = 0.05, 1 << 30

// Weigh gives a key's share of the side's rows, and its bytes.
func (s ObservedSide) Weigh(key Mark) (share, bytes float64) {
	share = float64(key.Rows) / float64(max(1, s.Rows))
	return share, share * float64(s.Bytes)
}

// Warrants reports whether a key is worth another plan.
func (s ObservedSide) Warrants(key Mark) bool {
	share, bytes := s.Weigh(key)
	return share >= HotShare || bytes >= HotBytes
}

// Skewed reports whether some key is.
func (s ObservedSide) Skewed() bool { return len(s.Hot) > 0 && s.Warrants(s.Hot[0]) }

// A Demand is a guess, from statistics alone, at what a stage must move.
type Demand struct {
	Held map[Site]int64 // bytes of pieces
	Out  int64          // bytes of all parts
	// Home says that each key lies at one site.
	Home bool
}

// ReorderJoins is a comment that lets a task's DuckDB choose the order of all joins
// in the Map or Reduce that holds it. Otherwise they run in the order written.
const ReorderJoins = "/*+ reorder_joins */"

// KeepJoinSides is a comment that has a task's DuckDB stream the left side of every join in the Map
// or Reduce that holds it, and so keep the order of its rows. Otherwise it streams the larger side.
const KeepJoinSides = "/*+ keep_join_sides */"
