package plan

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/ddl"
	"braid/internal/kernel"
	"braid/internal/plan/expand"
	"braid/internal/plan/syntax"
)

// Expand replaces the views, macros and schemas in a query. All else in this package takes the query that it gives.
func Expand(ctx context.Context, pool *kernel.Pool, req expand.Request) (expand.Result, error) {
	return expandQuery(ctx, pool, req)
}

var expandQuery = contained("plan.Expand", func(d *duck, req expand.Request) (expand.Result, error) {
	return expand.Query(d.ask, req)
})

// Names is Tables without the check, for a query that has yet to be given its parameters.
func Names(ctx context.Context, pool *kernel.Pool, sql string) ([]string, error) {
	return listNames(ctx, pool, sql)
}

var listNames = contained("plan.Names", func(d *duck, sql string) ([]string, error) {
	tree, err := syntax.Parse(d.ask, sql)
	if err != nil {
		return nil, err
	}
	syntax.RenameSchema(tree)
	return tableNames(tree), nil
})

// CheckMacro has DuckDB bind a new macro over empty tables, and refuses what it does. That includes a column
// which the macro does not have, and would take from its caller. The query is the macro's own, expanded.
func CheckMacro(ctx context.Context, pool *kernel.Pool, macro ddl.Definition, q Query) error {
	_, err := checkMacro(ctx, pool, newMacro{macro, q})
	return err
}

type newMacro struct {
	Macro ddl.Definition
	Query Query
}

var checkMacro = contained("plan.CheckMacro", func(d *duck, in newMacro) (struct{}, error) {
	return struct{}{}, d.checkMacro(in.Macro, in.Query)
})

func (d *duck) checkMacro(macro ddl.Definition, q Query) error {
	if err := d.checkSignature(macro); err != nil {
		return err
	}
	_, sql, err := parse(d, q.SQL)
	if err != nil {
		return err
	}
	_, err = d.askAfter(emptyViews(q.Tables)+emptyRejects(q.Tables, sql), "CREATE OR REPLACE MACRO braid_macro"+macro.Signature()+" AS "+macro.Body(sql))
	return err
}

func (d *duck) checkSignature(macro ddl.Definition) error {
	// A macro is found before a function, and is everyone's. One named sum would change all users' answers.
	taken, err := d.ask("SELECT 1 FROM duckdb_functions() WHERE internal AND lower(function_name) = $1::VARCHAR "+
		"UNION ALL SELECT 1 FROM duckdb_keywords() WHERE keyword_category <> 'unreserved' AND keyword_name = $1::VARCHAR", syntax.Fold(macro.Name))
	if err != nil {
		return err
	} else if len(taken) > 0 || slices.Contains(parserFunctions, syntax.Fold(macro.Name)) {
		return fmt.Errorf("%s is one of DuckDB's functions or keywords; give the macro another name", macro.Name)
	}
	for _, p := range macro.Parameters {
		if p.Default == "" {
			continue
		}
		tree, _, err := parse(d, "SELECT ("+p.Default+"\n)")
		if err != nil {
			return err
		}
		// A signature is shown to all users, and no grant follows a table that it names.
		if tree.Any(func(n syntax.Node) bool { return n.Text("class") == "SUBQUERY" }) {
			return fmt.Errorf("the default of parameter %s has a subquery; give it a constant, and pass that value in the call", p.Name)
		}
	}
	return nil
}

// parserFunctions are written as calls, but are in neither of DuckDB's lists.
var parserFunctions = []string{"if", "ifnull", "unlist", "date", "construct_array", "current_date", "current_time", "current_timestamp"}
