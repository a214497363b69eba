package core

import (
	"context"
	"errors"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// Callers branch on these with errors.Is.
var (
	ErrUnavailable = kv.ErrUnavailable
	ErrNotFound    = kv.ErrNotFound
	ErrInvalid     = kv.ErrInvalid
	ErrTooLarge    = kv.ErrTooLarge
	ErrUndecodable = kv.ErrUndecodable
	ErrFinished    = errors.New("finished is final")
	// ErrFenced tells a driver or a loader that its work is no longer wanted.
	ErrFenced = errors.New("superseded")
	// ErrChanged means that what the caller read is out of date: read it again.
	ErrChanged = errors.New("changed since it was read")
	// ErrLoading means that a load is in the way. It passes by itself, so clients try again.
	ErrLoading = errors.New("the site is still loading")
	// ErrForged means that a record lacks its site's signature: some node's key is in wrong hands.
	ErrForged = errors.New("a record in the ledger is forged")
)

const (
	// RevisionJump is added to the revision by a restore.
	RevisionJump = 1 << 32
	cachedBlobs  = 1024
)

// Voters finds a voter to talk to.
type Voters interface {
	kv.Voters
	// Lopsided reports whether one site has most of the votes, though the cluster has others.
	Lopsided() bool
	// AwaitSecondSite returns once a member at one of those others has a revision, or the ledger is no longer lopsided.
	AwaitSecondSite(ctx context.Context, revision int64) error
	// GraceLeft is how much longer this node must spare files because of the ledger's last restore.
	GraceLeft() time.Duration
	// OriginID tells this ledger from those that restores have made, or will make.
	OriginID() piece.ID
	// Era rises with each restore, and has at most 28 bits. It is zero before the first.
	Era() uint64
	// FromOwnCopy reports whether the last restore was of a member's database, and not of a backup.
	FromOwnCopy() bool
}
