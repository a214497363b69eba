// Package ddl reads the statements that define things: CREATE, DROP and ALTER ... RENAME, of
// tables, views, macros and schemas. It also names what they define. And it reads the statements that
// write to a table: INSERT, UPDATE, DELETE, TRUNCATE and MERGE (write.go).
//
// DuckDB gives a syntax tree only for a SELECT, so the few words around one are read here. The
// query or expression inside is kept as text, and is parsed and checked wherever it is used.
package ddl

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"braid/internal/base/sqltext"
)

// A Kind is a sort of thing that can be defined, as SQL spells it in lower case.
type Kind string

// A Table here is one that CREATE TABLE ... AS made. Loaded tables have no definition.
const (
	Table  Kind = "table"
	View   Kind = "view"
	Macro  Kind = "macro"
	Schema Kind = "schema"
	// An Environment has the packages and files of Python functions. It is in no schema, and no SQL names it as such.
	Environment Kind = "environment"
)

// DefaultEnvironment, if there is one of that name, serves the functions that name none.
const DefaultEnvironment = "default"

// Postgres clients are shown one Database. Its schema Public always exists, and also has
// the loaded tables and the outputs of named jobs.
const Database, Public = "braid", "public"

// Temporary is the Schema of CREATE TEMP. As in Postgres, it stands for the connection's own schema, whose name begins with it.
const Temporary = "pg_temp"

// IsTemporary reports whether a schema is some connection's own.
func IsTemporary(schema string) bool { return strings.HasPrefix(sqltext.Fold(schema), Temporary+"_") }

// OwnerMark ends the name of a user's temporary schemas. So the name says whose a table was, even in the history of jobs.
func OwnerMark(user string) string { return fmt.Sprintf("_%.8x", sha256.Sum256([]byte(user))) }

// IsOthersTemporary reports whether a Key's String names something in a temporary schema that is not the user's.
func IsOthersTemporary(name, user string) bool {
	schema, _, inSchema := strings.Cut(name, ".")
	return inSchema && IsTemporary(schema) && !strings.HasSuffix(sqltext.Fold(schema), OwnerMark(user))
}

// A Key is what a definition is found by. Its names are folded to lower case, and
// a schema's own key has no Name. Macros have a set of names to themselves, and environments are keyed as macros of no schema.
type Key struct {
	_      struct{} `was:"array"`
	Schema string   `cbor:"1,keyasint"`
	Name   string   `cbor:"2,keyasint"`
	Macro  bool     `cbor:"3,keyasint"`
}

// KeyOf gives the key of a name as it was written. DuckDB's schema main is Public.
func KeyOf(kind Kind, schema, name string) Key {
	if schema = sqltext.Fold(schema); schema == "main" {
		schema = Public
	}
	return Key{Schema: schema, Name: sqltext.Fold(name), Macro: kind == Macro || kind == Environment}
}

// IsEnvironment reports whether KeyOf made it for one.
func (k Key) IsEnvironment() bool { return k.Macro && k.Schema == "" }

// String is the name by which messages, plans and a job's record know the thing. It has no schema for Public.
func (k Key) String() string {
	if k.IsEnvironment() {
		return "environment " + k.Name
	} else if k.Name == "" || k.Schema == Public {
		return cmp.Or(k.Name, k.Schema)
	}
	return k.Schema + "." + k.Name
}

// Unique is String, but differs for a table, a macro and a schema of one name.
func (k Key) Unique() string {
	switch {
	case k.Macro:
		return k.String() + "()"
	case k.Name == "":
		return k.Schema + "."
	}
	return k.String()
}

// SearchPath gives the schemas in which to look for a name, in order. As in DuckDB, Public is always among them.
func SearchPath(chosen []string) (path []string) {
	for _, schema := range chosen {
		path = append(path, KeyOf(Schema, schema, "").Schema)
	}
	return append(path, Public)
}

// A Definition is what a CREATE statement says.
type Definition struct {
	Kind Kind `cbor:"1,keyasint"`
	// Schema is empty in a statement that names none.
	Schema string `cbor:"2,keyasint"`
	Name   string `cbor:"3,keyasint,omitempty"`
	// Query is one SELECT. For a scalar macro, its only column is the macro's expression.
	Query      string      `cbor:"4,keyasint,omitempty"`
	Parameters []Parameter `cbor:"5,keyasint,omitempty"`
	// Tabular marks a macro that is called in FROM.
	Tabular bool `cbor:"6,keyasint,omitempty"`
	// Python is set, in place of the Query, in a macro that is a Python function.
	Python *Python `cbor:"440,keyasint,omitempty"`
	// Build is the id of an environment's files.
	Build string `cbor:"441,keyasint,omitempty"`
}

// Key needs the Schema to be set.
func (d Definition) Key() Key { return KeyOf(d.Kind, d.Schema, d.Name) }

// Signature lists a macro's parameters as SQL.
func (d Definition) Signature() string {
	each := make([]string, len(d.Parameters))
	for i, p := range d.Parameters {
		if each[i] = sqltext.Name(p.Name); p.Default != "" {
			each[i] += " := " + p.Default + "\n"
		}
	}
	return "(" + strings.Join(each, ", ") + ")"
}

// Body gives what follows AS in the definition of a macro like this one, but with the given query.
func (d Definition) Body(query string) string {
	if d.Tabular {
		return "TABLE (" + query + "\n)"
	}
	return "(" + query + "\n)"
}

// A Parameter is one of a macro's. Its Default is an expression, or empty.
type Parameter struct {
	_       struct{} `was:"array"`
	Name    string   `cbor:"1,keyasint"`
	Default string   `cbor:"2,keyasint"`
}

// A Verb is a statement's first word.
type Verb string

// The only use of Alter is to rename.
const (
	Create Verb = "CREATE"
	Drop   Verb = "DROP"
	Alter  Verb = "ALTER"
)

// A statement with one of these verbs has a Write.
const (
	Insert   Verb = "INSERT"
	Update   Verb = "UPDATE"
	Delete   Verb = "DELETE"
	Truncate Verb = "TRUNCATE"
	Merge    Verb = "MERGE"
)

// A Statement is one change. Unless it is a Create, its Definition has only a kind and a name.
type Statement struct {
	Verb Verb
	Definition
	// Replace stands for OR REPLACE, which also lets a rename take the place of a table or a view.
	Replace bool
	// Lenient stands for IF EXISTS, or for IF NOT EXISTS in a Create.
	Lenient bool
	Cascade bool
	NewName string
	// PartitionedBy names the partition columns of a new table.
	PartitionedBy []string
	Write         *Write
	Access        *Access
}

// Tag names the statement as Postgres does when it has been carried out, such as CREATE VIEW.
func (s Statement) Tag() string {
	switch {
	case s.Access != nil:
	case s.Python != nil:
		return "CREATE FUNCTION"
	case s.Write == nil || s.Verb == Truncate:
		return string(s.Verb) + " " + strings.ToUpper(string(s.Kind))
	case s.Write.Overwrite: // which Postgres lacks
		return "INSERT OVERWRITE"
	}
	return string(s.Verb)
}
