//go:build !linux

package confine

import (
	"fmt"
	"io"
	"os"
)

// RunChildIfAsked does nothing on this system.
func RunChildIfAsked() {}

func queued(*os.File) int64 { return 0 }

func (w *watch) run(func(io.Reader) error) error {
	return fmt.Errorf("%w: that needs Linux", ErrUnavailable)
}
