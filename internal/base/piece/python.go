package piece

// A call of a Python function is written out in a job's SQL with all that decides its values: the code, and the id of its
// environment, which is never reused. So whatever is named by its SQL, as a stage, a slice or a shared map is,
// gets another name when the function or its environment is replaced (journal/python-functions.md).
//
//	braid_python_<the result's type, in hex>('<the function, in base64>', argument, ...)
//
// The type is in the name because DuckDB's C interface fixes a function's type when it is registered. The function is
// encoded so that nothing which searches SQL can mistake Python for it.

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// PythonPrefix begins the name of every such call.
const PythonPrefix = "braid_python_"

// A PythonFunction is all that a node needs to call one.
type PythonFunction struct {
	Name    string `json:"name"`
	Handler string `json:"handler"`
	Source  string `json:"source"`
	// Environment is empty for the packages that are installed on the node.
	Environment Owner `json:"environment,omitempty"`
	// Strict gives NULL for a row with a NULL argument, and keeps that row from the handler.
	Strict bool `json:"strict,omitempty"`
	// Deterministic is its author's promise that equal arguments give equal values, in any job.
	Deterministic bool `json:"deterministic,omitempty"`
	// Patience is how long one call may take. 0 is ten minutes.
	Patience time.Duration `json:"patience,omitempty"`
}

// Call gives the SQL that calls the function, and takes its values to be of the given type.
func (f PythonFunction) Call(result string, arguments []string) string {
	encoded, _ := json.Marshal(f) // strings, numbers and booleans cannot fail
	return fmt.Sprintf("%s%x('%s', %s)", PythonPrefix, result, base64.StdEncoding.EncodeToString(encoded), strings.Join(arguments, ", "))
}

// DecodePython reads a call's first argument.
func DecodePython(literal string) (f PythonFunction, err error) {
	encoded, err := base64.StdEncoding.DecodeString(literal)
	if err == nil {
		err = json.Unmarshal(encoded, &f)
	}
	return f, err
}

var (
	pythonName = regexp.MustCompile(PythonPrefix + `([0-9a-f]+)`)
	pythonCall = regexp.MustCompile(PythonPrefix + `[0-9a-f]+\('([A-Za-z0-9+/=]+)', `)
)

// PythonResults gives the result's type for each name by which SQL calls Python.
func PythonResults(sql string) map[string]string {
	if !strings.Contains(sql, PythonPrefix) {
		return nil
	}
	types := map[string]string{}
	for _, found := range pythonName.FindAllStringSubmatch(sql, -1) {
		if typ, err := hex.DecodeString(found[1]); err == nil {
			types[found[0]] = string(typ)
		}
	}
	return types
}

// PythonCalls are the functions that some SQL calls, once for each call.
type PythonCalls []PythonFunction

// PythonIn finds the calls in pieces of SQL.
func PythonIn(sql ...string) (calls PythonCalls) {
	for _, text := range sql {
		if !strings.Contains(text, PythonPrefix) {
			continue
		}
		for _, found := range pythonCall.FindAllStringSubmatch(text, -1) {
			if f, err := DecodePython(found[1]); err == nil {
				calls = append(calls, f)
			}
		}
	}
	return calls
}

// Python finds the calls that the side's map makes.
func (s Side) Python() PythonCalls {
	sql := []string{s.Map}
	for _, term := range s.Key {
		sql = append(sql, term.Expr)
	}
	return PythonIn(sql...)
}

// CallsPython reports whether any of the stage's tasks may.
func (s *Stage) CallsPython() bool {
	return strings.Contains(s.Reduce, PythonPrefix) || slices.ContainsFunc(s.Sides, func(side Side) bool { return strings.Contains(side.Map, PythonPrefix) })
}

// MayVary reports whether another job could get other values from the same rows.
func (calls PythonCalls) MayVary() bool { return calls.Varying() > 0 }

// Varying counts the calls of functions that are not declared deterministic.
func (calls PythonCalls) Varying() (count int) {
	for _, f := range calls {
		if !f.Deterministic {
			count++
		}
	}
	return count
}

// Environments lists those that the calls need, each once.
func (calls PythonCalls) Environments() (ids []Owner) {
	for _, f := range calls {
		if f.Environment != "" && !slices.Contains(ids, f.Environment) {
			ids = append(ids, f.Environment)
		}
	}
	return ids
}

// WithPythonNames is for people. It calls each function in some SQL by its name.
func WithPythonNames(sql string) string {
	return pythonCall.ReplaceAllStringFunc(sql, func(call string) string {
		if calls := PythonIn(call); len(calls) == 1 {
			return calls[0].Name + "("
		}
		return call
	})
}
