// Package house checks the rules that hold for the whole tree.
package house

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// layers lists the packages from the top down; a sub-package goes with its
// parent. A package may import those on its own line and below.
var layers = [][]string{
	{"cmd"},
	{"lab", "sim"},
	{"node"},
	{"web", "pgwire", "flight"},
	{"service"},
	{"survey", "membership", "slicer", "compact", "publish", "fold", "direct", "follow", "environment"},
	{"driver", "site", "keep", "wan", "load", "deal", "lists", "attach", "auth"},
	{"plan", "job", "lead", "budget"},
	{"ledger", "store", "kernel", "origin", "lake"},
	{"mesh", "homes", "client", "render"},
	{"slicing", "order", "replica", "splitlist", "permit", "access", "await", "waves", "intact", "gauge", "place", "sample", "forecast"},
	{"pki", "api"},
	{"piece", "partition", "period", "fair", "crash", "durable", "sqltext", "ddl", "textfile", "fileformat", "drift"},
	{"ctxtime", "readsum", "codec", "running", "host", "look", "bundle", "lazy", "shell"},
}

// pure packages decide: they have no clock, socket, file, goroutine or chance,
// so that the simulator can replay them.
var pure = []string{"slicing", "sqltext", "piece", "partition", "period", "permit", "access", "await", "waves", "intact", "sample", "order", "place", "homes", "gauge", "job", "lead", "replica", "forecast"}

var (
	impureImports = []string{"context", "crypto/rand", "io/fs", "log", "math/rand", "net", "os", "runtime", "sync", "syscall"}
	clockCalls    = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"}
)

const (
	mostFileLines     = 800
	mostFunctionLines = 70
)

// A source is one hand-written Go file.
type source struct {
	*ast.File
	path string // from the module's root
}

func (s source) isTest() bool { return strings.HasSuffix(s.path, "_test.go") }

func (s source) imports() (paths []string) {
	for _, spec := range s.Imports {
		path, _ := strconv.Unquote(spec.Path.Value)
		paths = append(paths, path)
	}
	return paths
}

// family is the top-most package that a path of the module lies in.
func family(path string) string {
	name, rest, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, "braid/"), "internal/"), "/")
	if slices.Contains([]string{"serve", "run", "storage", "source", "decide", "base"}, name) {
		name, _, _ = strings.Cut(rest, "/")
	}
	return name
}

var files = token.NewFileSet()

var parse = sync.OnceValues(func() (all []source, err error) {
	const root = "../../"
	for _, top := range []string{"api", "client", "cmd", "internal"} {
		err := filepath.WalkDir(root+top, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.Contains(path, "/testdata/") {
				return err
			}
			file, err := parser.ParseFile(files, path, nil, parser.ParseComments)
			if err == nil && !ast.IsGenerated(file) {
				all = append(all, source{file, path[len(root):]})
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
})

func sources(t *testing.T) []source {
	all, err := parse()
	if err != nil || len(all) == 0 {
		t.Fatalf("found %d files: %v", len(all), err)
	}
	return all
}

func depth(path string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, family(path)) })
}

func TestImportsPointDownwards(t *testing.T) {
	for _, s := range sources(t) {
		if s.isTest() {
			continue
		}
		if depth(s.path) < 0 {
			t.Errorf("%s: give %s its place in layers", s.path, family(s.path))
		}
		for _, imported := range s.imports() {
			if strings.HasPrefix(imported, "braid/") && depth(imported) >= 0 && depth(imported) < depth(s.path) {
				t.Errorf("%s imports %s, which is above it", s.path, imported)
			}
		}
	}
}

func TestDecidersArePure(t *testing.T) {
	for _, s := range sources(t) {
		if s.isTest() || !slices.Contains(pure, family(s.path)) {
			continue
		}
		for _, imported := range s.imports() {
			impure := slices.ContainsFunc(impureImports, func(top string) bool { return strings.HasPrefix(imported+"/", top+"/") })
			if impure || strings.HasPrefix(imported, "braid/") && !slices.Contains(pure, family(imported)) {
				t.Errorf("%s imports %s", s.path, imported)
			}
		}
		ast.Inspect(s.File, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.GoStmt, *ast.ChanType:
				t.Errorf("%v: a decider has no goroutines or channels", files.Position(node.Pos()))
			case *ast.SelectorExpr:
				if from, ok := node.X.(*ast.Ident); ok && from.Name == "time" && slices.Contains(clockCalls, node.Sel.Name) {
					t.Errorf("%v: a decider is told the time", files.Position(node.Pos()))
				}
			}
			return true
		})
	}
}

func TestFilesAndFunctionsAreShort(t *testing.T) {
	lines := func(from, to token.Pos) int { return files.Position(to).Line - files.Position(from).Line + 1 }
	for _, s := range sources(t) {
		if n := lines(s.FileStart, s.End()); n > mostFileLines {
			t.Errorf("%s has %d lines; the most is %d", s.path, n, mostFileLines)
		}
		for _, declaration := range s.Decls {
			if f, ok := declaration.(*ast.FuncDecl); ok && lines(f.Pos(), f.End()) > mostFunctionLines {
				t.Errorf("%s: %s has %d lines; the most is %d", s.path, f.Name, lines(f.Pos(), f.End()), mostFunctionLines)
			}
		}
	}
}

func TestEachPackageOpensWithItsContract(t *testing.T) {
	documented := map[string]bool{}
	for _, s := range sources(t) {
		if dir := path.Dir(s.path); !s.isTest() {
			documented[dir] = documented[dir] || s.Doc != nil
		}
	}
	for dir, ok := range documented {
		if !ok {
			t.Errorf("%s has no package comment", dir)
		}
	}
}
