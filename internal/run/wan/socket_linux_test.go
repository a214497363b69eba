package wan

import (
	"errors"
	"log"
	"os"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"braid/internal/mesh/meshtest"
)

// It is not parallel, since it changes what every lane asks for.
func TestALinkWithoutBBRCarriesAndSaysSo(t *testing.T) {
	logged, err := os.Create(t.TempDir() + "/log")
	must(t, err)
	usual, output := bbr, log.Writer()
	t.Cleanup(func() { bbr = usual; log.SetOutput(output); logged.Close() })
	log.SetOutput(logged)

	bbr = reno // every kernel has it
	must(t, CheckBBR())
	bbr, warnOfRefusal = "nonesuch", sync.Once{}
	if err := CheckBBR(); !errors.Is(err, unix.ENOENT) || !strings.Contains(err.Error(), "has not loaded tcp_nonesuch") {
		t.Errorf("an algorithm that does not exist gave %v", err)
	}

	c := meshtest.Start(t, "a/0", "b/0")
	from, to := newEnd(t, c.Mesh("a/0")), newEnd(t, c.Mesh("b/0"))
	p := from.parcel(1 << 20)
	must(t, from.Send(t.Context(), p))
	must(t, to.store.Verify(p.Hash))
	meshtest.Eventually(t, "the log has one line with the cause and the remedy", func() bool {
		text, _ := os.ReadFile(logged.Name())
		return strings.Count(string(text), "tcp_nonesuch") == 1 && strings.Contains(string(text), "modprobe tcp_bbr")
	})
}
