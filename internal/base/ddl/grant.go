package ddl

import (
	"slices"
	"strings"
)

// A statement with one of these verbs has an Access. Its Kind is Table, also for a view, or Schema for ALL TABLES IN SCHEMA.
const (
	Grant  Verb = "GRANT"
	Revoke Verb = "REVOKE"
)

// An Access says to whom the right to read is granted, or from whom it is revoked.
type Access struct {
	// Users keep their case.
	Users  []string
	Public bool
	// Future says that the table need not exist yet. Without it, a mistyped name is an error.
	Future bool
}

// parseGrant reads a GRANT or a REVOKE, and gives nil for other SQL.
func parseGrant(sql string) (*Statement, error) {
	p := newParser(sql, "grant", "revoke")
	if p == nil {
		return nil, nil
	}
	s := &Statement{Verb: Verb(strings.ToUpper(p.next())), Definition: Definition{Kind: Table}, Access: new(Access)}
	p.tag = s.Tag()
	p.refuseSeveral()
	if !p.take("select") && (s.Verb == Grant || !p.take("all privileges", "all")) || p.sees(",", "(") {
		p.fail("the only privilege is SELECT, on whole tables; a table is changed by the owner of its name, and `braid user add` gives roles")
	}
	p.need("on")
	if p.take("all tables in schema") {
		s.Kind = Schema
	} else if s.Access.Future = p.take("future table"); !s.Access.Future {
		p.take("table")
	}
	if p.target(s); p.sees(",") {
		p.fail("name one table at a time, or ALL TABLES IN SCHEMA")
	}
	p.need(map[Verb]string{Grant: "to", Revoke: "from"}[s.Verb])
	for more := true; more; more = p.take(",") {
		if p.take("public") {
			s.Access.Public = true
		} else if user := p.name(); !slices.Contains(s.Access.Users, user) {
			s.Access.Users = append(s.Access.Users, user)
		}
	}
	if p.sees("with grant option") {
		p.fail("only the owner of a name and administrators can grant it; leave WITH GRANT OPTION out")
	} else if p.sees("-", ".", "@", "+", "=") {
		p.fail(`put a user's name in double quotes, as in "ada@example.com"`)
	} else if !p.done() {
		p.unexpected()
	}
	return s, p.err
}

// ShownGrants reads SHOW GRANTS [ON [TABLE] name], and gives nil for other SQL. The Name is empty if there is none.
func ShownGrants(sql string) (*Definition, error) {
	p := newParser(sql, "show")
	if p == nil || !p.take("show grants") {
		return nil, nil
	}
	s := &Statement{Definition: Definition{Kind: Table}}
	if p.tag = "SHOW GRANTS"; p.take("on table", "on") {
		p.target(s)
	}
	if !p.done() {
		p.unexpected()
	}
	return &s.Definition, p.err
}
