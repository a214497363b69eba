package client

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
)

// ShowDashboard passes a browser's requests on to the cluster's dashboard until
// the context ends, and returns the address to open. A browser can then do
// without the token and without trusting the cluster's authority. The address
// holds a secret, and gives nothing but the dashboard.
func (c *Client) ShowDashboard(ctx context.Context, listen string) (string, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return "", fmt.Errorf("serve the dashboard: %w", err)
	}
	secret := strings.ToLower(rand.Text())
	server := &http.Server{ReadHeaderTimeout: connectLimit, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given, page, ok := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if !ok || subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1 || r.Method != http.MethodGet || strings.Contains(page, "..") {
			http.Error(w, "open the whole address that braid printed", http.StatusNotFound)
			return
		}
		c.relay(w, r, "/dashboard/"+page)
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(listener)
	return fmt.Sprintf("http://%s/%s/", listener.Addr(), secret), nil
}

// relay tries one node. The page asks again soon, and then gets the next.
func (c *Client) relay(w http.ResponseWriter, r *http.Request, path string) {
	at := c.current.Load()
	proxy := httputil.ReverseProxy{
		Transport: c.signed,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL = &url.URL{Scheme: "https", Host: c.addresses[at%uint32(len(c.addresses))], Path: path, RawQuery: r.URL.RawQuery}
			p.Out.Header.Del("Cookie") // they are those of other programs on localhost, and may be more than a node takes
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if !errors.Is(err, context.Canceled) {
				c.current.CompareAndSwap(at, at+1)
			}
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(w, r)
}
