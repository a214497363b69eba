package piece

// A Position is a revision of one site's log. Positions only rise, also from one epoch to the next. Zero comes before all.
type Position int64

// EpochBits is the number of a position's bits that count within an epoch.
const EpochBits = 36

// Epoch counts the times that the log has had to start again from a copy which may have lacked writes.
func (p Position) Epoch() int64 { return int64(p) >> EpochBits }
