package membership

import (
	"slices"
	"testing"
	"time"

	"braid/internal/base/pki"
	"braid/internal/mesh/meshtest"
)

func TestALapsedCertificateIsRenewedOnlyWithAJoinToken(t *testing.T) {
	nodes := meshtest.New(t, "a/0")
	d := &Manager{Config: Config{Mesh: nodes.Restart("a/0")}, authority: nodes.Authority}
	stranger, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	soon := time.Now().Add(time.Hour)
	for name, c := range map[string]struct {
		hoursExpired time.Duration
		token        string
		renewed      bool
	}{
		"valid":                   {-1, "", true},
		"within the day of grace": {23, "", true},
		"no token":                {25, "", false},
		"half a token":            {25, d.authority.Invite("", soon).String()[:40], false},
		"an expired token":        {25, d.authority.Invite("", time.Now().Add(-time.Minute)).String(), false},
		"another site's token":    {25, d.authority.Invite("a", soon).String(), false},
		"another cluster's token": {25, stranger.Invite("", soon).String(), false},
		"its site's token":        {25, d.authority.Invite("b", soon).String(), true},
	} {
		old, err := d.authority.Sign("b/0", d.Mesh.Identity().Certificate().Leaf.PublicKey, time.Now().Add(-(365*24+c.hoursExpired)*time.Hour))
		if err != nil {
			t.Fatal(err)
		}
		err = checkConsent(d.authority, old, c.token, time.Now())
		d.lapsed.note("b/0", err)
		if (asRefusal(err) == nil) != c.renewed || slices.Contains(Lapsed(d), "b/0") == c.renewed {
			t.Errorf("%s: it gave %v, and the doctor would name %v", name, err, Lapsed(d))
		}
	}
}
