package syntax

// Braid checks a tree, and runs the text that DuckDB prints of it. DuckDB's printer was not written for
// hostile input: it leaves some names without their quotes, so that a name can come out as SQL of its own.
// So nothing is printed that is known to come out wrongly, and the text is parsed and checked again.

import (
	"encoding/json"
	"fmt"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
)

// Print turns a query node back into SQL. That SQL is one SELECT, and it reads no table
// that the tree does not, and does nothing to which Check objects that the tree does not.
func Print(ask Ask, query Node) (string, error) {
	if err := refuseUnquoted(query); err != nil {
		return "", err
	}
	sql, err := printWithFields(ask, query)
	if err != nil {
		return "", err
	}
	printed, err := Parse(ask, sql)
	if err != nil {
		return "", err
	}
	allowed := map[string]bool{"": true}
	query.Walk(func(n Node) bool {
		allowed[reach(n)] = true
		return true
	})
	if printed.Any(func(n Node) bool { return !allowed[reach(n)] }) {
		return "", &Refusal{"DuckDB does not print this query as it was written; use simpler names in it, and please report this as a bug in braid"}
	}
	return sql, nil
}

// reach describes what a node reads or does beyond computing a value. It is empty for most nodes.
func reach(n Node) string {
	what := objection(n)
	if namesTable(n) {
		return Fold(fmt.Sprintf("table %q.%q", n.Text("schema_name"), n.Text("table_name")))
	} else if what == "" {
		return ""
	}
	return Fold(n.Text("schema")) + ": " + what
}

var (
	plainName     = lazy.Regexp(`^\w+$`)
	plainOperator = lazy.Regexp("^[-+*/<>=~!@#%^&|?`\\w]+$")
)

// refuseUnquoted refuses a name that needs quotes in a place where DuckDB prints none. No such function or operator exists.
func refuseUnquoted(query Node) (err error) {
	query.Any(func(n Node) bool {
		switch name := n.Text("function_name"); {
		case n.Text("class") == "WINDOW" && !plainName.MatchString(name):
			err = &Refusal{fmt.Sprintf("there is no window function named %.80q", name)}
		case n.Flag("is_operator") && !plainOperator.MatchString(name):
			err = &Refusal{fmt.Sprintf("there is no operator %.80q; write an operator without a schema", name)}
		case n.Text("class") == "PARAMETER" && !plainName.MatchString(n.Text("identifier")):
			err = &Refusal{"a parameter's name may have only letters, digits and _"}
		}
		return err != nil
	})
	return err
}

// printWithFields writes the name in (x)."it's" itself, since DuckDB would double the apostrophe.
func printWithFields(ask Ask, query Node) (string, error) {
	fieldOf := func(n Node) Node {
		if operands := n.Children("children"); n.Text("type") == "STRUCT_EXTRACT" && len(operands) == 2 {
			return operands[1].Child("literal")
		}
		return nil
	}
	isAwkward := func(n Node) bool { return strings.Contains(fieldOf(n).Text("text"), "'") }
	sql, err := deserialize(ask, query)
	if err != nil || !query.Any(isAwkward) {
		return sql, err
	}
	mark := "field "
	for strings.Contains(sql, mark) {
		mark += strings.Repeat(" ", len(mark))
	}
	var names []string
	query = query.Clone()
	query.Walk(func(n Node) bool {
		if isAwkward(n) {
			standIn := fmt.Sprint(mark, len(names))
			names = append(names, sqltext.Name(standIn), sqltext.Name(fieldOf(n).Text("text")))
			fieldOf(n)["text"] = standIn
		}
		return true
	})
	sql, err = deserialize(ask, query)
	return strings.NewReplacer(names...).Replace(sql), err
}

// deserialize gives DuckDB's own text for a tree, which is not safe to run.
func deserialize(ask Ask, query Node) (string, error) {
	text, err := json.Marshal(Node{"error": false, "statements": []Node{{"node": query}}})
	if err != nil {
		return "", fmt.Errorf("print the query: %w", err)
	}
	rows, err := ask("SELECT json_deserialize_sql($1::VARCHAR::JSON)", string(text))
	if err != nil {
		return "", fmt.Errorf("print the query: %w", err)
	}
	return rows[0][0], nil
}
