// Package tier divides the tests between `make test`, which must stay quick, and `make test-all`.
package tier

import "testing"

// Slow leaves a test out of `make test`. Call it in a test that takes over two seconds or
// much memory, or that needs root. Tests that run the braid binary are slow already.
func Slow(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("`make test-all` runs this test")
	}
}
