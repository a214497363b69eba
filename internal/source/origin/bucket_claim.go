package origin

// This file keeps two outputs from one prefix in a store that takes If-None-Match and ignores it, as some that speak S3 do.
//
// A writer puts an empty object under a name of its own, and then lists the prefix. It goes on only if that shows nothing of
// another output. Of two writers, the later to list sees the other's claim, or else the parts that were written before that claim was removed.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"braid/internal/base/ctxtime"
)

const (
	// claimPrefix begins with an underscore, so that readers pass over a claim as they do over the marker.
	claimPrefix = "_braid-claim-"
	// A writer lists so many times, with this pause, before it takes another's claim for one that will stay.
	claimListings, claimPause = 20, 500 * time.Millisecond
)

// A remover is the client of a store that needs claims. Google's and Azure's heed the condition on a write, and so need none.
type remover interface {
	remove(ctx context.Context, bucket, key string) error
}

func emptyBody() *io.SectionReader { return io.NewSectionReader(strings.NewReader(""), 0, 0) }

// ownClaims begins the names of the claims of all writers of this output, which may work side by side.
func (u upload) ownClaims() string {
	sum := sha256.Sum256([]byte(u.id))
	return u.nameOf(fmt.Sprintf("%s%x-", claimPrefix, sum[:16]))
}

func (u upload) isClaim(f File) bool    { return strings.HasPrefix(f.Name, u.nameOf(claimPrefix)) }
func (u upload) isOwnClaim(f File) bool { return strings.HasPrefix(f.Name, u.ownClaims()) }

func (u upload) withoutClaims(there []File) []File {
	return slices.DeleteFunc(slices.Clone(there), u.isClaim)
}

// whileClaimed calls write with what is at the prefix, while no writer of another output can add to that.
func (u upload) whileClaimed(ctx context.Context, write func(there []File) error) error {
	store, needsClaim := u.store.(remover)
	if !needsClaim {
		there, err := u.list()
		if err != nil {
			return err
		}
		return write(there)
	}
	claims := []string{u.ownClaims() + rand.Text()}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
		defer cancel()
		for _, name := range claims {
			bucket, key := bucketAndKey(name)
			if err := store.remove(ctx, bucket, key); err != nil { // one that stays keeps out only other outputs, as the parts do
				slog.Debug("remove a claim on a prefix", "name", name, "err", err)
			}
		}
	}()
	if _, err := u.put(ctx, claims[0], emptyBody()); err != nil && !errors.Is(err, errMixing) { // whatever has that name is this writer's
		return err
	}
	there, err := u.awaitRivals(ctx)
	if err != nil {
		return err
	}
	if err := write(u.withoutClaims(there)); err != nil {
		var answer minio.ErrorResponse
		refused := errors.Is(err, errMixing) || errors.As(err, &answer) && answer.StatusCode/100 == 4
		if !refused { // a write that was given up may yet land, so the claim stays
			claims = nil
		}
		return err
	}
	for _, f := range there { // those of writers that were killed; the parts now stand in for them
		if u.isOwnClaim(f) && f.Name != claims[0] {
			claims = append(claims, f.Name)
		}
	}
	return nil
}

// awaitRivals gives a listing that has no other output's claim, or has more than claims. Of several outputs
// that see each other's claims, the one whose claim sorts first waits, and the rest give up.
func (u upload) awaitRivals(ctx context.Context) ([]File, error) {
	for listings := 1; ; listings++ {
		there, err := u.list()
		if err != nil {
			return nil, err
		}
		var rivals []string
		for _, f := range there {
			if !u.isClaim(f) { // then the race is over, and that object stops all writers but those of its output
				return there, nil
			} else if !u.isOwnClaim(f) {
				rivals = append(rivals, f.Name)
			}
		}
		if len(rivals) == 0 {
			return there, nil
		}
		if first := slices.Min(rivals); first < u.ownClaims() || listings == claimListings {
			return nil, u.stranger(first)
		}
		ctxtime.Sleep(ctx, claimPause)
	}
}
