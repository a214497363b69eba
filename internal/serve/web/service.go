package web

// This file passes on what the page needs of the API. It calls this node as the page's user, so
// grants apply just as on the command line. `braid dashboard` relays only these reads, and never the API itself.

import (
	"context"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/client"
	"braid/internal/base/pki"
	"braid/internal/serve/auth"
)

// patience is short, since the page asks again by itself.
const patience = time.Second

// A Service is the part of the API that the page reads.
type Service interface {
	Status(ctx context.Context, job string) (*api.JobStatus, error)
	Jobs(context.Context, *api.JobsRequest) ([]*api.Job, error)
	TablesWithLateSites(context.Context) ([]*api.Table, error)
	Catalog(context.Context, *api.CatalogRequest) (*api.CatalogResponse, error)
	Close()
}

// A Dialer connects to the service as the context's user.
type Dialer func(context.Context) (Service, error)

func dialSelf(address string, identity *pki.Identity) Dialer {
	return func(ctx context.Context) (Service, error) {
		// The API would refuse too, but a monitor's open page would then fill the audit log.
		if err := auth.From(ctx).Need(auth.Read); err != nil {
			return nil, err
		}
		profile := client.Profile{Addresses: []string{address}, Authority: string(pki.PEM(identity.Authority())), Token: auth.Token(ctx)}
		c, err := client.New(profile, client.Options{Patience: patience})
		return ownNode{c}, err
	}
}

type ownNode struct{ *client.Client }

func (n ownNode) TablesWithLateSites(ctx context.Context) ([]*api.Table, error) {
	return client.TablesWithLateSites(ctx, n.Client)
}

func (dial Dialer) serve(read func(*http.Request, Service) (any, error)) http.Handler {
	return answer(func(r *http.Request) (any, error) {
		service, err := dial(r.Context())
		if err != nil {
			return nil, err
		}
		defer service.Close()
		return read(r, service)
	})
}

func readStatus(r *http.Request, s Service) (any, error) {
	status, err := s.Status(r.Context(), r.FormValue("id"))
	return message{status}, err
}

func readStale(r *http.Request, s Service) (any, error) {
	jobs, err := s.Jobs(r.Context(), &api.JobsRequest{StaleOnly: true})
	return messages(jobs), err
}

func readTables(r *http.Request, s Service) (any, error) {
	tables, err := s.TablesWithLateSites(r.Context())
	for _, table := range tables {
		for _, site := range table.Sites {
			site.Partitions, site.Sealed = nil, nil // thousands, of which the page shows the newest
		}
	}
	return messages(tables), err
}

// readMade lists the tables that were made in SQL.
func readMade(r *http.Request, s Service) (any, error) {
	catalog, err := s.Catalog(r.Context(), &api.CatalogRequest{DefinedOnly: true})
	tables := slices.DeleteFunc(catalog.GetRelations(), func(r *api.Relation) bool { return r.Kind != api.Relation_CREATED })
	for _, table := range tables {
		table.Columns = nil
	}
	return messages(tables), err
}

// A message is encoded with the field names that --json has.
type message struct{ proto.Message }

func (m message) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(m.Message)
}

func messages[M proto.Message](all []M) []message {
	list := make([]message, len(all))
	for i, m := range all {
		list[i] = message{m}
	}
	return list
}
