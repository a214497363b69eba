package mesh_test

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// knock speaks to a port as any program could, and returns what the service says first.
func knock(addr string, identity *pki.Identity, protocols ...string) (protocol, said string, err error) {
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}
	if identity != nil {
		config.Certificates = []tls.Certificate{*identity.Certificate()}
	}
	c, err := tls.Dial("tcp", addr, config)
	if err != nil {
		return "", "", err
	}
	defer c.Close()
	first := make([]byte, len("a/1"))
	n, err := io.ReadFull(c, first)
	return c.ConnectionState().NegotiatedProtocol, string(first[:n]), err
}

func TestOnlyTheClustersNodesReachAService(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0")
	serveBytes(c.Mesh("a/0"))
	addr := c.Member("a/0").Addr
	if _, said, err := knock(addr, check(c.Authority.Issue("a/1")), "braid/"+string(mesh.VersionWith(""))+"/test.bytes"); said != "a/1" {
		t.Fatalf("a member got %q, %v", said, err)
	}
	for who, identity := range map[string]*pki.Identity{"nobody": nil, "another cluster": check(check(pki.NewAuthority()).Issue("a/1"))} {
		if _, said, err := knock(addr, identity, "braid/"+string(mesh.VersionWith(""))+"/test.bytes"); err == nil || said != "" {
			t.Errorf("%s got %q, %v", who, said, err)
		}
	}
}

func TestAUserSeesNoHandlerMeantForNodes(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0")
	c.Mesh("a/0").Handle("/secret", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	user := &http.Client{Transport: &http.Transport{TLSClientConfig: pki.UserTLS(c.Authority.Certificate()), DisableKeepAlives: true}}
	for path, want := range map[string]int{"/healthz": 200, "/secret": 404, "/call/mesh.Who": 404, "/debug/pprof/": 404} {
		response := check(user.Get("https://" + c.Member("a/0").Addr + path))
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s: got %s, want %d", path, response.Status, want)
		}
	}
}

func TestUnknownVersionsAndServicesAreRefusedByName(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "b/0")
	serveBytes(c.Mesh("a/0"))
	protocol, said, _ := knock(c.Member("a/0").Addr, c.Mesh("b/0").Identity(), "braid/"+mesh.WireVersion+"0/test.bytes", "braid/no-service", "braid/no-version")
	if protocol != "braid/no-version" || said != string(mesh.VersionWith("")) {
		t.Errorf("a later version got %q and %q", protocol, said)
	}
	if _, err := c.Mesh("b/0").Dial(t.Context(), "a/0", "test.unknown"); !errors.Is(err, mesh.ErrNoService) {
		t.Errorf("an unknown service: got %v", err)
	}
}

func TestANodeCannotAnswerForAnother(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1", "a/2")
	c.Member("a/2").Addr = c.Member("a/1").Addr
	c.Restart("a/0")
	serveBytes(c.Restart("a/1"))
	if conn, err := c.Mesh("a/0").Dial(t.Context(), "a/2", "test.bytes"); err == nil {
		t.Fatalf("%s was taken for a/2", conn.RemoteAddr())
	}
}

func TestARemovedNodeIsLockedOutEverywhereAndForGood(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "b/0", "b/1")
	stolen := c.Mesh("a/1").Identity()
	serveBytes(c.Mesh("b/1"))
	open := reach(t, c.Mesh("a/1"), "b/1")
	c.Mesh("b/0").Enact(mesh.StatusChange{Name: "a/1", Standing: mesh.Removed}, mesh.StatusChange{Name: "a/1", Count: 9})
	awaitBreak(t, open)
	c.Stop("a/1")
	meshtest.Eventually(t, "its site has forgotten it", func() bool { return len(c.Mesh("a/0").Roster()) == 1 })

	for _, node := range []piece.Node{"a/0", "b/0", "b/1"} {
		c.Stop(node)
	}
	serveBytes(c.Restart("a/0"))
	if _, said, err := knock(c.Member("a/0").Addr, stolen, "braid/"+string(mesh.VersionWith(""))+"/test.bytes"); err == nil {
		t.Fatalf("after a restart it got %q", said)
	}
}

func TestARemovedSiteIsForgotten(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "b/0", "c/0")
	c.Mesh("a/0").Enact(mesh.StatusChange{Name: "c", Standing: mesh.Removed})
	meshtest.Eventually(t, "b has heard", func() bool { return slices.Equal(c.Mesh("b/0").Sites(), []piece.Site{"a", "b"}) })
	if _, said, err := knock(c.Member("b/0").Addr, c.Mesh("c/0").Identity(), "braid/"+string(mesh.VersionWith(""))+"/mesh.link"); err == nil {
		t.Fatalf("c got %q", said)
	}
}

func TestADrainingNodeGivesUpItsOffices(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "a/2", "b/0")
	lead := leadAt(c, "b/0", "a")
	c.Mesh("b/0").Enact(mesh.StatusChange{Name: string(lead), Standing: mesh.Draining, Count: 1})
	meshtest.Eventually(t, "it neither leads nor is a gateway", func() bool {
		return leadAt(c, "b/0", "a") != lead && !slices.Contains(c.Mesh("b/0").Gateways("a"), lead)
	})
	c.Mesh("b/0").Enact(mesh.StatusChange{Name: string(lead), Standing: mesh.Serving, Count: 2})
	meshtest.Eventually(t, "it is a gateway again", func() bool { return slices.Contains(c.Mesh("b/0").Gateways("a"), lead) })
}

// A logLines is a log that a test can wait on.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

func TestANodeRemovedWhileItWasDownIsToldWhyItIsAlone(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1")
	c.Restart("a/0").Enact(mesh.StatusChange{Name: "a/1", Standing: mesh.Removed})
	lines := make(logLines, 1)
	c.Restart("a/1", func(config *mesh.Config) {
		config.Log = slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelError}))
	})
	meshtest.Eventually(t, "it complains", func() bool { return len(lines) > 0 })
	if line := <-lines; !strings.Contains(line, "has been removed") {
		t.Fatalf("it says %s", line)
	}
}
