package house

import (
	"go/ast"
	"go/types"
	"path"
	"slices"
	"strings"
	"testing"
)

const mostMethods = 50

// largeTypes have more methods than that. A function that takes a pointer to a type of its own package counts as a method,
// or a limit could be met by turning methods into functions. The limits may only fall: give new work a type of its own.
var largeTypes = map[string]int{
	"client.Client":                     71,
	"internal/decide/await.Calendar":    55,
	"internal/decide/lead.Lead":         51,
	"internal/ledger.Ledger":            126,
	"internal/ledger.txn":               85,
	"internal/ledger/tabledb.Ledger":    60,
	"internal/ledger/tabledb.Table":     55,
	"internal/mesh.Mesh":                113,
	"internal/plan/bind.block":          74,
	"internal/plan/split.splitter":      76,
	"internal/serve/membership.Manager": 83,
	"internal/serve/pgwire.session":     63,
	"internal/serve/service.Service":    150,
	"internal/storage/store.Store":      88,
}

func TestTypesHaveFewMethods(t *testing.T) {
	methods := map[string]int{}
	for _, s := range sources(t) {
		for _, declaration := range s.Decls {
			if f, ok := declaration.(*ast.FuncDecl); ok && !s.isTest() {
				for _, name := range handles(f) {
					methods[path.Dir(s.path)+"."+name]++
				}
			}
		}
	}
	for name, n := range methods {
		if most := max(mostMethods, largeTypes[name]); n > most {
			t.Errorf("%s has %d methods; the most is %d", name, n, most)
		}
	}
	for name, most := range largeTypes {
		if methods[name] < most {
			t.Errorf("%s is down to %d methods; lower its limit, so that it stays there", name, methods[name])
		}
	}
}

// handles names a method's receiver, or the types of its own package to which a plain function takes a pointer.
func handles(f *ast.FuncDecl) (names []string) {
	if f.Recv != nil {
		return []string{receiver(f)}
	}
	for _, parameter := range f.Type.Params.List {
		if pointer, ok := parameter.Type.(*ast.StarExpr); ok {
			if name, ok := pointer.X.(*ast.Ident); ok && !slices.Contains(names, name.Name) {
				names = append(names, name.Name)
			}
		}
	}
	return names
}

// The compiler would refuse these imports only while the packages above happen to import the ones below.
func TestTablesKnowNothingOfJobs(t *testing.T) {
	barred := map[string][]string{
		"internal/ledger/tabledb": {"braid/internal/ledger"},
		"internal/ledger/core":    {"braid/internal/ledger", "braid/internal/ledger/tabledb"},
	}
	for _, s := range sources(t) {
		for _, imported := range s.imports() {
			if !s.isTest() && slices.Contains(barred[path.Dir(s.path)], imported) {
				t.Errorf("%s imports %s, which is above it", s.path, imported)
			}
		}
	}
}

func receiver(f *ast.FuncDecl) string {
	return strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*")
}

// The compiler keeps a lead's fields from packages schedule and explain. This shuts the other ways in (rule 7).
func TestALeadIsOnlyReadThroughItsView(t *testing.T) {
	// Whoever has one of these can change a lead.
	barred := map[string][]string{"internal/decide/lead/schedule": {"Lead", "New"}, "internal/decide/lead/explain": {"Lead", "New", "Proposals"}}
	seen := 0
	for _, s := range sources(t) {
		if !strings.HasPrefix(s.path, "internal/decide/lead/") || s.isTest() {
			continue
		}
		dir := path.Dir(s.path)
		ast.Inspect(s.File, func(node ast.Node) bool {
			if e, ok := node.(*ast.SelectorExpr); ok {
				if types.ExprString(e.X) == "lead" && slices.Contains(barred[dir], e.Sel.Name) {
					t.Errorf("%v: this package may not name lead.%s", files.Position(e.Pos()), e.Sel.Name)
				}
				if dir == "internal/decide/lead" && e.Sel.Name == "Note" {
					t.Errorf("%v: the rules may not depend on the scheduler's notes", files.Position(e.Pos()))
				}
			}
			return true
		})
		if dir == "internal/decide/lead" {
			seen += checkViewed(t, s)
		}
	}
	if seen != len(viewed) {
		t.Errorf("found %d of the types %v", seen, viewed)
	}
}

// viewed are the types of package lead that a View leads to.
var viewed = []string{"View", "Node", "Job", "Stage", "Work", "TaskRun"}

// checkViewed demands that those types export no field but Note, and no method outside view.go, where
// nothing is assigned to a field. It returns how many of them the file declares.
func checkViewed(t *testing.T, s source) (declared int) {
	inView := path.Base(s.path) == "view.go"
	ast.Inspect(s.File, func(node ast.Node) bool {
		var written []ast.Expr
		switch node := node.(type) {
		case *ast.TypeSpec:
			if fields, ok := node.Type.(*ast.StructType); ok && slices.Contains(viewed, node.Name.Name) {
				declared++
				for _, field := range fields.Fields.List {
					if slices.ContainsFunc(field.Names, func(name *ast.Ident) bool { return name.IsExported() && name.Name != "Note" }) {
						t.Errorf("%v: a scheduler could change this field", files.Position(field.Pos()))
					}
				}
			}
		case *ast.FuncDecl:
			if !inView && node.Recv != nil && node.Name.IsExported() && slices.Contains(viewed, receiver(node)) {
				t.Errorf("%v: a scheduler could call %s; move it to view.go if it only reads", files.Position(node.Pos()), node.Name)
			}
		case *ast.AssignStmt:
			written = node.Lhs
		case *ast.IncDecStmt:
			written = []ast.Expr{node.X}
		}
		for _, e := range written {
			if to, _, _ := strings.Cut(types.ExprString(e), "["); inView && strings.Contains(to, ".") {
				t.Errorf("%v: a view changes nothing", files.Position(e.Pos()))
			}
		}
		return true
	})
	return declared
}
