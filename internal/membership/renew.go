package membership

import (
	"context"
	"crypto/x509"
	"log/slog"
	"time"

	"braid/internal/mesh"
	"braid/internal/pki"
)

const (
	renewMethod = "membership.Renew"
	// A failed renewal is tried again soon at first, since the node may just
	// have started, and then less often.
	firstRetry   = time.Second
	longestRetry = time.Hour
)

func (d *Desk) keepRenewed(ctx context.Context) {
	retry := firstRetry
	for wait := time.Duration(0); sleep(ctx, wait); {
		cert := d.Mesh.Identity().Certificate().Leaf
		if wait = longestRetry; time.Now().Before(pki.RenewalTime(cert)) {
			continue
		}
		if err := d.renew(ctx, cert); err != nil {
			slog.Warn("cannot renew this node's certificate", "expires", cert.NotAfter, "err", err)
			wait, retry = retry, min(2*retry, longestRetry)
		}
	}
}

func (d *Desk) renew(ctx context.Context, old *x509.Certificate) error {
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	der, err := askSigner[[]byte, []byte](ctx, d, renewMethod, &old.Raw)
	if err != nil {
		return err
	}
	cert, err := x509.ParseCertificate(*der)
	if err != nil {
		return err
	}
	if err := d.Mesh.Identity().Replace(cert); err != nil {
		return err
	}
	slog.Info("renewed this node's certificate", "expires", cert.NotAfter)
	return d.Mesh.Identity().Save(d.Dir)
}

// signRenewal extends the caller's own certificate, and no other.
func (d *Desk) signRenewal(ctx context.Context, der *[]byte) (*[]byte, error) {
	old, err := x509.ParseCertificate(*der)
	if err != nil {
		return nil, refuse("read the old certificate: %w", err)
	}
	if _, err := d.Mesh.Identity().Verify([]*x509.Certificate{old}); err != nil || pki.NodeOf(old) != mesh.Caller(ctx) {
		return nil, refuse("%s may renew only its own certificate", mesh.Caller(ctx))
	}
	cert, err := d.authority.Renew(old, time.Now())
	if err != nil {
		return nil, err
	}
	return &cert.Raw, nil
}
