package pgwire

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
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
	if statement.Verb == ddl.Create && statement.Kind == ddl.Table {
		sql = withDuckColumnTypes(sql)
	}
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
		st := step{Statement: statement, sent: sent, sql: sql, query: runs}
		if err := st.admit(ctx, s); err != nil {
			return nil, unlessSentBefore(ctx, s, err)
		} else if s.transaction == nil {
			return st.carryOut(ctx, s)
		}
		held, err := st.hold(ctx, s)
		return held, unlessSentBefore(ctx, s, err)
	}}
	if statement.Kind == ddl.Table && !statement.Lenient { // which may do nothing, and then needs none of its tables
		c.inner = runs
	}
	return c, true, nil
}

// withDuckColumnTypes respells the types of CREATE TABLE t (column type, ...) that mean less in DuckDB than in Postgres.
func withDuckColumnTypes(sql string) string {
	words := castWords(sql)
	if slices.ContainsFunc(words, func(w word) bool { return w.text == "as" }) {
		return sql
	}
	var types []word
	var forms []string
	for i := slices.IndexFunc(words, func(w word) bool { return w.text == "(" }) + 1; i > 0 && i < len(words)-1; i++ {
		if form := columnTypes[words[i].text]; form != "" && words[i-1].text != "(" && words[i-1].text != "," && words[i+1].text != "(" {
			types, forms = append(types, words[i]), append(forms, form)
		}
	}
	return replaceWords(sql, types, forms)
}

var columnTypes = map[string]string{"float": "DOUBLE", "jsonb": "JSON", "numeric": anyNumeric, "decimal": anyNumeric}

// anyNumeric stands for Postgres's numeric of no stated width, which has all the places that its values have.
const anyNumeric, placesOfAnyNumeric = "DECIMAL(38,9)", 9

// parseIndex reads CREATE INDEX, which pandas sends for a frame's index. It changes no answer, so it is passed over.
func parseIndex() command {
	return does("CREATE INDEX", func(s *session) error {
		s.wire.warn("no index was made, since braid reads tables by their partitions and statistics", "")
		return nil
	})
}

// A step is a statement that changes something.
type step struct {
	*ddl.Statement
	sent origin
	// sql has DuckDB's literals, and so has query, which is the part that it runs or stores, if any.
	sql, query string
	// expects is the API's expected_table, for a statement that a transaction has held.
	expects *string
}

// admit refuses a statement that the session may not make, and gives the session its own schema if that needs one.
func (st step) admit(ctx context.Context, s *session) error {
	if s.transaction != nil && s.transaction.failed {
		return refuseAfterFailure(st.Tag())
	}
	for _, guard := range []string{readOnlySetting, localReadOnlySetting} {
		if s.settings[guard] == "on" {
			return errorf(readOnly, "%s cannot run while %s is on", st.Tag(), guard)
		}
	}
	if st.Schema == ddl.Temporary && s.temporary.name == "" {
		return s.temporary.create(ctx)
	}
	return nil
}

// carryOut runs a statement, which takes effect at once and for good.
func (st step) carryOut(ctx context.Context, s *session) (*result, error) {
	sent, query := st.sent, st.query
	s.defining = true
	sql, err := s.withExactLiterals(ctx, st.sql, query)
	if s.defining = false; err != nil {
		return nil, unlessSentBefore(ctx, s, err)
	}
	req := &api.SubmitRequest{Sql: sql, RequestId: s.requests.take(s.settings[resendSetting]), ValueTypes: sent.valueTypes}
	if s.settings[fixedTypesSetting] == "on" {
		req.ValueTypes = []string{api.EveryType}
	}
	if req.ExpectedTable = st.expects; s.settings[expectedSetting] != "" {
		req.ExpectedTable = new(s.settings[expectedSetting])
	}
	if s.settings[abandonSetting] == "on" {
		var stop func()
		ctx, stop = s.wire.whileConnected(ctx)
		defer stop()
	}
	req.ExpectedView = s.settings[viewSetting]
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
		plan, err := s.client.Explain(ctx, &api.ExplainRequest{Subject: &api.ExplainRequest_Sql{Sql: sql},
			SearchPath: s.temporary.before(s.settings), TimeZone: s.settings.zone(), Model: s.settings[modelSetting]})
		if err != nil {
			return nil, err
		}
		return &result{tag: "EXPLAIN", rows: planRows(strings.Split(strings.TrimSpace(render.Plan(plan)), "\n")...), left: all}, nil
	}}
}

func planRows(lines ...string) *rows { return textRows("QUERY PLAN", lines...) }
