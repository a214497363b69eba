package plan

import (
	"context"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/plan/dml"
	"braid/internal/plan/syntax"
)

// A Write is a statement that changes a table's rows, as a query.
type Write struct {
	dml.Result
	// Named has each of the Fixed values as a term of a partition's name.
	Named []string
}

// RewriteStatement gives a statement's query. The probe is the statement's dml.Probe, expanded, and has no SQL if there is none.
func RewriteStatement(ctx context.Context, pool *kernel.Pool, req dml.Request, probe Query) (Write, error) {
	return rewriteStatement(ctx, pool, probedStatement{req, probe})
}

type probedStatement struct {
	Request dml.Request
	Probe   Query
}

var rewriteStatement = contained("plan.RewriteStatement", func(d *duck, in probedStatement) (w Write, _ error) {
	if err := d.setTimeZone(in.Probe.TimeZone); err != nil {
		return w, err
	}
	probed, err := bindProbe(d, in.Probe)
	if statement := in.Request.Statement; err != nil && statement.Verb != ddl.Insert { // the probe has all its expressions in a WHERE
		return w, &Refusal{Reason: strings.Replace(err.Error(), "Error: WHERE clause cannot", "Error: a condition or a value of "+statement.Tag()+" cannot", 1)}
	} else if err != nil {
		return w, err
	}
	if w.Result, err = dml.Rewrite(d.ask, in.Request, probed); err != nil || len(w.Fixed) == 0 {
		return w, err
	}
	w.Named, err = partitionTerms(d, in.Probe, w.Fixed)
	return w, err
})

func bindProbe(d *duck, q Query) (probed dml.Probed, _ error) {
	if q.SQL == "" {
		return probed, nil
	}
	tree, sql, err := parse(d, q.SQL)
	if err != nil {
		return probed, err
	}
	rows, err := d.askAfter(emptyViews(q.Tables)+emptyRejects(q.Tables, sql), "DESCRIBE\n"+sql)
	for _, row := range rows {
		probed.Columns, probed.Types = append(probed.Columns, row[0]), append(probed.Types, row[1])
	}
	probed.Tree = tree
	return probed, err
}

// partitionTerms computes values as the job's tasks will, by its clock.
func partitionTerms(d *duck, q Query, values []dml.Fixed) ([]string, error) {
	var terms []string
	for _, fixed := range values {
		terms = append(terms, piece.PartitionTermSQL(fixed.Column, fixed.Value))
	}
	tree, _, err := parse(d, "SELECT "+strings.Join(terms, ", "))
	if err != nil {
		return nil, err
	} else if tree.Any(func(n syntax.Node) bool { return n.Text("class") == "SUBQUERY" }) {
		return nil, &Refusal{Reason: "a value in PARTITION cannot be a subquery; leave the value out, and let the query give that column"}
	}
	if err := d.fixReadings(tree, q, nil); err != nil {
		return nil, err
	}
	sql, err := syntax.Print(d.ask, tree)
	if err != nil {
		return nil, err
	}
	rows, err := d.ask(sql)
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}
