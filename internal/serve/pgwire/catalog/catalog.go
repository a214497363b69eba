// Package catalog answers, on the node itself, the queries that need no job: those on
// Postgres's pg_catalog and information_schema, and those that read no table at all.
// It also describes any query without running it.
//
// The catalog is a set of ordinary DuckDB tables, views and macros with Postgres's names
// (catalog.sql), filled from a list of Relations. A query is parsed, the few things that
// Postgres says differently are rewritten in its tree (translate.go), and DuckDB runs it.
// Nothing is known by its text, so a client's next version works as far as it keeps to
// what is defined here. What is not defined is an error. A table of the catalog is empty
// only where braid truly has no such things, as with indexes and triggers.
//
// The SQL is the user's, so all of this runs where the planner does: in a child process with
// limits on CPU time and memory, on a DuckDB that reaches no file, after the check that a job passes.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/kernel/lane"
	"braid/internal/plan/syntax"
	"braid/internal/plan/workaround"
	"braid/internal/serve/pgwire/value"
)

// A Relation is anything that a query can name. A schema other than public must be listed too.
type Relation struct {
	Schema, Name string
	Kind         RelationKind
	Owner        string // empty if it is nobody's
	Comment      string
	Definition   string // of a view
	Columns      []piece.Column
	Rows, Bytes  int64
	Options      []string
	Closed       bool // to the session's user
	Revoked      bool // from PUBLIC
}

// A RelationKind is a value of pg_class.relkind.
type RelationKind string

// The kinds that the catalog knows.
const (
	Table RelationKind = "r"
	View  RelationKind = "v"
	// These two are not in pg_class. A schema has no Name.
	Macro  RelationKind = "macro"
	Schema RelationKind = "schema"
)

// A Source says what a query reads, and so who can answer it.
type Source int

const (
	// Nothing is read by a query that a job would answer in the same way.
	Nothing Source = iota
	// Catalog is read by a query that names any of Postgres's own tables, functions or types.
	Catalog
	// Tables are read by a query that needs a job.
	Tables
)

// Reads is what Inspect finds.
type Reads struct {
	Source Source
	// History names the tables of jobs' history that the query reads.
	History []string
}

// A Query is one SELECT, and all that its answer depends on.
type Query struct {
	SQL string
	// Relations are all that there are if the query reads the Catalog, and else the Tables that it names.
	Relations []Relation
	// History is needed only to run the query.
	History History
	User    string
	// Process is the number by which the client knows its session.
	Process uint32
	// Settings are the session's, by the names that Postgres shows.
	Settings   map[string]string
	TimeZone   string // empty for UTC
	SearchPath []string
	Now        time.Time
}

// An Answer is a query's result.
type Answer struct {
	Columns []piece.Column
	// Rows has the types that value.ReadAs gives. It is nil if they take over MaxBytes.
	Rows *lane.Block
	// Sets lists the query's calls of set_config, which the caller must carry out.
	Sets []Set
}

// A Set gives a setting a value, for the session or only until the transaction ends.
type Set struct {
	Name, Value string
	Local       bool
}

// MaxBytes bounds an answer, which the node holds in memory. The columns of 20,000 outputs fit.
const MaxBytes = 8 << 20

// Inspect says what a query reads. It refuses what is not one SELECT.
func Inspect(ctx context.Context, pool *kernel.Pool, sql string) (Reads, error) {
	return inspect.Call(ctx, pool, sql)
}

// Run answers a query that reads no Tables. It gives a *kernel.Breakdown for one that needs too much CPU time or memory.
func Run(ctx context.Context, pool *kernel.Pool, q Query) (Answer, error) {
	return try(ctx, pool, run, q, q.cpuLimit())
}

// RunAsText is Run for a caller that wants DuckDB's types, and each value as text, or nil for NULL.
func RunAsText(ctx context.Context, pool *kernel.Pool, q Query) (columns []piece.Column, rows [][]*string, err error) {
	a, err := try(ctx, pool, runAsText, q, q.cpuLimit())
	if err != nil || a.Rows == nil {
		return nil, nil, cmp.Or(err, fmt.Errorf("a query on the catalog may give %d MiB; add a filter", MaxBytes>>20))
	}
	for i, c := range a.Columns {
		a.Columns[i].Type = strings.NewReplacer(value.OIDType, "UINTEGER", value.CharType, "VARCHAR").Replace(c.Type)
	}
	err = kernel.EachRow(a.Rows, len(a.Columns), func(row []*string) error { rows = append(rows, row); return nil })
	return a.Columns, rows, err
}

// try calls a function again if its child ran out of memory, which earlier callers' catalogs may have taken. The child is then a new one.
func try[In, Out any](ctx context.Context, pool *kernel.Pool, f kernel.Function[In, Out], in In, cpu time.Duration) (Out, error) {
	out, err := f.Try(ctx, pool, in, cpu)
	if breakdown, ok := errors.AsType[*kernel.Breakdown](err); ok && strings.Contains(strings.ToLower(breakdown.How), "memory") {
		return f.Try(ctx, pool, in, cpu)
	}
	return out, err
}

// cpuLimit is far more than any client's question takes, and allows for filling the catalog first (see BenchmarkCatalog).
func (q Query) cpuLimit() time.Duration {
	const forQuery, forRelation, forColumn, forByte = 2 * time.Second, time.Millisecond, 50 * time.Microsecond, time.Microsecond
	limit := forQuery
	for _, r := range q.Relations {
		limit += forRelation + forColumn*time.Duration(len(r.Columns)) + forByte*time.Duration(len(r.Definition)+columnBytes(r))
	}
	for _, batches := range q.History {
		for _, batch := range batches {
			limit += forByte * time.Duration(len(batch))
		}
	}
	return limit
}

var inspect = kernel.Define("catalog.Inspect", func(db *kernel.Database, sql string) (Reads, error) {
	tree, err := syntax.Parse(db.Query, sql)
	if err != nil {
		return Reads{}, users(err)
	}
	reads, err := findReads(tree)
	return reads, users(err)
})

var run = kernel.Define("catalog.Run", func(db *kernel.Database, q Query) (Answer, error) {
	answer, err := answer(db, q, func(columns []piece.Column) []piece.Column { return value.ReadAs(value.Columns(columns)) })
	return answer, users(err)
})

var runAsText = kernel.Define("catalog.RunAsText", func(db *kernel.Database, q Query) (Answer, error) {
	answer, err := answer(db, q, func(columns []piece.Column) (texts []piece.Column) {
		for i := range columns {
			texts = append(texts, piece.Column{Name: fmt.Sprint("c", i), Type: "VARCHAR"})
		}
		return texts
	})
	return answer, users(err)
})

func answer(db *kernel.Database, q Query, readAs func([]piece.Column) []piece.Column) (a Answer, err error) {
	p, err := prepare(db, q)
	if err != nil {
		return a, err
	}
	if p.source == Tables {
		return a, errors.New("a query on tables was not made a job")
	}
	if a.Sets, err = p.sets(); err != nil {
		return a, err
	}
	// A word that may be a column is left to DuckDB. Unlike a job's tasks, it reads the clock only once, and a moment after q.Now.
	written := p.tree.Clone()
	isReading := func(word syntax.Node) bool { return !syntax.MayName(written, syntax.WordOf(word)) }
	if err := syntax.Clock(q.Now, q.TimeZone).Fix(p.Query, p.tree, isReading); err != nil {
		return a, err
	}
	if err := workaround.Apply(p.Query, p.tree, q.TimeZone); err != nil {
		return a, err
	}
	sql, err := syntax.Print(p.Query, p.tree)
	if err != nil {
		return a, err
	}
	described := sql
	if p.source == Nothing {
		described = q.SQL // whose columns are named as a job's would be
	}
	if a.Columns, err = p.columns(described); err != nil {
		return a, err
	}
	a.Rows, err = p.Rows(sql, a.Columns, readAs(a.Columns), MaxBytes)
	return a, err
}

// A prepared query has been checked, and its database is ready for it.
type prepared struct {
	*database
	tree   syntax.Node
	source Source
	names  []string // of the columns, where Postgres's differ from DuckDB's
}

func prepare(db *kernel.Database, q Query) (p prepared, err error) {
	if p.tree, err = syntax.Parse(db.Query, q.SQL); err != nil {
		return p, err
	}
	reads, err := findReads(p.tree)
	if p.source = reads.Source; err != nil {
		return p, err
	}
	if err := check(q.SQL, p.tree, p.source); err != nil {
		return p, err
	}
	if p.database, err = open(db, q, p.source == Catalog); err != nil {
		return p, err
	}
	if p.source == Catalog {
		p.names = columnNames(p.tree)
		if err := p.translate(p.tree); err != nil {
			return p, err
		}
	}
	return p, syntax.NestModifiers(p.Query, p.tree)
}

// columns describes SQL that was printed from the tree.
func (p prepared) columns(sql string) ([]piece.Column, error) {
	columns, err := p.Describe(sql)
	for i := range columns {
		if p.source == Catalog {
			columns[i].Type = catalogType(columns[i].Type)
		}
		if len(p.names) == len(columns) && p.names[i] != "" {
			columns[i].Name = p.names[i]
		}
	}
	return columns, err
}

// catalogType undoes the way in which catalog.sql spells the types oid and "char".
func catalogType(duck string) string {
	if strings.HasPrefix(duck, "ENUM('', ") && strings.HasSuffix(duck, ")") {
		return value.CharType
	}
	if rest, isOID := strings.CutPrefix(duck, "UINTEGER"); isOID {
		return value.OIDType + rest
	}
	return duck
}

// users marks a refusal as the query's fault, and drops DuckDB's quotation of SQL that the user never wrote.
func users(err error) error {
	if refusal, ok := errors.AsType[*syntax.Refusal](err); ok {
		return &kernel.Error{Class: kernel.Query, Text: refusal.Reason}
	}
	if kernel.ClassOf(err) == kernel.Query {
		text, _, _ := strings.Cut(err.Error(), "\n\nLINE ")
		return &kernel.Error{Class: kernel.Query, Text: text}
	}
	return err
}

func refuse(format string, args ...any) error {
	return &syntax.Refusal{Reason: fmt.Sprintf(format, args...)}
}
