package voter

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"braid/internal/mesh/meshtest"
)

// A connection may be accepted just before the proxy closes, and passed on just after.
func TestASocketsNameDoesNotDependOnAFolderThatIsBeingClosed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("long", 30))
	p := must(startProxy(meshtest.New(t, "a/0").Restart("a/0"), ledgerGroup, 1, dir, new(atomic.Int64)))
	before := p.path(clientSocket)
	if p.close(); p.path(clientSocket) != before {
		t.Errorf("it was %s, and is %s", before, p.path(clientSocket))
	}
}
