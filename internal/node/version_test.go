package node_test

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/pki"
	"braid/internal/lab/labtest"
	"braid/internal/node"
)

func TestTheDoctorTellsAnotherVersionFromADarkSite(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	odd := c.Nodes("c/0")[0]
	config, err := node.ReadConfig(odd.Config())
	c.Must(err)
	identity, err := pki.LoadIdentity(config.Identity)
	c.Must(err)
	restart := c.Fault("kill: c/0")

	// This is how every release answers a caller whose wire version is not its own.
	other, err := tls.Listen("tcp", odd.Addr, &tls.Config{
		Certificates: []tls.Certificate{*identity.Certificate()}, NextProtos: []string{"braid/no-version"}, ClientAuth: tls.RequireAnyClientCert,
	})
	c.Must(err)
	defer other.Close()
	go func() {
		for conn, err := other.Accept(); err == nil; conn, err = other.Accept() {
			_ = conn.(*tls.Conn).HandshakeContext(t.Context()) // the caller sees any failure
			conn.Close()
		}
	}()
	labtest.Eventually(t, func() error {
		printed, err := c.Braid(c.Context(), "a", "doctor")
		if err == nil || !strings.Contains(printed, "version mismatch: 1 node runs another release") || !strings.Contains(printed, ": c/0") || strings.Contains(printed, "is dark") {
			return fmt.Errorf("the doctor said (%v):\n%s", err, printed)
		}
		return nil
	})

	other.Close()
	restart()
	labtest.Eventually(t, func() error {
		_, err := c.Braid(c.Context(), "a", "doctor")
		return err
	})
}
