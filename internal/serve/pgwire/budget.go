package pgwire

import "sync"

const (
	// userBudget bounds the memory that all of one user's connections to a node keep between their messages.
	userBudget = 512 << 20
	// connectionBytes allows for a connection's buffers, and for the longest message.
	connectionBytes = maxMessage
)

// budgets has what each user's connections hold.
type budgets struct {
	mu   sync.Mutex
	held map[string]int
}

// change adds to a user's bytes, and gives their new sum.
func (b *budgets) change(user string, bytes int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	sum := b.held[user] + bytes
	if b.held[user] = sum; sum == 0 {
		delete(b.held, user)
	}
	return sum
}

// account notes what the session holds now. It gives an error if its user then holds too much to be given more.
func (s *session) account() error {
	bytes := connectionBytes
	for _, st := range s.statements {
		bytes += st.size()
	}
	for _, p := range s.portals {
		bytes += len(p.query) + len(p.inner)
		if r := p.result; r != nil && r.rows != nil && r.rows.block != nil && !r.borrowed {
			bytes += r.rows.block.Size()
		}
	}
	sum := s.budgets.change(s.user, bytes-s.accounted)
	if s.accounted = bytes; sum > userBudget {
		return errorf(overLimit, "the connections, cursors and prepared statements of user %s hold over %d MiB at this node; close some", s.user, userBudget>>20)
	}
	return nil
}
