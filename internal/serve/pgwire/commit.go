package pgwire

// This file turns a transaction's change into the one statement that makes it.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/serve/pgwire/catalog"
)

// commit carries out the change as one statement.
func (c *change) commit(ctx context.Context, s *session) (err error) {
	for _, name := range readingSettings {
		s.settings = s.settings.with(name, c.read[name]) // until the transaction has ended
	}
	st := c.alone
	switch {
	case st != nil:
	case c.dropped != nil && (c.table == nil || keyOf(c.dropped) != keyOf(c.table)):
		return errorf(inTransaction, "the transaction has been rolled back, since it drops %s and does something else too; commit each by itself", keyOf(c.dropped))
	case c.table == nil:
		return nil
	default:
		rows, discard, err := c.rows.stage(ctx, s, c)
		defer discard()
		if err != nil {
			return unlessSentBefore(ctx, s, err)
		}
		st = c.statement(rows)
	}
	st.expects = c.builtOn()
	_, err = st.carryOut(ctx, s)
	return err
}

// builtOn gives the API's expected_table. Names are looked up again at COMMIT, and may mean other tables by then.
// It gives nil if the change needs no earlier table, as when it creates one.
func (c *change) builtOn() *string {
	old := cmp.Or(c.dropped, c.written)
	if old == nil && !c.creates {
		old = c.table
	}
	if old != nil && c.before(keyOf(old)).GetJob() != "" {
		return &c.before(keyOf(old)).Job
	}
	if c.alone != nil && c.alone.Verb == ddl.Drop && !c.closed && old == nil { // IF EXISTS found none
		return new("")
	}
	return nil
}

// statement gives the table the rows of its queries, and of some more.
func (c *change) statement(rows []string) *step {
	head := "INSERT INTO " + nameOf(c.table)
	if c.truncates {
		c.partitionedBy = slices.Clone(c.before(keyOf(c.table)).GetPartitionBy())
	}
	if c.truncates && len(c.partitionedBy) == 0 {
		head = "INSERT OVERWRITE " + nameOf(c.table)
	} else if c.creates || c.truncates { // no INSERT overwrites every partition
		head = "CREATE TABLE " + nameOf(c.table)
		if c.replaces || c.dropped != nil || c.truncates {
			head = "CREATE OR REPLACE TABLE " + nameOf(c.table)
		}
		for i, column := range c.partitionedBy {
			c.partitionedBy[i] = sqltext.Name(column)
		}
		if c.partitionedBy != nil {
			head += " PARTITIONED BY (" + strings.Join(c.partitionedBy, ", ") + ")"
		}
		head += " AS"
	}
	union := func(queries []string) string {
		return "SELECT * FROM (" + strings.Join(queries, "\n) UNION ALL SELECT * FROM (") + "\n)"
	}
	st := &step{sql: head + " " + union(slices.Concat(c.queries, rows)), sent: origin{sql: fmt.Sprintf("%x", c.sent.Sum(nil))}}
	if c.queries != nil {
		st.query = union(c.queries)
	}
	return st
}

func nameOf(table *catalog.Relation) string {
	return sqltext.Name(table.Schema) + "." + sqltext.Name(table.Name)
}
