package expand

import (
	"cmp"
	"fmt"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// python writes out a call of a Python function, in the form that package piece describes. Each argument is cast to its parameter's type.
func (e *expander) python(call syntax.Node, d ddl.Definition, arguments []syntax.Node, s scope) error {
	if e.uses++; e.uses > maxUses { // a parameter's default may call the function itself
		return refuse("the query calls functions and macros more than %d times", maxUses)
	}
	values, err := e.bind(d, arguments)
	if err != nil {
		return err
	}
	for _, p := range d.Parameters {
		err = cmp.Or(err, e.visit(values[syntax.Fold(p.Name)], s))
	}
	f, missing := e.pythonFunction(d)
	if err := cmp.Or(err, missing); err != nil {
		return err
	}
	casts := make([]string, len(d.Parameters))
	for i, typ := range d.Python.Types {
		casts[i] = fmt.Sprintf("CAST(NULL AS %s)", typ)
	}
	carried := carrier(d.Python.Returns)
	sql := f.Call(carried, casts)
	if carried != d.Python.Returns {
		sql = fmt.Sprintf("CAST(%s AS %s)", sql, d.Python.Returns)
	}
	written, err := e.expression(sql)
	if err != nil {
		return err
	}
	inner := written
	if inner.Text("class") == "CAST" {
		inner = inner.Child("child")
	}
	for i, argument := range inner.Children("arguments")[1:] {
		argument.Child("expression")["child"] = map[string]any(values[syntax.Fold(d.Parameters[i].Name)])
	}
	become(call, written)
	e.changed = true
	return nil
}

// pythonFunction looks up the function's environment. One that names none has the default, if there is one.
func (e *expander) pythonFunction(d ddl.Definition) (piece.PythonFunction, error) {
	p := d.Python
	environment, found := e.find(ddl.Environment, []string{""}, cmp.Or(p.Environment, ddl.DefaultEnvironment))
	if !found && p.Environment != "" {
		return piece.PythonFunction{}, refuse("function %s needs the environment %s, which does not exist; make it with `braid environment add %[2]s`", d.Key(), p.Environment)
	}
	return piece.PythonFunction{Name: d.Key().String(), Handler: p.Handler, Source: p.Source, Environment: piece.Owner(environment.Build),
		Strict: p.Strict, Deterministic: p.Deterministic, Patience: p.Patience}, nil
}

// carriers has the types that Arrow lacks, and those in which a handler gives their values.
var carriers = map[string]string{"UUID": "VARCHAR", "JSON": "VARCHAR", "HUGEINT": "DECIMAL(38,0)"}

func carrier(typ string) string { return cmp.Or(carriers[typ], sqltext.WithInner(typ, carrier)) }

// refuseWrittenOut keeps a query from running code that no statement has defined, or in an environment that the job does not hold.
func refuseWrittenOut(call syntax.Node) error {
	if name := syntax.Fold(call.Text("function_name")); strings.HasPrefix(name, piece.PythonPrefix) {
		return refuse("a query may not call %s() itself; define the function with CREATE FUNCTION", name)
	}
	return nil
}
