package origin

// This file asks an Iceberg REST catalog for a table. That takes two requests of the protocol. The client
// in iceberg-go would add 47 MB to the program, and 140 ms to each start of it (journal/table-formats.md).

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
)

// A table in a catalog is named iceberg://CATALOG/NAMESPACE/TABLE, with more slashes for a nested namespace.
const catalogScheme = "iceberg://"

// InCatalog reports whether a location names a table in a catalog.
func InCatalog(location string) bool { return strings.HasPrefix(location, catalogScheme) }

func catalogNames(location string) []string {
	if !InCatalog(location) {
		return nil
	}
	return strings.Split(strings.TrimPrefix(location, catalogScheme), "/")
}

// A Catalog is an Iceberg REST catalog, and the way to reach it. It only says which files a table has. They are
// read from the stores and folders of the configuration, and never with credentials that the catalog hands out.
type Catalog struct {
	// Name stands for it in locations.
	Name string `json:"name"`
	// URI is like https://catalog.example.net/api/catalog, without the /v1.
	URI       string `json:"uri"`
	Warehouse string `json:"warehouse,omitempty"`
	// Requests carry the token, or else one that OAuth 2 gives for the client's ID and secret, or else none.
	Token        string `json:"token,omitempty"`
	ClientID     string `json:"client_id,omitempty"`
	ClientSecret string `json:"client_secret,omitempty"`
	// TokenURI and Scope are by default the catalog's own /v1/oauth/tokens, and "catalog".
	TokenURI string `json:"token_uri,omitempty"`
	Scope    string `json:"scope,omitempty"`
}

func (c Catalog) check(others []Catalog) error {
	switch {
	case c.Name == "" || strings.Contains(c.Name, "/") || slices.ContainsFunc(others, func(other Catalog) bool { return other.Name == c.Name }):
		return errors.New("name: give each catalog one of its own, without a slash")
	case !isPlainURL(c.URI) || c.TokenURI != "" && !isPlainURL(c.TokenURI):
		return errors.New("uri, token_uri: write them like https://catalog.example.net/api, without a user or a query")
	case (c.ClientID == "") != (c.ClientSecret == "") || c.Token != "" && c.ClientID != "":
		return errors.New("give either a token, or a client_id and a client_secret")
	}
	return nil
}

type catalogClient struct {
	Catalog
	http atomic.Pointer[http.Client]
}

func (c Catalog) open() *catalogClient {
	c.URI = strings.TrimSuffix(c.URI, "/")
	opened := &catalogClient{Catalog: c}
	opened.http.Store(c.newClient())
	return opened
}

// newClient keeps the token that it is given until that expires, which one without expires_in never does.
func (c Catalog) newClient() *http.Client {
	client := &http.Client{Timeout: stallLimit, Transport: repeating{RoundTripper: http.DefaultTransport}}
	ctx := context.WithValue(context.Background(), oauth2.HTTPClient, client)
	if c.Token != "" {
		client = oauth2.NewClient(ctx, oauth2.StaticTokenSource(&oauth2.Token{AccessToken: c.Token}))
	} else if c.ClientID != "" {
		client = (&clientcredentials.Config{
			ClientID: c.ClientID, ClientSecret: c.ClientSecret, TokenURL: cmp.Or(c.TokenURI, c.URI+"/v1/oauth/tokens"), Scopes: strings.Fields(cmp.Or(c.Scope, "catalog")),
		}).Client(ctx)
	}
	client.CheckRedirect = noRedirect
	return client
}

// statusTokenExpired is AuthenticationTimeoutResponse in the catalog's protocol.
const statusTokenExpired = 419

// do asks once for a new token if the catalog refuses the one that it has.
func (c *catalogClient) do(request *http.Request) (*http.Response, error) {
	client := c.http.Load()
	response, err := client.Do(request)
	if err != nil || c.ClientID == "" || response.StatusCode != http.StatusUnauthorized && response.StatusCode != statusTokenExpired {
		return response, err
	}
	response.Body.Close()
	c.http.CompareAndSwap(client, c.newClient())
	request = request.Clone(request.Context())
	if request.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	return c.http.Load().Do(request)
}

// noRedirect is for a client with a token, which a redirect would take along to wherever it leads.
func noRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// LoadTable gives the metadata, in JSON, that a catalog has for a table now.
func (p *Places) LoadTable(ctx context.Context, location string) ([]byte, error) {
	names := catalogNames(location)
	if len(names) < 3 || p.catalogs[names[0]] == nil {
		return nil, fmt.Errorf("%s is in no catalog that this node knows; an operator can add it under `attach.catalogs` in the configuration of the site's nodes", location)
	}
	metadata, _, err := p.catalogs[names[0]].loadTable(ctx, names[1:len(names)-1], names[len(names)-1])
	if err != nil {
		return nil, fmt.Errorf("ask for %s: %w", location, err)
	}
	return metadata, nil
}

// catalogSettings are what a catalog asks its clients to use.
type catalogSettings struct{ Defaults, Overrides map[string]string }

func (c *catalogClient) settings(ctx context.Context) (s catalogSettings, err error) {
	query := ""
	if c.Warehouse != "" {
		query = "?warehouse=" + url.QueryEscape(c.Warehouse)
	}
	err = c.send(ctx, http.MethodGet, "config"+query, nil, &s)
	return s, err
}

func (s catalogSettings) get(key string) string { return cmp.Or(s.Overrides[key], s.Defaults[key]) }

// route is that of a table or, without one, of a namespace's tables.
func (s catalogSettings) route(namespace []string, table string) string {
	escaped := make([]string, len(namespace))
	for i, name := range namespace {
		escaped[i] = url.PathEscape(name)
	}
	joined := strings.Join(escaped, cmp.Or(s.get("namespace-separator"), "%1F"))
	return strings.Trim(fmt.Sprintf("%s/namespaces/%s/tables/%s", s.get("prefix"), joined, url.PathEscape(table)), "/")
}

// loadTable also gives the name of the file that has the metadata.
func (c *catalogClient) loadTable(ctx context.Context, namespace []string, table string) (metadata []byte, file string, _ error) {
	settings, err := c.settings(ctx)
	if err != nil {
		return nil, "", err
	}
	var loaded struct {
		Metadata     json.RawMessage
		File         string `json:"metadata-location"`
		Config       map[string]string
		Restrictions map[string]any `json:"read-restrictions"`
	}
	switch err := c.send(ctx, http.MethodGet, settings.route(namespace, table)+"?snapshots=refs", nil, &loaded); {
	case err != nil:
		return nil, "", err
	// Both are how a catalog hides rows or columns from a client, which the files would show.
	case strings.EqualFold(cmp.Or(loaded.Config["scan-planning-mode"], settings.get("scan-planning-mode")), "server"):
		return nil, "", fmt.Errorf("it %w: the catalog demands server-side scan planning, which braid does not implement", ErrRefused)
	case len(loaded.Restrictions) > 0:
		return nil, "", fmt.Errorf("it %w: the catalog sets read restrictions, which braid does not implement", ErrRefused)
	}
	return loaded.Metadata, loaded.File, nil
}

// A catalogError leaves the server's reason out of its text. A node's errors go to other sites, and the server may echo a secret.
type catalogError struct {
	text, route, reason string
	status              int
}

func (e *catalogError) Error() string { return e.text }

func (c *catalogClient) send(ctx context.Context, method, route string, body, into any) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stallLimit, errStalled)
	defer cancel()
	var sent []byte
	if body != nil {
		if sent, err = json.Marshal(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.URI+"/v1/"+route, bytes.NewReader(sent))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.do(request)
	if refused, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return fmt.Errorf("the request for a token got %s; check the catalog's client_id, client_secret and scope", statusOf(refused.Response))
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	const mostBody = 64 << 20 // an answer has only the snapshots of branches and tags; a longer one is cut, and then is no JSON
	answer, err := io.ReadAll(io.LimitReader(response.Body, mostBody))
	switch {
	case response.StatusCode != http.StatusOK:
		var refusal struct{ Error struct{ Message string } }
		_ = json.Unmarshal(answer, &refusal) // the status says enough without it
		return &catalogError{fmt.Sprintf("%s %s got %s", method, request.URL, statusOf(response)), route, refusal.Error.Message, response.StatusCode}
	case err == nil && json.Unmarshal(answer, into) != nil:
		return fmt.Errorf("%s %s got an answer that is not an Iceberg catalog's", method, request.URL)
	}
	return err
}

func statusOf(r *http.Response) string {
	return fmt.Sprint(r.StatusCode, " ", http.StatusText(r.StatusCode))
}
