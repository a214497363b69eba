// Package syntax holds DuckDB's syntax tree of a query, and says whether braid
// may run it.
//
// DuckDB parses and prints; this package only reads and rewrites the JSON in
// between. A tree that passed Check reads nothing but tables, and after
// Readings.Fix it gives the same rows on every node at any time.
package syntax

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/sqltext"
)

// Ask runs a statement in an empty DuckDB, and gives its rows as text.
type Ask func(sql string, args ...string) ([][]string, error)

// A Refusal is an error in the user's SQL, in words for that user.
type Refusal struct{ Reason string }

func (r *Refusal) Error() string { return r.Reason }

// A Node is one object of the tree. Reading a field that it lacks gives a zero.
type Node map[string]any

// Text reads a string field.
func (n Node) Text(field string) string {
	text, _ := n[field].(string)
	return text
}

// Flag reads a boolean field.
func (n Node) Flag(field string) bool { return n[field] == true }

// Child reads an object field.
func (n Node) Child(field string) Node {
	child, _ := n[field].(map[string]any)
	return child
}

// List reads an array field.
func (n Node) List(field string) []any {
	list, _ := n[field].([]any)
	return list
}

// Children reads an array of objects.
func (n Node) Children(field string) (children []Node) {
	for _, item := range n.List(field) {
		child, _ := item.(map[string]any)
		children = append(children, child)
	}
	return children
}

// Texts reads an array of strings.
func (n Node) Texts(field string) (texts []string) {
	for _, item := range n.List(field) {
		texts = append(texts, fmt.Sprint(item))
	}
	return texts
}

// Walk visits n and all below it, in a fixed order, parents first. It does not
// go below a node for which visit returns false.
func (n Node) Walk(visit func(Node) bool) {
	if n != nil && visit(n) {
		for _, field := range slices.Sorted(maps.Keys(n)) {
			walk(n[field], visit)
		}
	}
}

func walk(value any, visit func(Node) bool) {
	switch v := value.(type) {
	case map[string]any:
		Node(v).Walk(visit)
	case []any:
		for _, item := range v {
			walk(item, visit)
		}
	}
}

// Any reports whether n or a node below it passes the test.
func (n Node) Any(test func(Node) bool) (found bool) {
	n.Walk(func(m Node) bool {
		found = found || test(m)
		return !found
	})
	return found
}

// Clone copies the whole tree.
func (n Node) Clone() Node { return clone(map[string]any(n)).(map[string]any) }

func clone(value any) any {
	switch v := value.(type) {
	case map[string]any:
		fields := make(map[string]any, len(v))
		for field, item := range v {
			fields[field] = clone(item)
		}
		return fields
	case []any:
		items := make([]any, len(v))
		for i, item := range v {
			items[i] = clone(item)
		}
		return items
	}
	return value
}

// Parse returns the query node of one SELECT, and refuses anything else.
func Parse(ask Ask, sql string) (Node, error) {
	if strings.ContainsRune(sql, 0) {
		return nil, &Refusal{"the SQL holds a NUL byte; write chr(0) instead"}
	}
	if err := refuseStatement(sql); err != nil {
		return nil, err
	}
	rows, err := ask("SELECT json_serialize_sql($1::VARCHAR)", sql)
	if err != nil {
		return nil, fmt.Errorf("parse the query: %w", err)
	}
	decoder := json.NewDecoder(strings.NewReader(rows[0][0]))
	decoder.UseNumber() // positions may be 2^64-1
	var reply Node
	if err := decoder.Decode(&reply); err != nil {
		return nil, &Refusal{"the query is nested too deeply to plan: " + err.Error()}
	}
	statements := reply.Children("statements")
	switch {
	case reply.Text("error_type") == "parser":
		return nil, &Refusal{"Parser Error: " + reply.Text("error_message") + point(sql, reply["position"])}
	case reply.Flag("error"):
		return nil, &Refusal{"a job is one SELECT, and DuckDB reads this as something more. A PIVOT is one SELECT only if it lists its values with IN"}
	case len(statements) != 1:
		return nil, &Refusal{fmt.Sprintf("a job is one SELECT, and this is %d statements", len(statements))}
	}
	return statements[0].Child("node"), nil
}

// point shows a byte position in the SQL the way DuckDB does.
func point(sql string, position any) string {
	at, err := strconv.Atoi(fmt.Sprint(position))
	if err != nil || at < 0 || at > len(sql) {
		return ""
	}
	start := strings.LastIndexByte(sql[:at], '\n') + 1
	line, _, _ := strings.Cut(sql[start:], "\n")
	label := fmt.Sprintf("LINE %d: ", strings.Count(sql[:at], "\n")+1)
	return "\n\n" + label + line + "\n" + strings.Repeat(" ", len([]rune(label+sql[start:at]))) + "^"
}

// Fold is the form in which DuckDB compares names.
func Fold(name string) string { return sqltext.Fold(name) }

// Set makes a set of the words in a text.
func Set(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// Conjuncts breaks a condition, which may be absent, into those that must all hold.
func Conjuncts(n Node) (conds []Node) {
	switch {
	case n == nil:
		return nil
	case n.Text("type") != "CONJUNCTION_AND":
		return []Node{n}
	}
	for _, child := range n.Children("children") {
		conds = append(conds, Conjuncts(child)...)
	}
	return conds
}

// MentionsCollation reports whether a node gives a value or a type a collation.
func MentionsCollation(n Node) bool {
	return n.Text("class") == "COLLATE" || Fold(n.Text("alias")) == "collation"
}
