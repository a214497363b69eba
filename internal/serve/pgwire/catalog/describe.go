package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/plan/syntax"
	"braid/internal/serve/pgwire/value"
)

// A Description gives the OIDs of the types that a query needs for its parameters, and its columns.
type Description struct {
	Parameters []uint32
	// Needed has DuckDB's own types for those that were inferred, which may say more.
	Needed []string
	// OpenToLists says which may have one meaning as text, and another as a list.
	OpenToLists []bool
	Columns     []piece.Column
}

// Describe binds a query of any Source over empty tables. Declared has an entry for each of
// the parameters $1, $2 and so on: its type's OID, or 0. The type of one that is 0 or a string is
// inferred, and is text if the query does not settle it, as in Postgres.
func Describe(ctx context.Context, pool *kernel.Pool, q Query, declared []uint32) (Description, error) {
	return try(ctx, pool, describe, describing{q, declared}, q.cpuLimit())
}

type describing struct {
	Query    Query
	Declared []uint32
}

var describe = kernel.Define("catalog.Describe", func(db *kernel.Database, in describing) (Description, error) {
	d, err := in.describe(db)
	return d, users(err)
})

func (in describing) describe(db *kernel.Database) (d Description, err error) {
	p, err := prepare(db, in.Query)
	if err != nil {
		return d, err
	}
	err = p.overEmptyTables(in.Query.Relations, func() (err error) {
		d, err = p.description(in.Declared)
		return err
	})
	return d, err
}

// overEmptyTables lets a query of any Source be bound while some work is done.
func (p prepared) overEmptyTables(tables []Relation, work func() error) (err error) {
	if p.source == Tables {
		defer func() {
			for _, t := range tables {
				err = cmp.Or(err, p.Exec("DROP VIEW IF EXISTS main."+sqltext.Name(t.Name)))
			}
		}()
		for _, t := range tables {
			if _, err := p.Query(emptyView(t)); err != nil { // which is one statement, whatever a type's record says
				return err
			}
		}
	}
	return work()
}

func (p prepared) description(declared []uint32) (Description, error) {
	inferIn := func(tree syntax.Node) ([]string, error) { return p.inferParameters(tree, declared) }
	types, err := inferIn(p.tree.Clone())
	wide := slices.Clone(types)
	if err == nil && slices.Contains(declared, 0) {
		err = allowFractions(p, wide, inferIn)
	}
	if err != nil {
		return Description{}, err
	}
	d, err := p.correctedDescription(declared, wide)
	if err == nil || slices.Equal(wide, types) {
		return d, err
	}
	// Another use of a widened parameter may need an integer, as in make_date($1, 1, 1). Only such a parameter stays one.
	d, err = p.correctedDescription(declared, types)
	for i, narrow := range types {
		if err == nil && narrow != wide[i] {
			types[i] = wide[i]
			if wider, failure := p.correctedDescription(declared, types); failure == nil {
				d = wider
			} else {
				types[i] = narrow
			}
		}
	}
	return d, err
}

// correctedDescription tries other types for the operands of arithmetic, if the query does not bind with the given ones.
func (p prepared) correctedDescription(declared []uint32, types []string) (Description, error) {
	d, err := p.descriptionWith(p.kindsOf(declared, types))
	if err != nil {
		types = slices.Clone(types)
		correctOperands(p.tree, types)
		if corrected, failure := p.descriptionWith(p.kindsOf(declared, types)); failure == nil {
			return corrected, nil
		}
	}
	return d, err
}

func (p prepared) descriptionWith(kinds []value.Kind, needed []string) (d Description, err error) {
	d.Needed, d.OpenToLists = needed, openToLists(p.tree, len(kinds))
	for _, kind := range kinds {
		d.Parameters = append(d.Parameters, kind.OID())
	}
	sql, err := syntax.Print(p.Query, p.tree)
	if err != nil {
		return d, err
	}
	// A subquery has a type and no value yet, as a parameter does. Some places need a constant.
	for _, form := range []string{"SELECT NULL::%s", "NULL::%s"} {
		filled := fill(sql, func(i int) string { return fmt.Sprintf(form, kinds[i].For(needed[i], nil).SQL()) })
		if d.Columns, err = p.columns(filled); err == nil {
			break
		}
	}
	return d, err
}

func emptyView(t Relation) string {
	columns := make([]string, len(t.Columns))
	for i, c := range t.Columns {
		columns[i] = fmt.Sprintf("CAST(NULL AS %s) AS %s", c.Type, sqltext.Name(c.Name))
	}
	return fmt.Sprintf("CREATE VIEW main.%s AS SELECT %s", sqltext.Name(t.Name), strings.Join(columns, ", "))
}

// fill replaces each parameter, given its index from 0. The caller of Describe has counted them.
func fill(sql string, with func(int) string) string {
	filled, _ := sqltext.Bind(sql, func(name string) (string, error) {
		n, _ := strconv.Atoi(name)
		return with(n - 1), nil
	})
	return filled
}

// kindsOf gives the parameters' kinds, and DuckDB's types for those that the client has not declared.
func (p prepared) kindsOf(declared []uint32, types []string) (kinds []value.Kind, needed []string) {
	kinds, needed = make([]value.Kind, len(types)), make([]string, len(types))
	for i, typ := range types {
		if declared[i] != 0 && !value.KindOf(declared[i]).IsText() {
			kinds[i] = value.KindOf(declared[i])
			continue
		}
		if p.source == Catalog {
			typ = catalogType(typ)
		}
		kinds[i], needed[i] = value.Holding(typ), typ
	}
	p.tree.Any(func(n syntax.Node) bool {
		for _, operand := range n.Children("arguments") {
			if i := parameterIndex(operand.Child("expression")); i >= 0 && needed[i] == "DATE" {
				needed[i] = "" // so that it keeps its cast, without which DuckDB cannot choose a function
			}
		}
		return false
	})
	return kinds, needed
}

// inferParameters asks DuckDB for all the unknown types at once. It gives up at the first that it
// cannot settle, so each that is left is then tried alone, with NULL in the place of the others.
func (p prepared) inferParameters(tree syntax.Node, declared []uint32) ([]string, error) {
	types := make([]string, len(declared))
	for i, oid := range declared {
		if kind := value.KindOf(oid); !kind.IsText() {
			types[i] = kind.SQL()
		}
	}
	lists, err := p.simplify(tree, types)
	if err != nil {
		return nil, err
	}
	sql, err := syntax.Print(p.Query, tree)
	if err != nil {
		return nil, err
	}
	ask := func(open func(int) bool) {
		found, _ := p.ParameterTypes(fill(sql, func(i int) string { // describing the columns will report an error
			switch {
			case types[i] == "" && open(i):
				return fmt.Sprint("$p", i)
			case types[i] == "" || lists[i]:
				return "NULL"
			}
			return "NULL::" + types[i]
		}))
		for i := range types {
			if typ := found[fmt.Sprint("p", i)]; typ != "" && lists[i] {
				types[i] = typ + "[]"
			} else if typ != "" {
				types[i] = typ
			}
		}
	}
	ask(func(int) bool { return true })
	for i := range types {
		if types[i] == "" {
			ask(func(other int) bool { return other == i })
		}
	}
	for i := range lists {
		types[i] = cmp.Or(types[i], "VARCHAR[]")
	}
	return types, nil
}

// arithmetic lists the operators whose operands are usually of one type.
var arithmetic = syntax.Set("+ - * / // %")

// simplify rewrites the places where DuckDB infers no type for a parameter, and Postgres does. It
// turns x + $1 into coalesce(x, $1), and x = ANY($1) into x = $1. It says which parameters are such lists.
func (p prepared) simplify(tree syntax.Node, types []string) (lists map[int]bool, err error) {
	lists = map[int]bool{}
	isOpen := func(argument syntax.Node) bool {
		i := parameterIndex(argument.Child("expression"))
		return i >= 0 && types[i] == ""
	}
	tree.Any(func(n syntax.Node) bool {
		castSelected(tree, n)
		operands := n.Children("arguments")
		if list := anyOf(n); parameterIndex(list) >= 0 {
			lists[parameterIndex(list)] = true
			err = p.replace(n, "a = b", n.Child("child"), list)
		} else if arithmetic[n.Text("function_name")] && len(operands) == 2 && slices.ContainsFunc(operands, isOpen) {
			err = p.replace(n, "coalesce(a, b)", operands[0].Child("expression"), operands[1].Child("expression"))
		}
		return err != nil
	})
	return lists, err
}
