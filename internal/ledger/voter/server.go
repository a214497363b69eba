package voter

// This file starts etcd in a member's process. Etcd's package embed would do that in one call,
// but leaves no moment between making the server and starting it, which notePositions needs.

import (
	"errors"
	"net/http"
	"reflect"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/logutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.uber.org/zap"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// startServer sends to failed if the member can no longer hear its peers.
func startServer(o childOrders, failed chan<- error) (*etcdserver.EtcdServer, error) {
	socket := peerSocket
	if o.Alone {
		socket = aloneSocket
	}
	peers, errPeers := transport.NewUnixListener(socket)
	log, errLog := logutil.CreateDefaultZapLogger(zap.ErrorLevel)
	if err := errors.Join(errPeers, errLog); err != nil {
		return nil, err
	}
	settings := o.config()
	settings.Logger = log
	server, err := etcdserver.NewServer(settings)
	if err != nil {
		return nil, err
	}
	limitAppends(server)
	if o.MemoDir != "" && !o.Alone { // which answers no peer, and may have an old disk
		if err := notePositions(server, o.MemoDir, o.Self.Seat); err != nil {
			return nil, err
		}
	}
	server.Start()
	go func() { failed <- forPeers(etcdhttp.NewPeerHandler(log, server)).Serve(peers) }()
	return server, nil
}

// forPeers puts no limit on the time of a request's body, since a snapshot is one, and may take hours on a slow link.
func forPeers(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, ReadHeaderTimeout: 5 * time.Minute, IdleTimeout: 5 * time.Minute, ErrorLog: quiet}
}

func (o childOrders) config() config.ServerConfig {
	peers := types.URLsMap{}
	for _, m := range o.MemberList.Members {
		peers[m.name()] = m.Seat.urls()
	}
	usual := embed.NewConfig()
	return config.ServerConfig{
		Name:               o.Self.name(),
		DataDir:            o.Dir,
		PeerURLs:           o.Self.Seat.urls(),
		ClientURLs:         types.URLs{{Scheme: "unix", Host: clientSocket}},
		InitialPeerURLsMap: peers,
		NewCluster:         o.MemberList.Index == 0,
		TickMs:             uint(o.Heartbeat.Milliseconds()),
		ElectionTicks:      electionBeats,
		// The steward judges which changes are safe. Etcd's own check refuses to
		// replace one member while another is down.
		StrictReconfigCheck:     false,
		MaxLearners:             2 * piece.MaxShares,
		MaxRequestBytes:         maxRequest,
		MaxTxnOps:               kv.MostOps,
		QuotaBackendBytes:       -1, // none; package keep has the quota, and says why
		AutoCompactionMode:      embed.CompactorModeRevision,
		AutoCompactionRetention: keptRevisions,
		SnapshotCount:           2000,
		SnapshotCatchUpEntries:  keptEntries,
		WarningApplyDuration:    time.Minute,

		// The rest are etcd's defaults.
		BackendFreelistType:         bbolt.FreelistMapType,
		MaxSnapFiles:                usual.MaxSnapFiles,
		MaxWALFiles:                 usual.MaxWalFiles,
		InitialClusterToken:         usual.InitialClusterToken,
		InitialElectionTickAdvance:  usual.InitialElectionTickAdvance,
		PreVote:                     usual.PreVote,
		MaxConcurrentStreams:        usual.MaxConcurrentStreams,
		AuthToken:                   usual.AuthToken,
		BcryptCost:                  usual.BcryptCost,
		TokenTTL:                    usual.AuthTokenTTL,
		CORS:                        usual.CORS,
		HostWhitelist:               usual.HostWhitelist,
		CompactHashCheckTime:        usual.CompactHashCheckTime,
		DowngradeCheckTime:          usual.DowngradeCheckTime,
		WarningUnaryRequestDuration: usual.WarningUnaryRequestDuration,
		V2Deprecation:               usual.V2DeprecationEffective(),
		ServerFeatureGate:           usual.ServerFeatureGate,
		Metrics:                     usual.Metrics,
	}
}

// privateField reaches what etcd has no option or method for. It panics under a release of etcd that has moved the field, which the tests then show.
func privateField[T any](pointer any, path ...string) *T {
	field := reflect.ValueOf(pointer).Elem()
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Convert(reflect.TypeFor[*T]()).Interface().(*T)
}
