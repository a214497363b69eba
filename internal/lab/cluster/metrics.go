package cluster

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"braid/client"
	"braid/internal/pki"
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

// Read gives a page's values by their series, such as `braid_site_up{site="oslo"}`.
func (s *Scraper) Read(ctx context.Context, page string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+s.node.Addr+page, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.token)
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("read %s of %s: %w", page, s.node.Name, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("read %s of %s: %s", page, s.node.Name, response.Status)
	}
	values, lines := map[string]float64{}, bufio.NewScanner(response.Body)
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
