package store

// A hold leaves the index even if the disk refuses to delete it, so nobody will ask for that again. This file tries again by itself.

import (
	"context"
	"errors"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

const deleteAgainAfter = 5 * time.Second

func keepDeleting(ctx context.Context, s *Store) {
	for ctxtime.Sleep(ctx, deleteAgainAfter) {
		deleteAgain(s)
	}
}

// deleteAgain spares whatever has been held again meanwhile.
func deleteAgain(s *Store) {
	for key := range s.undeleted.Range {
		name := key.(holdName)
		unlock := s.lock(name.hash)
		err := s.removeIfUnheld(name.hash)
		if !s.isDurable(name.owner, name.hash) {
			err = errors.Join(err, s.unkeep(Hold{Owner: name.owner, File: piece.File{Hash: name.hash}}))
		}
		if err == nil {
			s.undeleted.Delete(name)
		}
		unlock()
	}
}
