package fair

import "maps"

// A Meter shares a stream of bytes equally between the users who have some to send, by
// start-time fair queueing: always serve the user with the least Position, and Charge what
// was sent. A user who has sent nothing for a while has saved nothing up. It has no clock
// and no lock, and the zero value is ready to use.
type Meter struct {
	now   int64            // the position of the latest bytes to be sent
	ahead map[string]int64 // the positions that are beyond that
}

// Position is how many bytes into the stream the user's next ones belong.
func (m *Meter) Position(user string) int64 { return max(m.now, m.ahead[user]) }

// Charge notes that so many of the user's bytes were sent.
func (m *Meter) Charge(user string, bytes int64) {
	if m.ahead == nil {
		m.ahead = map[string]int64{}
	}
	m.now = m.Position(user)
	maps.DeleteFunc(m.ahead, func(_ string, position int64) bool { return position <= m.now })
	m.ahead[user] = m.now + bytes
}
