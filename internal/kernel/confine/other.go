//go:build !linux

package confine

import (
	"fmt"
	"io"
)

// RunChildIfAsked does nothing on this system.
func RunChildIfAsked() {}

func (w *watch) run(func(io.Reader) error) error {
	return fmt.Errorf("%w: that needs Linux", ErrUnavailable)
}
