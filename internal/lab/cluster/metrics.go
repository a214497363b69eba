package cluster

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"

	"braid/client"
	"braid/internal/base/pki"
)

// A Scraper reads one node's metrics, as Prometheus would.
type Scraper struct {
	node      *Node
	token     string
	transport *http.Transport
}

// NewScraper connects at the first Read, and stays connected until Close.
func (n *Node) NewScraper() (*Scraper, error) {
	profile, err := client.ReadProfile(n.cluster.Profile(n.Name.Site()))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(profile.Authority))
	return &Scraper{n, profile.Token, &http.Transport{
		DialContext: n.cluster.Dialer(n.Name.Site()), TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: pki.ServerName}, DisableCompression: true,
	}}, nil
}

// Close ends its connection.
func (s *Scraper) Close() { s.transport.CloseIdleConnections() }

func (s *Scraper) get(ctx context.Context, page string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+s.node.Addr+page, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.token)
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("read %s of %s: %w", page, s.node.Name, err)
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("read %s of %s: %s", page, s.node.Name, response.Status)
	}
	return response.Body, nil
}

// Save writes a page, such as one of Go's profiles, to a file.
func (s *Scraper) Save(ctx context.Context, page, path string) error {
	body, err := s.get(ctx, page)
	if err != nil {
		return err
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	if err != nil {
		return fmt.Errorf("read %s of %s: %w", page, s.node.Name, err)
	}
	return os.WriteFile(path, content, 0o644)
}

// Read gives a page's values by their series, such as `braid_site_up{site="oslo"}`.
func (s *Scraper) Read(ctx context.Context, page string) (map[string]float64, error) {
	body, err := s.get(ctx, page)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	values, lines := map[string]float64{}, bufio.NewScanner(body)
	for lines.Scan() {
		line := lines.Text()
		if space := strings.LastIndexByte(line, ' '); space > 0 && line[0] != '#' {
			if values[line[:space]], err = strconv.ParseFloat(line[space+1:], 64); err != nil {
				return nil, fmt.Errorf("read %s of %s: %w", page, s.node.Name, err)
			}
		}
	}
	return values, lines.Err()
}
