// Package duck moves rows between DuckDB and lanes, a vector at a time.
//
// It uses DuckDB's C interface, because database/sql takes a call for each
// value and rounds some types. Every type keeps its exact bits. A DB and all
// that comes from it belong to one goroutine.
package duck

import (
	"fmt"
	"strings"

	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/kernel/lane"
)

// Version is what the linked library says that it is, such as "v2.0.1".
func Version() string { return c.LibraryVersion() }

// An Error is DuckDB's own message.
type Error string

func (e Error) Error() string { return string(e) }

// A DB is an instance of DuckDB in memory, with one thread and one connection.
type DB struct {
	// Filters are those that SQL can name to piece.InFilter.
	Filters map[string]Filter

	db      c.Database
	conn    c.Connection
	types   map[string]*Type
	handles []c.LogicalType
	sources []*Source // of the running statement
	failure error     // of a source, the tap or a Python function
	tap     *Tap
	python  *Python
}

// Open starts an instance and runs the script that sets it up.
func Open(script string) (*DB, error) {
	var config c.Config
	c.CreateConfig(&config)
	defer c.DestroyConfig(&config)
	for name, value := range map[string]string{
		"threads": "1", "async_threads": "0", // or each instance starts over a hundred threads
		"autoinstall_known_extensions": "false", "autoload_known_extensions": "false",
	} {
		if c.SetConfig(config, name, value) == c.StateError {
			return nil, fmt.Errorf("open DuckDB: it has no setting %s", name)
		}
	}
	db, message := &DB{Filters: map[string]Filter{}, types: map[string]*Type{}}, ""
	if c.OpenExt("", &db.db, config, &message) == c.StateError {
		return nil, fmt.Errorf("open DuckDB: %s", message)
	}
	c.Connect(db.db, &db.conn)
	db.registerScan()
	db.registerFilter()
	if err := db.Exec(script); err != nil {
		db.Close()
		return nil, fmt.Errorf("set up DuckDB: %w", err)
	}
	return db, nil
}

// Close frees the instance.
func (db *DB) Close() {
	db.python.close()
	db.disconnect()
	c.Close(&db.db)
}

func (db *DB) disconnect() {
	for _, handle := range db.handles {
		c.DestroyLogicalType(&handle)
	}
	db.handles = nil
	clear(db.types)
	c.Disconnect(&db.conn)
}

// Empty drops all that statements have created, the connection's settings, and every Type. It costs far less than opening another instance.
func (db *DB) Empty() error {
	db.disconnect()
	if c.Connect(db.db, &db.conn) == c.StateError {
		return Error("cannot connect to DuckDB again")
	}
	// The database that is in use cannot be detached.
	return db.Exec("ATTACH ':memory:' AS other; USE other; DETACH memory; ATTACH ':memory:' AS memory; USE memory; DETACH other")
}

// Exec runs any number of statements.
func (db *DB) Exec(script string) error {
	_, err := db.Script(script)
	return err
}

// Script is Exec, and gives the last statement's VARCHAR values. It binds once
// where Texts binds twice, which counts when binding means sniffing files.
func (db *DB) Script(script string) ([][]string, error) {
	db.python.declare(script)
	var result c.Result
	defer c.DestroyResult(&result)
	if c.Query(db.conn, script, &result) == c.StateError {
		return nil, Error(c.ResultError(&result))
	}
	return allTexts(&result), nil
}

// Select is Texts for a query of braid's own, whose Scan(i) reads sources[i]. It binds once, and does not refuse a script.
func (db *DB) Select(query string, sources ...*Source) ([][]string, error) {
	defer func(outer []*Source) { db.sources = outer }(db.sources)
	db.sources = sources
	return db.Script(asTexts(query))
}

func asTexts(query string) string {
	return "SELECT COLUMNS(*)::VARCHAR FROM (" + strings.TrimRight(query, "; \t\n") + "\n)"
}

// prepare binds one statement. It refuses a script of several.
func (db *DB) prepare(sql string, args []string) (c.PreparedStatement, error) {
	db.python.declare(append([]string{sql}, args...)...)
	var statement c.PreparedStatement
	if c.Prepare(db.conn, sql, &statement) == c.StateError {
		defer c.DestroyPrepare(&statement)
		return statement, Error(c.PrepareError(statement))
	}
	for i, arg := range args {
		if c.BindVarcharLength(statement, c.IdxT(i+1), arg, c.IdxT(len(arg))) == c.StateError {
			defer c.DestroyPrepare(&statement)
			return statement, Error(c.PrepareError(statement))
		}
	}
	return statement, nil
}

// Texts runs one statement, and gives each value as it casts to VARCHAR. NULL
// is the empty string.
func (db *DB) Texts(sql string, args ...string) (rows [][]string, err error) {
	statement, err := db.prepare(sql, args)
	if err != nil {
		return nil, err
	}
	defer c.DestroyPrepare(&statement)
	if c.PreparedStatementType(statement) == c.StatementTypeSelect && !givesOnlyText(statement) {
		c.DestroyPrepare(&statement)
		sql = asTexts(sql)
		if statement, err = db.prepare(sql, args); err != nil {
			return nil, err
		}
	}
	var result c.Result
	defer c.DestroyResult(&result)
	if c.ExecutePrepared(statement, &result) == c.StateError {
		return nil, Error(c.ResultError(&result))
	}
	return allTexts(&result), nil
}

func allTexts(result *c.Result) (rows [][]string) {
	for chunk := c.FetchChunk(*result); chunk.Ptr != nil; chunk = c.FetchChunk(*result) {
		rows = append(rows, texts(result, chunk)...)
		c.DestroyDataChunk(&chunk)
	}
	return rows
}

func givesOnlyText(statement c.PreparedStatement) bool {
	for i := range c.PreparedStatementColumnCount(statement) {
		if c.PreparedStatementColumnType(statement, i) != c.TypeVarchar {
			return false
		}
	}
	return true
}

func texts(result *c.Result, chunk c.DataChunk) [][]string {
	rows := make([][]string, c.DataChunkGetSize(chunk))
	for col := range c.ColumnCount(result) {
		isText := c.ColumnType(result, col) == c.TypeVarchar
		v := view(c.DataChunkGetVector(chunk, col))
		for i := range rows {
			var text []byte
			if isText && v.valid(i) {
				text = v.strings(len(rows))[i].bytes()
			}
			rows[i] = append(rows[i], string(text))
		}
	}
	return rows
}

// Stream runs one statement whose columns have the given types, and whose
// Scan(i) reads sources[i]. It appends each chunk of rows to the block, then
// calls each, which may reset the block.
func (db *DB) Stream(sql string, sources []*Source, types []*Type, into *lane.Block, each func() error) error {
	return db.stream(sql, sources, func(chunk c.DataChunk) error {
		takeChunk(chunk, types, into)
		return each()
	})
}

func takeChunk(chunk c.DataChunk, types []*Type, into *lane.Block) {
	rows, lanes := int(c.DataChunkGetSize(chunk)), into.Lanes
	for i, t := range types {
		t.take(c.DataChunkGetVector(chunk, c.IdxT(i)), span{0, rows, into.Rows}, nil, lanes)
		lanes = lanes[len(t.kinds):]
	}
	into.Rows += rows
}

// Run is Stream for a statement whose rows are not wanted.
func (db *DB) Run(sql string, sources ...*Source) error {
	return db.stream(sql, sources, func(c.DataChunk) error { return nil })
}

func (db *DB) stream(sql string, sources []*Source, each func(c.DataChunk) error) error {
	db.sources, db.failure = sources, nil
	defer func() { db.sources = nil }()
	defer db.python.unbind()
	statement, err := db.prepare(sql, nil)
	if err != nil {
		return err
	}
	defer c.DestroyPrepare(&statement)
	var result c.Result
	defer c.DestroyResult(&result)
	if c.ExecutePreparedStreaming(statement, &result) != c.StateError {
		for chunk := c.FetchChunk(result); chunk.Ptr != nil; chunk = c.FetchChunk(result) {
			err := each(chunk)
			if c.DestroyDataChunk(&chunk); err != nil {
				return err
			}
		}
	}
	if message := c.ResultError(&result); message != "" && db.failure == nil {
		return Error(message)
	}
	return db.failure
}
