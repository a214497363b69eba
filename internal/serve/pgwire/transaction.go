package pgwire

import (
	"context"
	"slices"

	"braid/internal/base/ddl"
)

// A transaction bounds the life of cursors, undoes settings, and holds one change until it ends.
// It gives no snapshot, so isolation that needs one is refused.
type transaction struct {
	savepoints []savepoint
	change     *change
	// failed says that a statement has, so nothing may be committed. Unlike in Postgres, queries go on.
	failed bool
}

// pending is nil outside a transaction too.
func (t *transaction) pending() *change {
	if t == nil {
		return nil
	}
	return t.change
}

// status is the state as Postgres reports it, by which drivers know that they must roll back.
func (t *transaction) status() byte {
	switch {
	case t == nil:
		return 'I'
	case t.failed:
		return 'E'
	}
	return 'T'
}

func refuseAfterFailure(tag string) error {
	return errorf(failedTransaction, "%s cannot run, since an earlier statement of this transaction has failed; roll it back", tag)
}

type savepoint struct {
	name              string
	settings, lasting settings
	steps             int // of the change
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
	readOnly := p.transactionModes()
	return does("BEGIN", func(s *session) error {
		if model := s.settings.model(); model.State == ddl.Hidden { // a later statement could not be sent again by itself
			return errorf(inTransaction, "%v", model.Refusal())
		}
		if s.transaction == nil {
			s.transaction = new(transaction)
		}
		if readOnly != "" {
			return s.set(localReadOnlySetting, readOnly, true)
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
	return command{run: func(s *session, ctx context.Context) (_ *result, err error) {
		if held := s.transaction.pending(); held != nil && s.transaction.failed {
			err = unlessSentBefore(ctx, s, errorf(failedTransaction, "the transaction has been rolled back, since one of its statements failed"))
		} else if held != nil {
			err = held.commit(ctx, s)
		} else if s.transaction != nil && s.transaction.failed { // the tag is how Postgres says so
			s.end(false)
			return &result{tag: "ROLLBACK"}, nil
		}
		s.end(err == nil)
		return &result{tag: "COMMIT"}, err
	}}
}

func parseRollback(p *parser) command {
	if p.take("work", "transaction"); !p.take("to savepoint", "to") {
		return does("ROLLBACK", func(s *session) error { s.end(false); return nil })
	}
	return atSavepoint("ROLLBACK", p.next(), func(s *session, t *transaction, i int) error {
		if t.savepoints[i].steps == 0 {
			t.change = nil
		} else if t.savepoints[i].steps != t.change.tried() {
			return errorf(unsupported, "braid cannot undo a part of a transaction's change; roll back all of it")
		}
		back := t.savepoints[i]
		s.settings, s.lasting, t.savepoints, t.failed = back.settings, back.lasting, t.savepoints[:i+1], false
		return nil
	})
}

func (s *session) end(commit bool) {
	if s.settle(commit); s.transaction != nil {
		s.transaction = nil
		s.closePortals(func(p *portal) bool { return p.givesRows && !p.hold })
	}
}

func parseSavepoint(p *parser) command {
	name := p.next()
	return does("SAVEPOINT", func(s *session) error {
		switch t := s.transaction; {
		case t == nil:
			return errorf(noTransaction, "SAVEPOINT needs BEGIN before it")
		case t.failed: // or a rollback to it would undo the failure, and not the statement that failed
			return refuseAfterFailure("SAVEPOINT")
		case len(t.savepoints) >= maxSavepoints || len(name) > maxSetting:
			return errorf(overLimit, "a transaction may have %d savepoints, with names of %d bytes", maxSavepoints, maxSetting)
		default:
			t.savepoints = append(t.savepoints, savepoint{name, s.settings, s.lasting, t.change.tried()})
			return nil
		}
	})
}

func parseRelease(p *parser) command {
	p.take("savepoint")
	return atSavepoint("RELEASE", p.next(), func(_ *session, t *transaction, i int) error {
		if t.failed {
			return refuseAfterFailure("RELEASE")
		}
		t.savepoints = t.savepoints[:i]
		return nil
	})
}

// atSavepoint makes a command that acts on the latest savepoint of a name.
func atSavepoint(tag, name string, act func(*session, *transaction, int) error) command {
	return does(tag, func(s *session) error {
		if t := s.transaction; t != nil {
			for i, m := range slices.Backward(t.savepoints) {
				if m.name == name {
					return act(s, t, i)
				}
			}
		}
		return errorf(noSavepoint, "there is no savepoint %q", name)
	})
}
