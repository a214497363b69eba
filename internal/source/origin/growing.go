package origin

import (
	"context"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

// growing is Latest for a file in a folder that may gain bytes while it is read.
const growing = "growing"

// FetchGrowing copies a file as it is now to a new local path. Bytes that are appended meanwhile are left out,
// and any other change gives ErrChanged.
func (p *Places) FetchGrowing(ctx context.Context, name, to string) (piece.File, error) {
	if InStore(name) {
		return p.Fetch(ctx, name, Latest, to)
	}
	return p.Fetch(ctx, name, growing, to)
}

// copyFirst reads a file's first bytes twice, since its times cannot tell an append from a rewrite.
func copyFirst(file *os.File, size int64, to io.Writer) error {
	copied, again := xxh3.New(), xxh3.New()
	for _, w := range []io.Writer{io.MultiWriter(to, copied), again} {
		if n, err := io.Copy(w, io.NewSectionReader(file, 0, size)); err != nil {
			return err
		} else if n < size {
			return ErrChanged
		}
	}
	if copied.Sum128() != again.Sum128() {
		return ErrChanged
	}
	return nil
}
