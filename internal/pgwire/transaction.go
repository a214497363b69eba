package pgwire

import "slices"

// A transaction is what is left of one in which nothing can be written (see define). It bounds the life
// of cursors, and undoes settings. It gives no snapshot, so isolation that needs one is refused.
type transaction struct {
	// lasting are the settings that COMMIT keeps: those in force, less what SET LOCAL did.
	lasting settings
	// marks has the beginning, and then the savepoints.
	marks []mark
}

type mark struct {
	name              string
	settings, lasting settings
}

// maxSavepoints bounds a client that never releases them.
const maxSavepoints = 1000

// change alters the settings. Outside a transaction a local change does nothing, as in Postgres.
func (s *session) change(local bool, edit func(settings) settings) {
	if t := s.transaction; t != nil && !local {
		t.lasting = edit(t.lasting)
	}
	if s.transaction != nil || !local {
		s.settings = edit(s.settings)
	}
}

func parseBegin(p *parser) command {
	p.take("work", "transaction")
	p.transactionModes()
	return does("BEGIN", func(s *session) error {
		if s.transaction == nil {
			s.transaction = &transaction{lasting: s.settings, marks: []mark{{settings: s.settings}}}
		}
		return nil
	})
}

func (p *parser) transactionModes() {
	for p.take("isolation level read committed", "isolation level read uncommitted", "read only", "read write", "deferrable", "not deferrable", ",") {
	}
	if p.take("isolation level") {
		p.fail(unsupported, "%v", errIsolation)
	}
}

func parseCommit(p *parser) command {
	p.take("work", "transaction")
	return does("COMMIT", func(s *session) error { return s.end(func(t *transaction) settings { return t.lasting }) })
}

func parseRollback(p *parser) command {
	if p.take("work", "transaction"); !p.take("to savepoint", "to") {
		return does("ROLLBACK", func(s *session) error { return s.end(func(t *transaction) settings { return t.marks[0].settings }) })
	}
	return atSavepoint("ROLLBACK", p.next(), func(s *session, t *transaction, i int) {
		s.settings, t.lasting, t.marks = t.marks[i].settings, t.marks[i].lasting, t.marks[:i+1]
	})
}

func (s *session) end(kept func(*transaction) settings) error {
	if s.transaction != nil {
		s.settings, s.transaction = kept(s.transaction), nil
		s.closePortals(func(p *portal) bool { return p.givesRows && !p.hold })
	}
	return nil
}

func parseSavepoint(p *parser) command {
	name := p.next()
	return does("SAVEPOINT", func(s *session) error {
		switch t := s.transaction; {
		case t == nil:
			return errorf(noTransaction, "SAVEPOINT needs BEGIN before it")
		case len(t.marks) > maxSavepoints || len(name) > maxSetting:
			return errorf(overLimit, "a transaction may have %d savepoints, with names of %d bytes", maxSavepoints, maxSetting)
		default:
			t.marks = append(t.marks, mark{name, s.settings, t.lasting})
			return nil
		}
	})
}

func parseRelease(p *parser) command {
	p.take("savepoint")
	return atSavepoint("RELEASE", p.next(), func(_ *session, t *transaction, i int) { t.marks = t.marks[:i] })
}

// atSavepoint makes a command that acts on the latest mark of a name.
func atSavepoint(tag, name string, act func(*session, *transaction, int)) command {
	return does(tag, func(s *session) error {
		if t := s.transaction; t != nil {
			for i, m := range slices.Backward(t.marks) {
				if i > 0 && m.name == name {
					act(s, t, i)
					return nil
				}
			}
		}
		return errorf(noSavepoint, "there is no savepoint %q", name)
	})
}
