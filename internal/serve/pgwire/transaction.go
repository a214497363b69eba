package pgwire

import "slices"

// A transaction is what is left of one in which nothing can be written (see define). It bounds the life
// of cursors, and undoes settings. It gives no snapshot, so isolation that needs one is refused.
type transaction struct{ savepoints []savepoint }

type savepoint struct {
	name              string
	settings, lasting settings
}

// maxSavepoints bounds a client that never releases them.
const maxSavepoints = 1000

// change alters the settings. A local change lasts until the transaction ends, or outside one the message or pipeline.
func (s *session) change(local bool, edit func(settings) settings) {
	if s.settings = edit(s.settings); !local {
		s.lasting = edit(s.lasting)
	}
}

// settle ends the life of local settings, and keeps or undoes the other changes.
func (s *session) settle(keep bool) {
	if keep {
		s.begun = s.lasting
	}
	s.settings, s.lasting = s.begun, s.begun
}

func parseBegin(p *parser) command {
	p.take("work", "transaction")
	p.transactionModes() // nothing can be written in it either way
	return does("BEGIN", func(s *session) error {
		if s.transaction == nil {
			s.transaction = new(transaction)
		}
		return nil
	})
}

// transactionModes gives "on" if they say READ ONLY, "off" if READ WRITE, and otherwise "".
func (p *parser) transactionModes() (readOnly string) {
	for {
		switch {
		case p.take("read only"):
			readOnly = "on"
		case p.take("read write"):
			readOnly = "off"
		case p.take("isolation level read committed", "isolation level read uncommitted", "deferrable", "not deferrable", ","):
		case p.take("isolation level"):
			p.fail(unsupported, "%v", errIsolation)
		default:
			return readOnly
		}
	}
}

// parseModes reads the modes in a SET, which may stand for a value of a setting.
func parseModes(p *parser, setting string, local bool) command {
	readOnly := p.transactionModes()
	if readOnly == "" {
		return does("SET", nothing)
	}
	return does("SET", func(s *session) error { return s.set(setting, readOnly, local) })
}

func parseCommit(p *parser) command {
	p.take("work", "transaction")
	return does("COMMIT", func(s *session) error { return s.end(true) })
}

func parseRollback(p *parser) command {
	if p.take("work", "transaction"); !p.take("to savepoint", "to") {
		return does("ROLLBACK", func(s *session) error { return s.end(false) })
	}
	return atSavepoint("ROLLBACK", p.next(), func(s *session, t *transaction, i int) {
		s.settings, s.lasting, t.savepoints = t.savepoints[i].settings, t.savepoints[i].lasting, t.savepoints[:i+1]
	})
}

func (s *session) end(commit bool) error {
	if s.settle(commit); s.transaction != nil {
		s.transaction = nil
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
		case len(t.savepoints) >= maxSavepoints || len(name) > maxSetting:
			return errorf(overLimit, "a transaction may have %d savepoints, with names of %d bytes", maxSavepoints, maxSetting)
		default:
			t.savepoints = append(t.savepoints, savepoint{name, s.settings, s.lasting})
			return nil
		}
	})
}

func parseRelease(p *parser) command {
	p.take("savepoint")
	return atSavepoint("RELEASE", p.next(), func(_ *session, t *transaction, i int) { t.savepoints = t.savepoints[:i] })
}

// atSavepoint makes a command that acts on the latest savepoint of a name.
func atSavepoint(tag, name string, act func(*session, *transaction, int)) command {
	return does(tag, func(s *session) error {
		if t := s.transaction; t != nil {
			for i, m := range slices.Backward(t.savepoints) {
				if m.name == name {
					act(s, t, i)
					return nil
				}
			}
		}
		return errorf(noSavepoint, "there is no savepoint %q", name)
	})
}
