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
	AtSites   float64 // the sum of each site's distinct values, in its table; 0 if unknown
	TableRows float64 // of the table that it came from
	Width     float64 // bytes a row on a link
	Min, Max  float64 // equal if unknown
	Local     bool    // its ranges follow the sites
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
	_, types, err := t.Describe(fmt.Sprintf("SELECT %s FROM (%s)", List(defs), Stub(Uses(defs...))))
	if err != nil {
		return err
	}
	if len(types) != len(columns) {
		return fmt.Errorf("one of %s is several columns", List(defs))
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

// Keys turns the operands of an equality into two columns of one type, which
// are equal exactly when the operands are. It fails where DuckDB's way of
// comparing the two types is not plainly a cast of both.
func (t *Typist) Keys(left, right *Expr) (l, r *Column, ok bool) {
	l, r = t.Name(left), t.Name(right)
	if t.Type(l, r) != nil {
		return nil, nil, false
	}
	if l.Type == r.Type {
		return l, r, true
	}
	common := t.Column("key", Call("coalesce", Ref(l), Ref(r)))
	switch {
	case l.Type == "VARCHAR" && readsText(r.Type):
		common.Type = r.Type
	case r.Type == "VARCHAR" && readsText(l.Type):
		common.Type = l.Type
	case family(l.Type) == "" || family(l.Type) != family(r.Type) || t.Type(common) != nil:
		return nil, nil, false
	}
	if losesPlaces(common, l, r) { // which a comparison does not
		common.Type = fmt.Sprintf("DECIMAL(38,%d)", max(placesOf(l.Type), placesOf(r.Type)))
	}
	cast := func(c *Column, e *Expr) *Column {
		if c.Type == common.Type {
			return c
		}
		key := t.Copy(c)
		key.Type, key.Def = common.Type, Cast(e, common.Type)
		return key
	}
	return cast(l, left), cast(r, right), true
}

// AsMembers casts the operands of IN, ANY or ALL with a subquery. There DuckDB compares
// decimals in the type that coalesce would give, even if that has fewer places.
func (t *Typist) AsMembers(left, right *Expr) (*Expr, *Expr) {
	l, r := t.Name(left), t.Name(right)
	if t.Type(l, r) != nil || !IsDecimal(l.Type) && !IsDecimal(r.Type) {
		return left, right
	}
	common := t.Column("key", Call("coalesce", Ref(l), Ref(r)))
	if t.Type(common) != nil || !losesPlaces(common, l, r) {
		return left, right
	}
	return Cast(left, common.Type), Cast(right, common.Type)
}

// losesPlaces can be true where 38 digits do not hold both l and r.
func losesPlaces(common, l, r *Column) bool {
	return IsDecimal(common.Type) && placesOf(common.Type) < max(placesOf(l.Type), placesOf(r.Type))
}

// readsText reports whether text that is compared with a type is cast to it.
func readsText(typ string) bool { return IsInteger(typ) || typ == "UUID" || typ == "DATE" }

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

var (
	integers = syntax.Set("TINYINT SMALLINT INTEGER BIGINT HUGEINT UTINYINT USMALLINT UINTEGER UBIGINT")
	instants = []string{"DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}
)

// IsInteger reports whether a type is an integer that a HUGEINT can hold.
func IsInteger(typ string) bool { return integers[typ] }

// IsDecimal reports whether a type is a DECIMAL of some width.
func IsDecimal(typ string) bool {
	return strings.HasPrefix(typ, "DECIMAL(") && strings.HasSuffix(typ, ")")
}

// placesOf counts a DECIMAL's digits after the point. Other types have none.
func placesOf(typ string) (places int) {
	_, _ = fmt.Sscanf(typ, "DECIMAL(%d,%d)", new(int), &places)
	return places
}

// IsFloat reports whether a type is FLOAT or DOUBLE.
func IsFloat(typ string) bool { return typ == "FLOAT" || typ == "DOUBLE" }

// IsPlain reports whether equal values of a type are the same value. That is
// not so for 0.0 and -0.0, or for one day and 24 hours.
func IsPlain(typ string) bool {
	return family(typ) != "" && !IsFloat(typ) || slices.Contains([]string{"VARCHAR", "BOOLEAN", "UUID", "BLOB", "TIME"}, typ)
}

func family(typ string) string {
	switch {
	case IsInteger(typ), IsDecimal(typ), IsFloat(typ):
		return "number"
	case slices.Contains(instants, typ):
		return "instant"
	}
	return ""
}
