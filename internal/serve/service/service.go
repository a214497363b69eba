// Package service answers the public API, at every node.
//
// It keeps no state of its own: a client may send any request, or repeat it, to
// any node. What must last goes to the ledger, to this site's log, or to the stores of this site's
// nodes. Only loading, attaching and sealing depend on which site is asked.
package service

import (
	"context"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/load"
	"braid/internal/serve/auth"
	"braid/internal/serve/direct"
	"braid/internal/serve/membership"
	"braid/internal/serve/survey"
	"braid/internal/source/origin"
	"braid/internal/storage/keep"
	"braid/internal/storage/store"
)

const (
	// After this long without the ledger, the client should try another node.
	ledgerPatience = 15 * time.Second
	// A lead or a driver that takes longer is dead or dark.
	askPatience = 4 * time.Second

	// Beyond so many drops that nobody waits for, their callers wait after all.
	mostUnawaited = 256

	maxSQL     = 256 << 10 // every voter stores it
	maxInputs  = 10_000    // and these; a folder gives each job the jobs before it
	maxRequest = 2 * max(maxSQL, api.ChunkSize)
	// A load offers all its files at once; this is some 500,000.
	maxLoadRequest = 256 << 20
	// Loaders cut pages at a quarter of this.
	maxPageRequest = 16 << 20
	// A split is mapped whole by one task.
	maxSplit = 2 << 30
)

// Config is what a node lends to its service.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	Store  *store.Store
	Pool   *kernel.Pool
	// Places are the folders in which this node may read a loader's files.
	Places  *origin.Places
	Gate    *auth.Gate
	Manager *membership.Manager
	Survey  *survey.Surveyor
	// Selector runs the queries that need no job.
	Selector *direct.Selector
	// BackUp writes a copy of the ledger.
	BackUp func(context.Context, io.Writer) error
	// Programs says whether this node runs users' programs.
	Programs bool
	// Locate lists the live nodes of a site that hold each file.
	Locate func(context.Context, *mesh.Mesh, piece.Site, []piece.Hash) ([][]piece.Node, error)
	// LocateOwned does so for many files, given by owner.
	LocateOwned func(context.Context, *mesh.Mesh, piece.Site, map[piece.Owner][]piece.Hash) (map[piece.Hash][]piece.Node, error)
	// Ask gets a job's progress from its driver's site, with or without its groups.
	Ask func(context.Context, *mesh.Mesh, piece.Site, tabledb.JobID, bool) (job.Status, error)
}

// A Service is the API's handlers. The gate has put their user in the context.
type Service struct {
	Config
	followers
	site      piece.Site
	reader    *load.Reader
	renewer   *keep.Renewer
	farAsks   *rate.Limiter
	unawaited *semaphore.Weighted // drops under way whose callers have had their answer
	manifests *lru.Cache[tabledb.JobID, piece.Manifest]
	outputs   *lru.Cache[tabledb.JobID, *api.Relation]
	readings  *lru.Cache[reading, time.Time] // when each was last audited

	announcing, beginning, committing *loadStep
}

// Register serves the API on the node's port.
func Register(config Config) Binder {
	s := &Service{
		Config:    config,
		site:      config.Mesh.Self().Site(),
		renewer:   &keep.Renewer{Mesh: config.Mesh},
		farAsks:   rate.NewLimiter(farAsksPerSecond, farAsksPerSecond),
		unawaited: semaphore.NewWeighted(mostUnawaited),

		announcing: newLoadStep(), beginning: newLoadStep(), committing: newLoadStep(),
	}
	s.followers = followers{s}
	s.manifests, _ = lru.New[tabledb.JobID, piece.Manifest](cachedManifests) // fails only for a size below 1
	s.outputs, _ = lru.New[tabledb.JobID, *api.Relation](cachedOutputs)
	s.readings, _ = lru.New[reading, time.Time](auditedReads)
	s.reader = load.NewReader(s.Mesh, s.Store, s.Pool, s.Places)
	mesh.Serve(s.Mesh, readFilesMethod, s.readFilesHere)
	serveCatchUp(s.Mesh, s.Ledger)
	mesh.Serve(s.Mesh, publishMethod, func(ctx context.Context, tableID *string) (*struct{}, error) {
		return new(struct{}), publishHere(ctx, s.Ledger, *tableID)
	})
	if err := checkProcedures(procedures); err != nil {
		panic(err) // it depends on nothing but the code
	}
	for procedure, needs := range procedures {
		cost := costOf(procedure, config)
		options := []connect.HandlerOption{connect.WithReadMaxBytes(cost.Request),
			connect.WithInterceptors(coder{}, connect.UnaryInterceptorFunc(settlingRequests), versionCheck{s}, guarding{needs.guard, s}, s.atTwoSites(), s.fenceLateCopies()),
			connect.WithCodec(smallJSON("json")), connect.WithCodec(smallJSON("json; charset=utf-8")),
			connect.WithCompression("gzip", nil, nil)} // parts are compressed already
		if cost.Request >= maxPageRequest {
			options = append(options, connect.WithCodec(weighingCodec{}))
		}
		_, handler := api.NewBraidHandler(handlers{directReads{s}, grantLists{s.Ledger}, residencies{s}, copyKeys{s}, environments{s}, monitoring{s.Ledger, s.Survey}}, options...)
		config.Mesh.HandlePublic(http.MethodPost+" "+procedure, config.Gate.Admit(needs.role, cost, handler))
	}
	return Binder{s}
}

// handlers has one for each procedure.
type handlers struct {
	directReads
	grantLists
	residencies
	copyKeys
	environments
	monitoring
}

// patiently bounds a handler's wait for the ledger.
func patiently(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, ledgerPatience)
}
