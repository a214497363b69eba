package plan

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// CheckFunction checks the name and the types of a new Python function, and spells those as DuckDB does.
func CheckFunction(ctx context.Context, pool *kernel.Pool, function ddl.Definition) (*ddl.Python, error) {
	return checkFunction(ctx, pool, function)
}

var checkFunction = contained("plan.CheckFunction", func(d *duck, function ddl.Definition) (*ddl.Python, error) {
	if err := d.checkSignature(function); err != nil {
		return nil, err
	}
	names := rel.Each(function.Parameters, func(p ddl.Parameter) string { return syntax.Fold(p.Name) })
	if len(rel.Merge(names)) < len(names) {
		return nil, fmt.Errorf("two parameters of %s have one name", function.Name)
	}
	f := function.Python
	casts := rel.Each(append(slices.Clip(f.Types), f.Returns), func(typ string) string { return "CAST(NULL AS " + typ + ")" })
	_, types, err := (&rel.Typist{Ask: d.ask}).Describe("SELECT " + strings.Join(casts, ", "))
	if err != nil {
		return nil, err
	}
	for _, typ := range types {
		if !reachesPython(typ) {
			return nil, fmt.Errorf("a Python function cannot take or return %s, which Arrow does not hold exactly; use VARCHAR or another plain type", typ)
		}
	}
	f.Types, f.Returns = types[:len(f.Types)], types[len(f.Types)]
	return f, nil
})

var arrowTypes = syntax.Set(`BOOLEAN FLOAT DOUBLE VARCHAR BLOB UUID JSON DATE TIME INTERVAL TIMESTAMP TIMESTAMP_S TIMESTAMP_MS TIMESTAMP_NS`)

func reachesPython(typ string) bool {
	if _, isList := sqltext.Element(typ); isList || strings.HasPrefix(typ, "STRUCT(") || strings.HasPrefix(typ, "MAP(") {
		return !sqltext.AnyInner(typ, func(inner string) bool { return !reachesPython(inner) })
	}
	return arrowTypes[typ] || rel.IsInteger(typ) || rel.IsDecimal(typ) || typ == "TIMESTAMP WITH TIME ZONE"
}
