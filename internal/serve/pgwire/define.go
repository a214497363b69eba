package pgwire

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/serve/render"
)

// parseDefinition makes the command for a CREATE, DROP, ALTER or EXPLAIN, or a write to a table. It gives false for other SQL.
func parseDefinition(sql string) (_ command, ok bool, err error) {
	explained, err := ddl.Explained(sql)
	if explained != "" {
		explained, err = withDuckLiterals(explained)
		return explainCommand(explained), true, err
	}
	var statement *ddl.Statement
	if err == nil {
		statement, err = ddl.Parse(sql)
	}
	if err != nil {
		return command{}, true, errorf(unsupported, "%v", err)
	} else if statement == nil {
		return command{}, false, nil
	}
	sent := origin{sql: sql}
	if sql, err = withDuckLiterals(sql); err != nil {
		return command{}, true, err
	}
	runs := ""                  // a macro's types are not known until it is called
	if statement.Write != nil { // the API makes a query of it
		runs = sql
	} else if statement.Kind == ddl.Table || statement.Kind == ddl.View {
		runs, _ = withDuckLiterals(statement.Query) // it is a part of what has just passed
	}
	c := command{changes: statement.Tag(), sent: &sent, run: func(s *session, ctx context.Context) (*result, error) {
		return s.define(ctx, statement.Tag(), sent, sql, runs)
	}}
	if statement.Kind == ddl.Table && !statement.Lenient { // which may do nothing, and then needs none of its tables
		c.inner = runs
	}
	return c, true, nil
}

// define carries out a statement that takes effect at once, and for good. So it is refused wherever
// Postgres would promise to undo it, as Postgres itself refuses CREATE DATABASE there.
func (s *session) define(ctx context.Context, tag string, sent origin, sql, query string) (*result, error) {
	if s.transaction != nil {
		return nil, errorf(inTransaction, "%s cannot run inside a transaction block, since braid could not roll it back; "+
			"end the block, or turn on your driver's autocommit. For dbt, use the adapter dbt-braid", tag)
	}
	for _, guard := range []string{readOnlySetting, localReadOnlySetting} {
		if s.settings[guard] == "on" {
			return nil, errorf(readOnly, "%s cannot run while %s is on", tag, guard)
		}
	}
	s.defining = true
	sql, err := s.withExactLiterals(ctx, sql, query)
	if s.defining = false; err != nil {
		return nil, unlessSentBefore(ctx, s, err)
	}
	req := &api.SubmitRequest{Sql: sql, RequestId: s.requests.take(s.settings[resendSetting]), ValueTypes: sent.valueTypes}
	if s.settings[fixedTypesSetting] == "on" {
		req.ValueTypes = []string{api.EveryType}
	}
	req.CheckedStrings = query != "" && s.mayRound != ""
	if req.RequestId != "" && sent.sql != "" {
		req.SourceDigest = fmt.Sprintf("%x", sha256.Sum256([]byte(sqltext.OneLine(sent.sql))))
	}
	job, err := s.finishJob(ctx, req)
	if s.caughtUp = err == nil; err != nil { // the nearest voter has shown the statement's end, and so all before it
		return nil, err
	}
	s.committed++
	return &result{tag: tagOf(job)}, nil
}

// tagOf has a write's count where Postgres's drivers look for it. The 0 was once a row's OID.
func tagOf(job *api.Job) string {
	switch verb, _, _ := strings.Cut(job.Statement, " "); ddl.Verb(verb) {
	case ddl.Insert:
		return fmt.Sprint("INSERT 0 ", job.Rows)
	case ddl.Update, ddl.Delete, ddl.Merge:
		return fmt.Sprint(verb, " ", job.Rows)
	}
	return job.Statement
}

func isWrite(sql string) bool {
	statement, _ := ddl.Parse(sql)
	return statement != nil && statement.Write != nil
}

func explainCommand(sql string) command {
	return command{givesRows: true, inner: sql, run: func(s *session, ctx context.Context) (*result, error) {
		plan, err := s.client.Explain(ctx, &api.ExplainRequest{Subject: &api.ExplainRequest_Sql{Sql: sql}, SearchPath: s.settings.searchPath(), TimeZone: s.settings.zone()})
		if err != nil {
			return nil, err
		}
		return &result{tag: "EXPLAIN", rows: planRows(strings.Split(strings.TrimSpace(render.Plan(plan)), "\n")...), left: all}, nil
	}}
}

func planRows(lines ...string) *rows { return textRows("QUERY PLAN", lines...) }
