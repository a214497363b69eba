package pgwire

// This file holds what a transaction changes. Braid commits one statement at a time, so a transaction may have only what
// one statement can do: any single one, or dropping, creating, emptying and filling one table. That is all that pandas, Polars
// and Ibis send. Nothing reaches the cluster before COMMIT, so a rollback has nothing to undo. See journal/uploads.md.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/serve/pgwire/catalog"
)

// A change is what a transaction will commit.
type change struct {
	// steps counts its statements, and those that were refused, since they may have left some rows.
	steps int
	// alone is its statement while it has only one, which is then sent as it came.
	alone *step
	// closed says that this statement is one which no other can join.
	closed bool
	// defined has the SQL tables, views and schemas as of the first statement.
	defined []*api.Relation
	// read has the settings by which its statements are read, though they run later.
	read settings
	// sent sums up what the client has sent. A resend is known by that, since its first try may have changed what else is built from it.
	sent hash.Hash

	// table is the one that it creates or fills. Dropped is one that it drops, which the table must then replace.
	// Written is the one that a closed INSERT adds to.
	table, dropped, written      *catalog.Relation
	creates, replaces, truncates bool
	partitionedBy                []string
	// passed is the last name that refuseLoaded has let through.
	passed string
	// queries give the table some of its rows, with all its columns.
	queries []string
	rows    upload
}

func (c *change) tried() int {
	if c == nil {
		return 0
	}
	return c.steps
}

func (c *change) size() (bytes int) {
	if c == nil {
		return 0
	}
	for _, query := range c.queries {
		bytes += len(query)
	}
	return bytes + c.rows.bytes + c.rows.waitingBytes
}

// parseIn is parseCommand, but reads a transaction's INSERT ... VALUES as rows to upload. There may be one for each row of a frame.
func parseIn(t *transaction, sql string) (command, error) {
	if t != nil {
		if statement, err := ddl.Parse(sql); err == nil && isRows(statement) {
			return command{changes: statement.Tag(), run: func(s *session, ctx context.Context) (*result, error) {
				count, err := step{Statement: statement}.addRows(ctx, s, func(c *change, places []int) error { return c.rows.addValues(ctx, s, places, statement.Write.Values) })
				return &result{tag: fmt.Sprint("INSERT 0 ", count)}, err
			}}, nil
		}
	}
	return parseCommand(sql)
}

func isAppend(statement *ddl.Statement) bool {
	return statement != nil && statement.Verb == ddl.Insert && !statement.Write.Overwrite && statement.Write.Partition == nil && !statement.Write.Into.ByName
}

// isRows is false for values that read a table.
func isRows(statement *ddl.Statement) bool {
	if !isAppend(statement) || sqltext.OneLine(statement.Write.With) != "" || len(statement.Write.Values) == 0 {
		return false
	}
	for _, row := range statement.Write.Values {
		for _, value := range row {
			for _, word := range sqltext.Words(value) {
				if sqltext.SameName(word, "from") || sqltext.SameName(word, "table") {
					return false
				}
			}
		}
	}
	return true
}

// readingSettings decide what a statement means.
var readingSettings = []string{zoneSetting, "search_path", modelSetting}

// nextChange gives the transaction's change for one more statement. Outside a transaction it gives a new one.
func (t *transaction) nextChange(ctx context.Context, cluster *client.Client, now settings) (*change, error) {
	c := t.pending()
	if c == nil {
		defined, err := cluster.Catalog(ctx, &api.CatalogRequest{DefinedOnly: true, Current: true})
		if err != nil {
			return nil, err
		}
		if c = (&change{defined: defined.Relations, read: now, sent: sha256.New()}); t != nil {
			t.change = c
		}
	}
	if c.steps++; slices.ContainsFunc(readingSettings, func(name string) bool { return c.read[name] != now[name] }) {
		return nil, errorf(inTransaction, "a transaction's changes must have one time zone and one search path; set those first")
	}
	return c, nil
}

// addRows has a function add rows to the table of an INSERT. Places says which of its columns their values are for.
func (st step) addRows(ctx context.Context, s *session, add func(c *change, places []int) error) (count int, err error) {
	var c *change
	var places []int
	if err = st.admit(ctx, s); err == nil {
		c, err = s.transaction.nextChange(ctx, s.client, s.settings)
	}
	if err == nil {
		fmt.Fprintf(c.sent, "%q %q %q %q", st.Schema, st.Name, st.Write.Into.Names, st.Write.Values)
		places, err = c.fill(ctx, s, st.Statement)
	}
	if err == nil {
		count, c.alone, c.rows.columns = c.rows.count, nil, c.table.Columns
		err = add(c, places)
		count = c.rows.count - count
	}
	if err != nil {
		return 0, unlessSentBefore(ctx, s, err)
	} else if s.transaction == nil {
		err = c.commit(ctx, s)
	}
	return count, err
}

// hold adds any other statement to the transaction. The tag of a write has no count, since that is not known yet.
func (st step) hold(ctx context.Context, s *session) (*result, error) {
	empties := st.Verb == ddl.Truncate || st.Verb == ddl.Delete && st.Write.On == "" && st.Write.Source == ""
	if st.Write != nil && st.Verb != ddl.Insert && !empties {
		return nil, errorf(inTransaction, "%s cannot run inside a transaction block, since braid could not say how many rows it changes before COMMIT; "+
			"end the block, or turn on your driver's autocommit", st.Tag())
	}
	c, err := s.transaction.nextChange(ctx, s.client, s.settings)
	if err != nil {
		return nil, err
	}
	if st.Statement, err = ddl.Parse(st.sql); err != nil { // whose parts now have DuckDB's literals
		return nil, err
	}
	switch isTable := st.Kind == ddl.Table && st.Access == nil; {
	case isTable && st.Verb == ddl.Drop:
		err = c.drop(ctx, s, st.Statement)
	case isTable && st.Verb == ddl.Create:
		err = c.create(ctx, s, st.Statement)
	case empties && c.steps == 1:
		_, err = c.fill(ctx, s, st.Statement)
		c.truncates = true
	case c.steps == 1:
		if c.closed = true; st.Write != nil {
			c.written, err = c.find(ctx, s, st.Statement)
		}
	case isTable && st.Verb == ddl.Alter:
		err = c.rename(ctx, s, st.Statement)
	case isAppend(st.Statement) && st.Write.Source != "":
		err = c.insert(ctx, s, st.Statement)
	default:
		err = refuseSecond(st.Statement)
	}
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(c.sent, "%q", sqltext.OneLine(st.sent.sql))
	if c.alone = nil; c.steps == 1 {
		c.alone = &st
	}
	return &result{tag: strings.TrimSuffix(st.Tag(), " OVERWRITE")}, s.account(ctx, len(st.sql))
}

func refuseSecond(statement *ddl.Statement) error {
	return errorf(inTransaction, "%s cannot follow this transaction's other changes. A transaction may have one statement, or may drop, create and fill one table; "+
		"commit first, or turn on your driver's autocommit. For dbt, use the adapter dbt-braid", statement.Tag())
}

func keyOf(r *catalog.Relation) ddl.Key { return ddl.KeyOf(ddl.Table, r.Schema, r.Name) }

// at gives what a name stands for once the change is made, or nil.
func (c *change) at(key ddl.Key) *catalog.Relation {
	if c.table != nil && keyOf(c.table) == key {
		return c.table
	} else if c.dropped != nil && keyOf(c.dropped) == key {
		return nil
	}
	if r := c.before(key); r != nil {
		return &catalog.Relation{Schema: r.Schema, Name: r.Name, Kind: cmp.Or(kinds[r.Kind], catalog.Table), Columns: api.Columns(r.Columns)}
	}
	return nil
}

// before gives what a name stood for when the change began, or nil.
func (c *change) before(key ddl.Key) *api.Relation {
	for _, r := range c.defined {
		if r.Kind != api.Relation_MACRO && ddl.KeyOf(ddl.Table, r.Schema, r.Name) == key {
			return r
		}
	}
	return nil
}

// find gives the table that a statement names.
func (c *change) find(ctx context.Context, s *session, statement *ddl.Statement) (*catalog.Relation, error) {
	schemas := s.temporary.schemasFor(statement, s.temporary.before(s.settings))
	for i, schema := range schemas {
		if found := c.at(c.read.model().Resolve(ddl.KeyOf(ddl.Table, schema, statement.Name))); found != nil && found.Kind != catalog.Table {
			return nil, errorf(badQuery, "%s: %s is a view", statement.Tag(), keyOf(found))
		} else if found != nil && slices.Contains(schemas[:i], ddl.Public) {
			return found, c.refuseLoaded(ctx, s.client, statement.Name)
		} else if found != nil {
			return found, nil
		}
	}
	return nil, errorf(noTable, "there is no SQL table %s that you may read. SQL cannot change a loaded table or a job's output; see `braid load` and `braid drop`", statement.Name)
}

// refuseLoaded is for a name that was found after the schema public, which also has the loaded tables and the jobs' outputs.
func (c *change) refuseLoaded(ctx context.Context, cluster *client.Client, name string) error {
	if c.dropped != nil && keyOf(c.dropped) == ddl.KeyOf(ddl.Table, ddl.Public, name) || c.passed == name {
		return nil
	}
	_, err := cluster.Catalog(ctx, &api.CatalogRequest{Sql: "FROM public." + sqltext.Name(name)})
	if err == nil {
		return errorf(badQuery, "%s is a loaded table or a job's output, which SQL cannot change; write the other table's schema", name)
	} else if errorResponse(err).Code != noTable {
		return err
	}
	c.passed = name
	return nil
}

// fill makes a write's table the change's, and gives the places of the columns that it names.
func (c *change) fill(ctx context.Context, s *session, write *ddl.Statement) (places []int, _ error) {
	found, err := c.find(ctx, s, write)
	if err != nil {
		return nil, err
	} else if found != c.table && (c.table != nil || c.dropped != nil || c.closed) {
		return nil, refuseSecond(write)
	}
	c.table = found
	return placesOfColumns(found, write.Write.Into.Names)
}

func placesOfColumns(table *catalog.Relation, names []string) (places []int, _ error) {
	for _, name := range names {
		place := slices.IndexFunc(table.Columns, func(c piece.Column) bool { return sqltext.SameName(c.Name, name) })
		if place < 0 || slices.Contains(places, place) {
			return nil, errorf(noColumn, "the table %s has no column %q, or it is named twice", keyOf(table), name)
		}
		places = append(places, place)
	}
	for i := 0; names == nil && i < len(table.Columns); i++ {
		places = append(places, i)
	}
	return places, nil
}

func (c *change) drop(ctx context.Context, s *session, statement *ddl.Statement) error {
	found, err := c.find(ctx, s, statement)
	switch {
	case c.closed:
		return refuseSecond(statement)
	case err != nil && statement.Lenient && errorResponse(err).Code == noTable:
		return nil
	case err != nil:
		return err
	case c.dropped != nil || found == c.table || c.table != nil && (!c.creates || c.replaces):
		return refuseSecond(statement)
	}
	c.dropped = found
	return nil
}

func (c *change) create(ctx context.Context, s *session, statement *ddl.Statement) error {
	schemas := s.temporary.schemasFor(statement, s.settings.searchPath())
	home := slices.IndexFunc(schemas, func(schema string) bool {
		key := ddl.KeyOf(ddl.Schema, schema, "")
		return key.Schema == ddl.Public || schema == s.temporary.name || c.at(key) != nil
	})
	if home < 0 {
		return errorf(noSchema, "there is no schema %s; make it with CREATE SCHEMA", statement.Schema)
	}
	table := &catalog.Relation{Schema: ddl.KeyOf(ddl.Schema, schemas[home], "").Schema, Name: statement.Name, Kind: catalog.Table, Owner: s.user}
	if c.read.model().Is(keyOf(table), ddl.Staged) {
		table.Name += ddl.StagedSuffix
	}
	old := c.at(keyOf(table))
	switch {
	case c.table != nil || c.closed || c.dropped != nil && keyOf(c.dropped) != keyOf(table):
		return refuseSecond(statement)
	case old != nil && statement.Lenient:
		c.table = old
		return nil
	case old != nil && !statement.Replace:
		return errorf(tableExists, "%s already exists", keyOf(table))
	}
	columns, err := c.columnsOf(ctx, s, statement.Query)
	if err != nil {
		return err
	}
	table.Columns = columns
	c.table, c.creates, c.replaces = table, true, statement.Replace
	c.partitionedBy, c.queries = statement.PartitionedBy, []string{statement.Query}
	return nil
}

// rename is for a table that was built under another name, to take the place of one that is then dropped.
func (c *change) rename(ctx context.Context, s *session, statement *ddl.Statement) error {
	found, err := c.find(ctx, s, statement)
	if err != nil {
		return err
	} else if found != c.table || !c.creates || c.replaces || statement.Replace || c.dropped != nil && keyOf(c.dropped) == keyOf(found) {
		return refuseSecond(statement)
	} else if key := ddl.KeyOf(ddl.Table, found.Schema, statement.NewName); c.at(key) != nil {
		return errorf(tableExists, "%s already exists", key)
	}
	// The cluster never hears of the first name, and so could not keep the table as closed as that is.
	grants, err := client.Grants(ctx, s.client, &api.GrantsRequest{Schema: found.Schema, Table: found.Name})
	if err == nil && !slices.ContainsFunc(grants, func(g *api.Grant) bool { return g.User == "" }) {
		return errorf(inTransaction, "%s is closed to others, so commit before you rename it", keyOf(found))
	} else if err != nil && connect.CodeOf(err) != connect.CodeNotFound { // as for a new name
		return err
	}
	found.Name = statement.NewName
	return nil
}

// columnsOf refuses a query that reads what has been changed, since it will run as a part of the change and see none of it.
func (c *change) columnsOf(ctx context.Context, s *session, query string) ([]piece.Column, error) {
	d, err := describe(ctx, s, query, nil)
	for _, read := range d.relations {
		name := read.Name[strings.LastIndex(read.Name, ".")+1:]
		if c.table != nil && sqltext.SameName(name, c.table.Name) || c.dropped != nil && sqltext.SameName(name, c.dropped.Name) {
			return nil, errStaleRead
		}
	}
	return d.Columns, err
}

// insert adds the rows of a query.
func (c *change) insert(ctx context.Context, s *session, statement *ddl.Statement) error {
	query := fmt.Sprintf("%s\nSELECT * FROM (%s\n)", statement.Write.With, statement.Write.Source)
	columns, err := c.columnsOf(ctx, s, query)
	if err != nil {
		return err
	}
	places, err := c.fill(ctx, s, statement)
	if err != nil {
		return err
	} else if len(places) != len(columns) {
		return errorf(badSyntax, "INSERT has %d columns, and its query %d", len(places), len(columns))
	}
	names, values := make([]string, len(places)), slices.Repeat([]string{"NULL"}, len(c.table.Columns))
	for i, place := range places {
		names[i] = fmt.Sprint("c", i)
		values[place] = names[i]
	}
	c.queries = append(c.queries, fmt.Sprintf("SELECT %s FROM (%s) AS source(%s)", castTo(c.table.Columns, values), query, strings.Join(names, ", ")))
	return nil
}

// castTo is a select list that gives a table's columns.
func castTo(columns []piece.Column, values []string) string {
	each := make([]string, len(columns))
	for i, column := range columns {
		each[i] = fmt.Sprintf("CAST(%s AS %s) AS %s", values[i], column.Type, sqltext.Name(column.Name))
	}
	return strings.Join(each, ", ")
}

// asQuery gives a query whose parameters have the types of those in an INSERT of rows into the change's table. It gives "" for other SQL.
func (c *change) asQuery(sql string) string {
	insert, err := ddl.Parse(sql)
	if err != nil || !isRows(insert) || c.table == nil || !sqltext.SameName(insert.Name, c.table.Name) {
		return ""
	}
	places, _ := placesOfColumns(c.table, insert.Write.Into.Names) // running it reports a mistake
	casts := []string{"NULL"}
	for _, row := range insert.Write.Values {
		for i, value := range row[:min(len(row), len(places))] {
			casts = append(casts, fmt.Sprintf("CAST(%s AS %s)", value, c.table.Columns[places[i]].Type))
		}
	}
	return "SELECT " + strings.Join(casts, ", ")
}

// shown gives the catalog as it will be.
func (c *change) shown(all []catalog.Relation) []catalog.Relation {
	if c == nil {
		return all
	}
	all = slices.DeleteFunc(all, func(r catalog.Relation) bool {
		return r.Kind != catalog.Macro && (c.dropped != nil && keyOf(&r) == keyOf(c.dropped) || c.creates && keyOf(&r) == keyOf(c.table))
	})
	if c.creates {
		all = append(all, *c.table)
	}
	return all
}

var errStaleRead = errorf(inTransaction, "this query could not see what its transaction has changed, since that takes effect only at COMMIT; commit first")

// refuseStaleRead lets a query that follows a change read the catalog, if that shows the change, but no table.
func (c *change) refuseStaleRead(ctx context.Context, s *session, query string) error {
	if c == nil {
		return nil
	}
	reads, err := s.inspect(ctx, query)
	if err == nil && (reads.Source == catalog.Tables || c.closed && c.alone.Write == nil) {
		return errStaleRead
	}
	return err
}
