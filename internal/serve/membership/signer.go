package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/core"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
)

const (
	warrantMethod = "membership.Warrant"
	showKeyMethod = "membership.ShowKey"
)

// A petition asks a signer for what only an administrator may have. The signer
// checks the token itself, so a node's own key gets it nothing.
type petition[T any] struct {
	Token string
	For   T
}

// grant serves petitions.
func grant[T, Res any](d *Manager, method string, give func(T) (Res, error)) {
	mesh.Serve(d.Mesh, method, func(ctx context.Context, p *petition[T]) (*Res, error) {
		user, err := d.Gate.Check(ctx, p.Token)
		if err == nil {
			err = user.Need(auth.Administer)
		}
		if errors.Is(err, auth.ErrStranger) || errors.Is(err, auth.ErrForbidden) {
			auth.Audit(auth.With(ctx, user), "refuse to sign", err, "what", method, "through", mesh.Caller(ctx))
			return nil, connect.NewError(connect.CodeUnauthenticated, err)
		} else if err != nil {
			return nil, err
		}
		granted, err := give(p.For)
		return &granted, err
	})
}

// plead petitions a signer in the name of the context's user.
func plead[T, Res any](ctx context.Context, d *Manager, method string, what T) (granted Res, err error) {
	answer, err := askSigner[petition[T], Res](ctx, d, method, &petition[T]{auth.Token(ctx), what})
	if err != nil {
		return granted, err
	}
	return *answer, nil
}

// Warrant has a signer vouch for a statement of the context's administrator.
func (d *Manager) Warrant(ctx context.Context, s pki.Statement) (pki.Warrant, error) {
	return plead[pki.Statement, pki.Warrant](ctx, d, warrantMethod, s)
}

// Signers are shown tokens, so each proves that it is one.
func isSigner(node piece.Node) pki.Statement { return pki.State("signer", string(node)) }

const signerCollection = "signer"

// CheckIsOurs refuses a copy of the ledger whose signers only another authority has vouched for. By
// another cluster's records, the nodes would delete the files of this one's tables that have the same names.
func CheckIsOurs(id *pki.Identity, records voter.Records) error {
	var own, foreign bool
	err := records(func(key, value []byte) {
		if node, warrant, found := core.Shelved[pki.Warrant](signerCollection, key, value); found {
			warranted := id.Warranted(isSigner(piece.Node(node)), warrant)
			own, foreign = own || warranted, foreign || !warranted
		}
	})
	if err == nil && foreign && !own {
		return errors.New("this is the ledger of another cluster, and nothing was changed: name a backup that was made in this one")
	}
	return err
}

// announce tells the ledger whether this node is a signer. It may have been one before it was restarted.
func (d *Manager) announce(ctx context.Context) {
	var err error
	if self := d.Mesh.Self(); d.authority != nil {
		err = d.signers.Put(ctx, string(self), d.authority.Warrant(isSigner(self)))
	} else if d.isListedSigner(ctx) {
		err = d.signers.Delete(ctx, string(self))
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("cannot record whether this node holds the authority's key", "err", err)
	}
}

// isListedSigner reads by following, since every node asks as it starts, and that must not send them all to another site's voter.
func (d *Manager) isListedSigner(ctx context.Context) (listed bool) {
	ctx, read := context.WithCancel(ctx)
	defer read()
	d.signers.Follow(ctx, func(all map[string]pki.Warrant) {
		_, listed = all[string(d.Mesh.Self())]
		read()
	})
	return listed
}

// showKey reads the key from the disk again, since one that is only in memory is gone at the next restart.
func (d *Manager) showKey(context.Context, *struct{}) (*struct{}, error) {
	_, err := pki.LoadAuthority(d.Dir)
	return &struct{}{}, err
}

// signerObstacles lets a signer go only if another, which is not leaving too, can read the authority's key now.
func (d *Manager) signerObstacles(ctx context.Context, g glimpse, name Name) (notes, error) {
	signers, err := d.listSigners(ctx)
	if err != nil || !slices.ContainsFunc(signers, name.covers) {
		return nil, err
	}
	// The mesh may not have heard of another drain. Each is in the ledger before it asks, so of two at once one sees the other.
	staying := slices.DeleteFunc(signers, func(n piece.Node) bool {
		return core.StatusChanges(g.statusChanges).Standing(n) != mesh.Serving
	})
	if len(staying) == 0 {
		return notes{fmt.Sprintf("no other node holds the authority's key, unless it is draining too: copy %s to one that stays, and restart that", pki.AuthorityKeyFile)}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit/2)
	defer cancel()
	answers := make(chan error, len(staying))
	for _, signer := range staying {
		go func() {
			_, err := mesh.Call[struct{}, struct{}](ctx, d.Mesh, signer, showKeyMethod, &struct{}{})
			answers <- err
		}()
	}
	for range staying {
		if err = <-answers; err == nil {
			return nil, nil
		}
	}
	return notes{fmt.Sprintf("none of %v could read the authority's key (%v): start one of them, or copy %s to a node that stays and restart that", staying, err, pki.AuthorityKeyFile)}, nil
}

// listSigners leaves out those that have been removed, and puts those of this site first.
func (d *Manager) listSigners(ctx context.Context) ([]piece.Node, error) {
	signers, _, err := signersEver(ctx, d)
	return signers, err
}

func signersEver(ctx context.Context, d *Manager) (signers, removed []piece.Node, err error) {
	all, err := d.signers.All(ctx)
	var near, far []piece.Node
	for _, name := range slices.Sorted(maps.Keys(all)) {
		switch node := piece.Node(name); {
		case !d.Mesh.Identity().Warranted(isSigner(node), all[name]):
		case d.Mesh.Standing(node) == mesh.Removed:
			removed = append(removed, node)
		case node.Site() == d.Mesh.Self().Site():
			near = append(near, node)
		default:
			far = append(far, node)
		}
	}
	return append(near, far...), removed, err
}

// LostSigners lists the cluster's signers if every one has been removed. It gives none if the ledger cannot be read, which the doctor reports anyway.
func LostSigners(ctx context.Context, d *Manager) []piece.Node {
	ctx, cancel := context.WithTimeout(ctx, askLimit/4)
	defer cancel()
	if signers, removed, err := signersEver(ctx, d); err == nil && len(signers) == 0 {
		return removed
	}
	return nil
}

// askSigner calls one signer after another, until one answers or refuses.
func askSigner[Req, Res any](ctx context.Context, d *Manager, method string, request *Req) (response *Res, err error) {
	signers := []piece.Node{d.Mesh.Self()}
	if d.authority == nil {
		if signers, err = d.listSigners(ctx); err != nil {
			return nil, err
		}
	}
	if len(signers) == 0 {
		return nil, fmt.Errorf("no node of the cluster holds %s: copy that file beside a node's certificates, and restart that node", pki.AuthorityKeyFile)
	}
	for _, signer := range signers {
		attempt, cancel := context.WithTimeout(ctx, askLimit)
		response, err = mesh.Call[Req, Res](attempt, d.Mesh, signer, method, request)
		cancel()
		if refusal := asRefusal(err); refusal != nil {
			return nil, refusal
		} else if err == nil {
			return response, nil
		}
	}
	return nil, fmt.Errorf("no node that holds %s could answer; start one of %v: %w", pki.AuthorityKeyFile, signers, err)
}
