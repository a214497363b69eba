package pgwire

// This file writes a statement's values into its SQL, since a job's record is SQL.

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/serve/pgwire/value"
)

// withValues needs a value for each parameter.
func (s *session) withValues(st *statement, m *pgproto3.Bind) (string, error) {
	total := 0
	sql := withUntypedLists(st, m)
	if strings.Contains(sqltext.Fold(sql), "float") { // later, the cast of a 32-bit value would be widened with the client's own
		sql = widenFloats(sql, floatsToWiden(castWords(sql)))
	}
	return sqltext.Bind(sql, func(name string) (literal string, err error) {
		n, _ := strconv.Atoi(name) // parse has checked it
		kind, given, needed := st.kind(n-1), m.Parameters[n-1], ""
		if st.needed != nil && st.declared[n-1] == 0 {
			needed = st.needed[n-1]
		}
		switch {
		case given != nil:
			if literal, err = s.decoder.Literal(kind.For(needed, given), given, isBinary(m.ParameterFormatCodes, n-1)); err != nil {
				return "", errorf(badData, "read $%d: %v", n, err)
			}
		case st.inferred != nil: // with the type that its columns were described by
			literal = value.KindOf(st.inferred[n-1]).For(needed, nil).Null()
		case kind.IsText():
			literal = "NULL"
		default:
			literal = kind.Null()
		}
		if total += len(literal); total > maxMessage {
			return "", errorf(overLimit, "the values take over %d bytes as SQL; load long lists as a table", maxMessage)
		}
		return literal, nil
	})
}

// withUntypedLists leaves a list in = ANY($1) or <> ALL($1) without a type, if the inferred one would cut its values. It becomes an IN list,
// which takes the type that the column has when the job runs. A write needs that, since checkParameters would come too late for it.
func withUntypedLists(st *statement, m *pgproto3.Bind) string {
	lists := map[string]string{}
	for i, needed := range st.needed {
		if st.declared[i] == 0 && !isBinary(m.ParameterFormatCodes, i) && value.CutsList(needed, m.Parameters[i]) {
			lists["$"+strconv.Itoa(i+1)] = sqltext.Quote(string(m.Parameters[i]))
		}
	}
	if len(lists) == 0 {
		return st.sql
	} else if changes, _ := ddl.Parse(st.sql); changes == nil {
		return st.sql
	}
	var places []word
	var forms []string
	for p, room := newParser(st.sql), maxMessage; len(p.words) > 2; p.words = p.words[min(1, len(p.words)):] {
		if membershipOperator(p) != "" && len(p.words) > 1 && lists[p.words[0].text] != "" && p.words[1].text == ")" {
			places, forms = append(places, p.words[0]), append(forms, lists[p.words[0].text])
			if room -= len(lists[p.words[0].text]); room < 0 {
				return st.sql // withValues refuses so many
			}
		}
	}
	return replaceWords(st.sql, places, forms)
}

// valueTypes lists the types that withValues has taken from columns for some values. Their job must fail if those columns change.
func valueTypes(st *statement, m *pgproto3.Bind) (types []string) {
	if st.overTables == "" {
		return nil
	}
	_, _ = sqltext.Bind(withUntypedLists(st, m), func(name string) (string, error) { // withValues has reported any error
		n, _ := strconv.Atoi(name)
		if given, needed := m.Parameters[n-1], st.needed[n-1]; st.declared[n-1] == 0 && given != nil && !st.kind(n-1).For(needed, given).IsText() {
			types = append(types, strings.TrimSuffix(needed, "[]"))
		}
		return "", nil
	})
	return slices.Compact(slices.Sorted(slices.Values(types)))
}

// checkParameters infers a statement's types again, since a load may have widened a column. A client
// that was told the old ones may have cut its values to fit them, so it must prepare the statement again.
// After a query has run, any change of type fails it, since it may have waited for that load with its values already written.
func checkParameters(ctx context.Context, s *session, st *statement, hasRun bool) error {
	if st.overTables == "" || !slices.Contains(st.declared, 0) {
		return nil
	}
	now := &statement{declared: st.declared}
	if _, err := s.infer(ctx, now, command{query: st.overTables}); err != nil {
		return err
	}
	for i, oid := range st.declared {
		if oid == 0 && (st.toldTypes && now.inferred[i] != st.inferred[i] || hasRun && now.needed[i] != st.needed[i]) {
			return errChangedColumns
		}
	}
	st.inferred, st.needed, st.openToLists = now.inferred, now.needed, now.openToLists
	return nil
}

// asSent is withValues without what the connection has learned of the statement, so it is the same on any connection.
func asSent(s *session, st *statement, m *pgproto3.Bind) string {
	fresh := &statement{sql: st.sql, declared: slices.Clone(st.declared)}
	for i, given := range m.Parameters {
		if kind := st.kind(i); given != nil && kind.Element != nil && isBinary(m.ParameterFormatCodes, i) {
			fresh.declared[i] = kind.OID()
		}
	}
	sql, _ := s.withValues(fresh, m) // if it is too long, the statement is known only by its SQL
	return sql
}

// refuseTextOrList refuses a value such as {a,b} that has no type, if the query has a meaning both for that text and for that list.
// psycopg sends a string and a list of strings alike.
func refuseTextOrList(ctx context.Context, s *session, st *statement, m *pgproto3.Bind) error {
	var doubtful []int
	for i, open := range st.openToLists {
		if open && st.declared[i] == 0 && st.kind(i).IsText() && !isBinary(m.ParameterFormatCodes, i) {
			if _, err := value.SplitArray(m.Parameters[i]); err == nil {
				doubtful = append(doubtful, i)
			}
		}
	}
	if len(doubtful) == 0 || st.toldTypes {
		return nil
	}
	c, err := parseCommand(st.sql)
	if err != nil {
		return err
	}
	for _, lists := range append(slices.Collect(slices.Chunk(doubtful, 1)), doubtful) {
		probe := &statement{declared: slices.Clone(st.declared)}
		for _, i := range lists {
			probe.declared[i] = pgtype.TextArrayOID
		}
		if _, err := s.infer(ctx, probe, c); err == nil {
			return errorf(unsupported, "$%d has no type, and may be text or a list here; write $%[1]d::text[] or $%[1]d::text", lists[0]+1)
		} else if !isUsers(err) {
			return err
		}
	}
	return nil
}
