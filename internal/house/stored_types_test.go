package house

// This file finds the types that braid stores as CBOR, by type-checking the tree and following the calls that store them.

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/importer"
	"go/types"
	"path"
	"strings"
	"testing"
)

// storingCalls names the functions that store or read a value, and which of their arguments it is.
var storingCalls = map[string]int{
	"braid/internal/ledger/kv.Encode":                   0,
	"braid/internal/ledger/kv.EncodeReadable":           0,
	"braid/internal/ledger/kv.Decode":                   1,
	"braid/internal/ledger/tabledb.decodeSources":       3,
	"braid/internal/ledger/kv.Putting":                  1,
	"(*braid/internal/ledger/kv.Txn).Put":               1,
	"(*braid/internal/ledger/kv.Txn).Get":               1,
	"(*braid/internal/ledger/core.Ledger).Stage":        2,
	"(*braid/internal/ledger/core.Ledger).ReadBlob":     3,
	"braid/internal/base/splitlist.marshal":             0,
	"braid/internal/base/splitlist.compress":            0,
	"(braid/internal/base/codec.Codec).UnmarshalStored": 3,
}

// A checker type-checks braid's own packages. It knows few others, and it ignores the errors that follow.
type checker struct {
	files    map[string][]*ast.File
	packages map[string]*types.Package
	info     types.Info
}

func (c *checker) Import(name string) (*types.Package, error) {
	if c.packages[name] == nil && c.files[name] != nil {
		config := types.Config{Importer: c, FakeImportC: true, Error: func(error) {}}
		c.packages[name], _ = config.Check(name, files, c.files[name], &c.info)
	}
	if c.packages[name] == nil {
		return nil, fmt.Errorf("%s is not braid's", name)
	}
	return c.packages[name], nil
}

// storedTypes gives the type of each value that is stored whole, such as a ledger record.
func storedTypes(t *testing.T) (stored []types.Type) {
	c := checker{files: map[string][]*ast.File{}, packages: map[string]*types.Package{}}
	for _, name := range []string{"time", "crypto/sha256"} {
		var err error
		if c.packages[name], err = importer.Default().Import(name); err != nil {
			t.Fatal(err)
		}
	}
	c.info = types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}, Instances: map[*ast.Ident]types.Instance{}}
	for _, s := range sources(t) {
		dir, name := path.Split(s.path)
		if built, _ := build.Default.MatchFile("../../"+dir, name); built && !s.isTest() && strings.HasPrefix(dir, "internal/") {
			c.files[path.Join("braid", dir)] = append(c.files[path.Join("braid", dir)], s.File)
		}
	}
	for name, all := range c.files {
		_, _ = c.Import(name) // it fails only for others' packages
		for _, file := range all {
			ast.Inspect(file, func(node ast.Node) bool {
				if found := c.storedBy(node); found != nil {
					stored = append(stored, found)
				}
				return true
			})
		}
	}
	return stored
}

func (c *checker) storedBy(node ast.Node) types.Type {
	switch node := node.(type) {
	case *ast.Ident:
		if f, ok := c.info.Uses[node].(*types.Func); ok && f.Name() == "NewCollection" {
			return c.info.Instances[node].TypeArgs.At(0)
		}
	case *ast.CallExpr:
		name, _ := node.Fun.(*ast.Ident)
		if selector, ok := node.Fun.(*ast.SelectorExpr); ok {
			name = selector.Sel
		}
		if f, ok := c.info.Uses[name].(*types.Func); ok {
			if argument, stores := storingCalls[f.FullName()]; stores {
				return c.info.TypeOf(node.Args[argument])
			}
		}
	}
	return nil
}
