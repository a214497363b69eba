package api

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/internal/base/piece"
)

// LimitsOf has the limits that are not zero. It is nil if all are.
func LimitsOf(limits piece.Limits) *Limits {
	if limits == (piece.Limits{}) {
		return nil
	}
	l := new(Limits)
	for _, r := range piece.Resources {
		if limits[r] != 0 {
			l.Set(r, limits[r])
		}
	}
	return l
}

// Set sets one limit, even to zero.
func (l *Limits) Set(r piece.Resource, amount int64) {
	switch r {
	case piece.Scratch:
		l.Scratch = &amount
	case piece.Spill:
		l.Spill = &amount
	case piece.Output:
		l.Output = &amount
	case piece.Egress:
		l.Egress = &amount
	case piece.Time:
		l.Time = durationpb.New(time.Duration(amount))
	}
}

// Amounts has the limits that are set.
func (l *Limits) Amounts() map[piece.Resource]int64 {
	amounts := map[piece.Resource]int64{}
	if l == nil {
		return amounts
	}
	for r, bytes := range map[piece.Resource]*int64{piece.Scratch: l.Scratch, piece.Spill: l.Spill, piece.Output: l.Output, piece.Egress: l.Egress} {
		if bytes != nil {
			amounts[r] = *bytes
		}
	}
	if l.Time != nil {
		amounts[piece.Time] = int64(l.Time.AsDuration())
	}
	return amounts
}
