// Package service answers the public API, at every node.
//
// It keeps no state of its own: a client may send any request, or repeat it, to
// any node. What must last goes to the ledger, or to the stores of this site's
// nodes. Only loading, attaching and sealing depend on which site is asked.
package service

import (
	"context"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/job"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/load"
	"braid/internal/membership"
	"braid/internal/mesh"
	"braid/internal/origin"
	"braid/internal/outbox"
	"braid/internal/piece"
	"braid/internal/store"
	"braid/internal/survey"
)

const (
	// After this long without the ledger, the client should try another node.
	ledgerPatience = 15 * time.Second
	// A lead or a driver that takes longer is dead or dark.
	askPatience = 4 * time.Second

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
	Places *origin.Places
	Gate   *auth.Gate
	Desk   *membership.Desk
	Survey *survey.Surveyor
	// Outbox keeps what loaders announce while the ledger is out of reach.
	Outbox *outbox.Outbox
	// BackUp writes a copy of the ledger.
	BackUp func(context.Context, io.Writer) error
	// Programs says whether this node runs users' programs.
	Programs bool
	// Locate lists the live nodes of a site that hold each file.
	Locate func(context.Context, *mesh.Mesh, piece.Site, []piece.Hash) ([][]piece.Node, error)
	// LocateOwned does so for many files, given by owner.
	LocateOwned func(context.Context, *mesh.Mesh, piece.Site, map[piece.Owner][]piece.Hash) (map[piece.Hash][]piece.Node, error)
	// Ask gets a job's progress from its driver's site, with or without its groups.
	Ask func(context.Context, *mesh.Mesh, piece.Site, ledger.JobID, bool) (job.Status, error)
}

// A Service is the API's handlers. The gate has put their user in the context.
type Service struct {
	Config
	site      piece.Site
	reader    *load.Reader
	farAsks   *rate.Limiter
	manifests *lru.Cache[ledger.JobID, piece.Manifest]
	outputs   *lru.Cache[ledger.JobID, *api.Relation]
	readings  *lru.Cache[reading, time.Time] // when each was last audited
}

// Register serves the API on the node's port.
func Register(config Config) {
	s := &Service{
		Config:  config,
		site:    config.Mesh.Self().Site(),
		farAsks: rate.NewLimiter(farAsksPerSecond, farAsksPerSecond),
	}
	s.manifests, _ = lru.New[ledger.JobID, piece.Manifest](cachedManifests) // fails only for a size below 1
	s.outputs, _ = lru.New[ledger.JobID, *api.Relation](cachedOutputs)
	s.readings, _ = lru.New[reading, time.Time](auditedReads)
	s.reader = load.NewReader(s.Mesh, s.Store, s.Pool, s.Places)
	s.Outbox.Serve(s.recordNotice)
	mesh.Serve(s.Mesh, readFilesMethod, s.readFilesHere)
	for procedure, role := range roles {
		limit := maxRequest
		switch {
		case procedure == api.BraidBeginLoadProcedure, procedure == api.BraidAnnounceLoadProcedure:
			limit = maxLoadRequest
		case procedure == api.BraidListSplitsProcedure, procedure == api.BraidCommitLoadProcedure, procedure == api.BraidReadFilesProcedure:
			limit = maxPageRequest
		case procedure == api.BraidSubmitProcedure && config.Programs:
			limit += maxProgram
		}
		options := []connect.HandlerOption{connect.WithReadMaxBytes(limit), connect.WithInterceptors(coder{}, s.atTwoSites(), s.fenceLateCopies()),
			connect.WithCodec(smallJSON("json")), connect.WithCodec(smallJSON("json; charset=utf-8")),
			connect.WithCompression("gzip", nil, nil)} // parts are compressed already
		if limit >= maxPageRequest {
			options = append(options, connect.WithCodec(weighingCodec{}))
		}
		_, handler := api.NewBraidHandler(s, options...)
		config.Mesh.HandlePublic(http.MethodPost+" "+procedure, config.Gate.Require(role, handler))
	}
}

// roles says who may call what. A procedure that is not here is not served.
var roles = map[string]auth.Role{
	api.BraidJobsProcedure:         auth.Read,
	api.BraidGetJobProcedure:       auth.Read,
	api.BraidStatusProcedure:       auth.Read,
	api.BraidWatchProcedure:        auth.Read,
	api.BraidExplainProcedure:      auth.Read,
	api.BraidTablesReadProcedure:   auth.Read,
	api.BraidGetOutputProcedure:    auth.Read,
	api.BraidReadPartProcedure:     auth.Read,
	api.BraidTablesProcedure:       auth.Read,
	api.BraidCatalogProcedure:      auth.Read,
	api.BraidLoadsProcedure:        auth.Read,
	api.BraidSubmitProcedure:       auth.Submit,
	api.BraidCancelProcedure:       auth.Submit,
	api.BraidRetryProcedure:        auth.Submit,
	api.BraidDropProcedure:         auth.Submit, // of a table: Administer
	api.BraidAnnounceLoadProcedure: auth.Load,
	api.BraidForgoProcedure:        auth.Load,
	api.BraidBeginLoadProcedure:    auth.Load,
	api.BraidPutSplitProcedure:     auth.Load,
	api.BraidReuseSplitsProcedure:  auth.Load,
	api.BraidReadersProcedure:      auth.Load,
	api.BraidReadFilesProcedure:    auth.Load,
	api.BraidListSplitsProcedure:   auth.Load,
	api.BraidCommitLoadProcedure:   auth.Load,
	api.BraidRevertProcedure:       auth.Load, // in a sealed partition: Administer
	api.BraidAbortLoadProcedure:    auth.Load,
	api.BraidRenewLoadProcedure:    auth.Load,
	api.BraidKeepProcedure:         auth.Read, // to change it: Administer
	api.BraidBackupProcedure:       auth.Administer,
	api.BraidAttachProcedure:       auth.Load,
	api.BraidDetachProcedure:       auth.Administer,
	api.BraidSealProcedure:         auth.Load,
	api.BraidRetainProcedure:       auth.Administer,
	api.BraidDeclareProcedure:      auth.Administer,
	api.BraidNodesProcedure:        auth.Read,
	api.BraidDoctorProcedure:       auth.Read,
	api.BraidInviteProcedure:       auth.Administer,
	api.BraidDrainProcedure:        auth.Administer,
	api.BraidDeclareLostProcedure:  auth.Administer,
	api.BraidRemoveProcedure:       auth.Administer,
	api.BraidUsersProcedure:        auth.Administer,
	api.BraidSetUserProcedure:      auth.Administer,
	api.BraidCapPriorityProcedure:  auth.Administer,
	api.BraidGiveNameProcedure:     auth.Administer,
	api.BraidRevokeUserProcedure:   auth.Administer,
}

// patiently bounds a handler's wait for the ledger.
func patiently(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, ledgerPatience)
}
