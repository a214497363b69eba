package rel

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/plan/syntax"
)

// A Column is one value in a row, from where it is made to where it is last
// read. Its name is unique in the query, so SQL never needs to qualify it.
type Column struct {
	Name  string
	Label string // for people; of a scanned column, its name in the table
	Type  string
	Def   *Expr // how the node that makes it computes it, if it does
	Loose bool  // see piece.Column
	Shape
}

// A Shape is what is guessed about a column's values.
type Shape struct {
	Distinct  float64 // before any filter
	Uncounted bool    // Distinct is only an upper bound, for lack of statistics
	AtSites   float64 // the sum of each site's distinct values, in its table; 0 if unknown
	TableRows float64 // of the table that it came from
	Width     float64 // bytes a row on a link
	Min, Max  float64 // equal if unknown
	Copied    float64 // the share of a scanned column's rows that lie in a copy by it
	Local     bool    // its ranges follow the sites

	// Placement is nil if it is unknown.
	Placement Placement
}

func (c *Column) String() string { return c.Name }

// A Typist names new columns, and has DuckDB type them.
type Typist struct {
	Ask   syntax.Ask
	count int
}

var notInName = regexp.MustCompile(`^[^a-z]+|[^a-z0-9_]+`)

// Column makes a column. If it has a definition, Type must be called on it.
func (t *Typist) Column(label string, def *Expr) *Column {
	t.count++
	stem := notInName.ReplaceAllString(syntax.Fold(label), "")
	if stem == "" {
		stem = "c"
	}
	return &Column{Name: fmt.Sprintf("%.24s_%d", stem, t.count), Label: label, Def: def}
}

// Copy makes a column that holds another's values.
func (t *Typist) Copy(c *Column) *Column {
	fresh := t.Column(c.Label, nil)
	fresh.Type, fresh.Shape = c.Type, c.Shape
	return fresh
}

// Type fills in the types and shapes of columns from their definitions.
func (t *Typist) Type(columns ...*Column) error {
	columns = Keep(columns, func(c *Column) bool { return c.Type == "" })
	if len(columns) == 0 {
		return nil
	}
	defs := Each(columns, func(c *Column) *Expr { return c.Def })
	aliases, items := make([]string, len(defs)), make([]string, len(defs))
	for i, def := range defs {
		aliases[i] = fmt.Sprint("value", i)
		items[i] = def.String() + " AS " + aliases[i]
	}
	names, types, err := t.Describe(fmt.Sprintf("SELECT %s FROM (%s)", strings.Join(items, ", "), Stub(Uses(defs...))))
	if err != nil {
		return err
	}
	if !slices.Equal(names, aliases) { // an unnested struct gives a column for each field, and names it
		return fmt.Errorf("one of %s is not one column", List(defs))
	}
	for i, c := range columns {
		c.Type = types[i]
		c.Shape = derive(c)
	}
	return nil
}

// Describe gives the names and types of a query's columns.
func (t *Typist) Describe(sql string) (names, types []string, err error) {
	rows, err := t.Ask("DESCRIBE " + sql)
	for _, row := range rows {
		names, types = append(names, row[0]), append(types, row[1])
	}
	return names, types, err
}

// Stub selects a row of typed NULLs in place of the columns.
func Stub(columns []*Column) string {
	if len(columns) == 0 {
		return "SELECT true"
	}
	return "SELECT " + strings.Join(Each(columns, func(c *Column) string {
		return fmt.Sprintf("CAST(NULL AS %s) AS %s", c.Type, c.Name)
	}), ", ")
}

// Name gives the column that e reads, or a new one that e defines.
func (t *Typist) Name(e *Expr) *Column {
	if e.Column != nil {
		return e.Column
	}
	if used := Uses(e); len(used) > 0 {
		return t.Column(used[0].Label, e)
	}
	return t.Column("constant", e)
}
