package house

import (
	"go/ast"
	"go/types"
	"path"
	"slices"
	"strings"
	"testing"
)

const jobRules = "internal/decide/job/rules"

// The compiler keeps a job's state from all packages but job/rules. This shuts the other ways in (rule 7).
func TestOnlyTheDriverCanChangeAJob(t *testing.T) {
	for _, s := range sources(t) {
		if dir := path.Dir(s.path); dir == "internal/decide/job" || dir == jobRules || !slices.Contains(s.imports(), "braid/"+jobRules) {
			continue
		}
		ast.Inspect(s.File, func(node ast.Node) bool {
			if e, ok := node.(*ast.SelectorExpr); ok && slices.Contains([]string{"rules.Job", "rules.New"}, types.ExprString(e)) {
				t.Errorf("%v: this package may have a rules.View, but no %s", files.Position(e.Pos()), types.ExprString(e))
			}
			return true
		})
	}
}

func TestAJobsRulesStandAlone(t *testing.T) {
	// Whoever wants to be sure of the promises must read all of the package, and what it imports.
	const mostLines = 1450
	allowed, lines := []string{"braid/internal/base/piece", "braid/internal/decide/order", "braid/internal/decide/sample"}, 0
	for _, s := range sources(t) {
		if path.Dir(s.path) != jobRules || s.isTest() {
			continue
		}
		lines += files.Position(s.End()).Line
		for _, imported := range s.imports() {
			if strings.HasPrefix(imported, "braid/") && !slices.Contains(allowed, imported) {
				t.Errorf("%s imports %s", s.path, imported)
			}
		}
		ast.Inspect(s.File, func(node ast.Node) bool {
			checkJobsView(t, node, path.Base(s.path) == "view.go")
			return true
		})
	}
	if lines == 0 || lines > mostLines {
		t.Errorf("%s has %d lines; the most is %d, so keep tuning out of it", jobRules, lines, mostLines)
	}
}

// checkJobsView demands that the types which a view leads to export no field, and no method outside
// view.go. There nothing is assigned to a field, and no field of theirs is handed out that could be written through.
func checkJobsView(t *testing.T, node ast.Node, inView bool) {
	viewed, shared := []string{"View", "Stage", "exchange", "Group"}, []string{"sites", "stages", "sources", "feed", "shares", "layout", "groups", "held", "part", "Bounds", "Runs"}
	var written []ast.Expr
	switch node := node.(type) {
	case *ast.TypeSpec:
		if fields, ok := node.Type.(*ast.StructType); ok && slices.Contains(viewed, node.Name.Name) {
			for _, field := range fields.Fields.List {
				if slices.ContainsFunc(field.Names, (*ast.Ident).IsExported) {
					t.Errorf("%v: a router could change this field", files.Position(field.Pos()))
				}
			}
		}
	case *ast.FuncDecl:
		if !inView && node.Recv != nil && node.Name.IsExported() && slices.Contains(viewed, receiver(node)) {
			t.Errorf("%v: a router could call %s; move it to view.go if it only reads", files.Position(node.Pos()), node.Name)
		}
	case *ast.ReturnStmt:
		for _, result := range node.Results {
			if e, ok := result.(*ast.SelectorExpr); ok && inView && slices.Contains(shared, e.Sel.Name) {
				t.Errorf("%v: a router could write through %s; return a copy", files.Position(e.Pos()), e.Sel.Name)
			}
		}
	case *ast.AssignStmt:
		written = node.Lhs
	case *ast.IncDecStmt:
		written = []ast.Expr{node.X}
	}
	for _, e := range written {
		if _, local := e.(*ast.Ident); inView && !local {
			t.Errorf("%v: a view changes nothing", files.Position(e.Pos()))
		}
	}
}
