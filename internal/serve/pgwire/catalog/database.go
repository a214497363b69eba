package catalog

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"regexp"
	"slices"

	"braid/internal/base/ddl"
	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/plan/syntax"
	"braid/internal/serve/pgwire/value"
)

var (
	//go:embed catalog.sql
	definitions string
	//go:embed refresh.sql
	refresh string
)

// homes gives the schema of catalog.sql that stands for each of Postgres's, whose names DuckDB keeps for its own.
var homes = map[string]string{"pg_catalog": "pg", "information_schema": "info"}

// defined has the qualified names of what catalog.sql makes: under "MACRO" its functions, and under "" its relations.
var defined = func() map[string]map[string]bool {
	names := map[string]map[string]bool{"MACRO": {}, "": {}}
	for _, found := range regexp.MustCompile(`CREATE (?:TABLE|VIEW|(MACRO)) ((?:pg|info)\.\w+)`).FindAllStringSubmatch(definitions, -1) {
		names[found[1]][found[2]] = true
	}
	return names
}()

// A database is the catalog in a child process. Making it takes far longer than a query,
// so it is kept, and filled again only when the relations differ from the last query's.
type database struct {
	*kernel.Sandbox
	own       []Relation // the catalog's own; nil until it has been defined
	shown     []Relation
	path      []string // by which names were last made visible
	filled    bool
	history   []string // the tables of history that may have rows
	session   string   // the script that set the variables and the time zone
	templates map[string]syntax.Node
}

// kept belongs to a child, which answers one call at a time.
var kept *database

// open readies the database for a query. Everything of the last caller's session is overwritten.
func open(db *kernel.Database, q Query, withCatalog bool) (d *database, err error) {
	if kept == nil {
		sandbox, err := db.NewSandbox()
		if err != nil {
			return nil, err
		}
		kept = &database{Sandbox: sandbox, templates: map[string]syntax.Node{}}
	}
	d = kept
	path := ddl.SearchPath(q.SearchPath)
	if withCatalog && (!d.filled || !slices.Equal(d.path, path) || !slices.EqualFunc(d.shown, q.Relations, Relation.equal)) {
		if err := d.fill(q.Relations, path); err != nil {
			return nil, fmt.Errorf("fill the catalog: %v", err) // which is no fault of the query's
		}
	}
	if err := d.setHistory(q.History); err != nil {
		return nil, fmt.Errorf("fill the tables of history: %v", err)
	}
	names := slices.Sorted(maps.Keys(q.Settings))
	values := make([]string, len(names))
	for i, name := range names {
		values[i] = q.Settings[name]
	}
	session := fmt.Sprintf("SET TimeZone = %s; SET VARIABLE user_name = %s; SET VARIABLE process = %d; SET VARIABLE settings = map(%s::VARCHAR[], %s::VARCHAR[])",
		sqltext.Quote(cmp.Or(q.TimeZone, "UTC")), sqltext.Quote(q.User), q.Process, sqltext.List(names), sqltext.List(values))
	if session != d.session {
		if d.session, err = "", d.Exec(session); err == nil {
			d.session = session
		}
	}
	return d, err
}

func (r Relation) equal(o Relation) bool {
	return r.Schema == o.Schema && r.Name == o.Name && r.Kind == o.Kind && r.Owner == o.Owner && r.Comment == o.Comment &&
		r.Definition == o.Definition && r.Rows == o.Rows && r.Bytes == o.Bytes && r.Closed == o.Closed && r.Revoked == o.Revoked &&
		slices.Equal(r.Columns, o.Columns) && slices.Equal(r.Options, o.Options)
}

func (d *database) define() error {
	if err := d.Exec(definitions); err != nil {
		return err
	}
	type row struct {
		OID, ArrayOID           uint32
		Name, SQLName, Category string
		Size                    int16
	}
	var types []row
	for _, t := range value.Types {
		types = append(types, row{t.OID, t.ArrayOID, t.Name, t.SQLName, t.Category, t.Size})
	}
	if err := insert(d, "types", types); err != nil {
		return err
	}
	rows, err := d.Query(`SELECT schema_name, table_name, column_name, data_type FROM duckdb_columns()
		WHERE database_name = 'memory' AND schema_name IN ('pg', 'info') ORDER BY schema_name, table_name, column_index`)
	for _, row := range rows {
		r := Relation{Schema: "pg_catalog", Name: row[1], Kind: View}
		if row[0] != homes[r.Schema] {
			r.Schema = "information_schema"
		}
		if len(d.own) == 0 || d.own[len(d.own)-1].Name != r.Name {
			d.own = append(d.own, r)
		}
		last := &d.own[len(d.own)-1]
		last.Columns = append(last.Columns, piece.Column{Name: row[2], Type: catalogType(row[3])})
	}
	return err
}

// insert replaces the rows of one of the tables from which refresh.sql fills the catalog.
func insert[Row any](d *database, table string, rows []Row) error {
	const atOnce = 512 << 10 // bytes; DuckDB needs many times the size of the JSON
	verb, text := "CREATE OR REPLACE TABLE given."+table+" AS", []byte(nil)
	for i, row := range rows { // there are some, since the catalog lists itself
		encoded, err := json.Marshal(row)
		if err != nil {
			return err
		}
		if text = append(append(text, ','), encoded...); len(text) < atOnce && i < len(rows)-1 {
			continue
		}
		if _, err := d.Query(verb+" SELECT unnest(from_json($1::VARCHAR, given."+table+"_shape()), max_depth := 2)", "["+string(text[1:])+"]"); err != nil {
			return err
		}
		verb, text = "INSERT INTO given."+table, text[:0]
	}
	return nil
}

func (d *database) fill(relations []Relation, path []string) error {
	if d.filled = false; d.own == nil {
		if err := d.define(); err != nil {
			return err
		}
	}
	type column struct {
		Relation, Type uint32
		Number         int
		Name, Comment  string
		Modifier       int32
	}
	type relation struct {
		OID uint32
		Relation
		Columns int
	}
	var rows []relation
	var columns []column
	oids := oids{}
	for _, r := range slices.Concat(d.own, relations) {
		oid := oids.of(r.Schema + "." + r.Name)
		rows = append(rows, relation{oid, r, len(r.Columns)})
		for i, c := range value.Columns(r.Columns) {
			columns = append(columns, column{oid, c.OID(), i + 1, c.Name, remark(r.Columns[i].Type), c.Modifier})
		}
	}
	setPath := "SET VARIABLE search_path = " + sqltext.List(append([]string{"pg_catalog"}, path...))
	if err := cmp.Or(insert(d, "relations", rows), insert(d, "columns", columns), d.Exec(setPath), d.Exec(refresh)); err != nil {
		return err
	}
	d.shown, d.path, d.filled = relations, path, true
	return nil
}

// sameInPostgres matches the types whose name in the catalog means that very type in a cast.
var sameInPostgres = lazy.Regexp(`^(JSON|(BOOLEAN|BLOB|UUID|VARCHAR|SMALLINT|INTEGER|BIGINT|FLOAT|DOUBLE|DECIMAL\(\d+,\d+\)|DATE|INTERVAL|` +
	`TIME(STAMP)?( WITH TIME ZONE)?)(\[\])?|VARCHAR COLLATE .*)$`)

// remark gives a column's true type as its comment, unless that is the type that clients see. dbt declares new columns by it.
func remark(duck string) string {
	if sameInPostgres.MatchString(duck) {
		return ""
	}
	return duck
}

// oids numbers relations by a hash of their names, so that one keeps its number while others come
// and go between a client's queries, and has the same on every node.
type oids map[uint32]bool

func (taken oids) of(name string) uint32 {
	const first = 1 << 16 // above those of types, schemas and roles
	oid := first + crc32.ChecksumIEEE([]byte(name))>>2
	for taken[oid] {
		oid++
	}
	taken[oid] = true
	return oid
}
