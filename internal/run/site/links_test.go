package site

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/store"
)

// A site whose only reported link is down counts as having no way out, so a link that shows nothing must be reported too.
func TestALinkIsReportedOnceEvenIfThereIsNothingToSayOfIt(t *testing.T) {
	c := meshtest.Start(t, "a/0", "b/0")
	c.Cut("a", "b") // so that no round trip is measured, and the link is not down yet
	w := NewWorker(c.Mesh("a/0"), ok(store.Open(t.TempDir())), nil, nil, 1)
	defer w.carrier.Close()
	k := links{carrier: w.carrier}
	k.obey(lead.Directive{Carry: map[piece.Site]lead.Carriage{"b": {Of: 1}}})
	if _, told := k.changes()["b"]; !told {
		t.Error("the lead is not told of the link")
	}
	if again, told := k.changes()["b"]; told && !again.Down {
		t.Errorf("the lead is told again: %+v", again)
	}
}
