// Package x reads the switches of a trial from the environment. The next commit removes it.
package x

import (
	"os"
	"strconv"
)

// F is a switch's number, or else the default.
func F(name string, otherwise float64) float64 {
	if n, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return n
	}
	return otherwise
}

// On reports whether a switch is set.
func On(name string) bool { return F(name, 0) != 0 }
