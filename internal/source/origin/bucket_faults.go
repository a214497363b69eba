package origin

// This file tells a store's passing faults from those that last.

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/minio/minio-go/v7"
)

// MayPass reports whether a failed Fetch from a store is worth repeating at once from the same node, as after a 503 or a broken
// connection. It is not if the store has refused the request, or if the fault is that of the local copy.
func MayPass(err error) bool {
	if answer, ok := errors.AsType[minio.ErrorResponse](err); ok {
		return mayPass(answer.StatusCode) || answer.Code == "RequestTimeout"
	}
	return !errors.Is(err, ErrChanged) && !errors.Is(err, ErrArchived) && !errors.As(err, new(*fs.PathError))
}

// IsArchived begins to read a file, to hear whether its store gives ErrArchived. Any other fault is left for Fetch to find.
func (p *Places) IsArchived(ctx context.Context, name, version string) bool {
	place, err := p.find(name)
	if err == nil {
		_, err = transfer(ctx, name, closedWriter{}, func(ctx context.Context, w io.Writer) error { return place.read(ctx, name, version, w) })
	}
	return errors.Is(err, ErrArchived)
}

type closedWriter struct{}

func (closedWriter) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }
