package slicer_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"braid/internal/lab/labtest"
)

// logged counts the lines of all nodes' logs that have some words.
func (c cluster) logged(words string) (lines int) {
	for _, node := range c.Nodes("") {
		log, err := os.ReadFile(node.Log())
		c.Must(err)
		lines += strings.Count(string(log), words)
	}
	return lines
}

func (c cluster) awaitLogged(words string, lines int) {
	c.t.Helper()
	labtest.Eventually(c.t, func() error {
		if got := c.logged(words); got < lines {
			return fmt.Errorf("the logs say %q %d times, and not %d", words, got, lines)
		}
		return nil
	})
}

func (c cluster) refuses(words string, args ...string) {
	c.t.Helper()
	if said, err := c.Braid(c.Context(), "a", args...); err == nil || !strings.Contains(said+err.Error(), words) {
		c.t.Errorf("braid %v is not refused with %q: %s (%v)", args, words, said, err)
	}
}

func TestADeclaredCopyFollowsItsTable(t *testing.T) {
	c := start(t)
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	c.load(1)
	c.awaitLogged("a slice is made", 1)
	c.covered(c.Submit("b", window(1, 1)))

	c.refuses("it has no column parcl", "declare", "scans", "--copy-by", "parcl")
	c.refuses("named twice", "declare", "scans", "--copy-by", "parcel,PARCEL")
	c.refuses("is empty", "declare", "scans", "--copy-by", "")
	c.Do("a", "declare", "scans", "--end-copy-by")
	c.awaitLogged("a copy is obsolete", 1)
}
