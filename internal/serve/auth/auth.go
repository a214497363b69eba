// Package auth knows the users, and lets nobody else in.
//
// The ledger holds each user's roles and the hash of their token. Every node
// follows that list, so checking a token costs no round trip. A revocation
// takes hold at a node when its nearest voter hears of it.
//
// Any node can write that list, so a record counts only with the authority's
// warrant, which a signer gives only to an administrator.
//
// The founding administrator's hash comes from the node's configuration, since
// somebody must be able to make the first user. It counts only until the ledger
// has a record of that name.
package auth

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/serve/budget"
)

// A Role allows some kinds of request.
type Role string

const (
	// Monitor sees metrics and health, and no rows, SQL or errors of jobs.
	Monitor Role = "monitor"
	// Read includes Monitor. It lists tables and jobs, and fetches outputs, as far as the grants allow.
	Read Role = "read"
	// Submit starts jobs, and cancels, retries and replaces the user's own. It includes Read.
	Submit Role = "submit"
	// Load loads and seals data.
	Load Role = "load"
	// Administer includes every other role.
	Administer Role = "administer"
)

// Roles lists them all.
var Roles = []Role{Monitor, Read, Submit, Load, Administer}

// Founder is the name of the first administrator.
const Founder = "admin"

const (
	// Strangers can make a node ask the ledger's leader only this often.
	refreshGap  = time.Second
	ledgerLimit = 10 * time.Second
)

var (
	// ErrStranger means that a token is nobody's.
	ErrStranger = errors.New("this token is unknown or revoked; ask an administrator for a new profile")
	// ErrForbidden means that a user may not do what was asked.
	ErrForbidden = errors.New("not allowed")
)

// A User with no token hash is revoked.
type User struct {
	Name      string `cbor:"Name"`
	Roles     []Role `cbor:"Roles"`
	TokenHash string `cbor:"TokenHash"`
	// Site is the only one at which the role Load holds, or empty for all. Every node
	// that is shown a token can use it, so one site's must be no good at the next.
	Site    piece.Site  `cbor:"Site,omitempty"`
	Warrant pki.Warrant `cbor:"Warrant,omitempty"`
}

// Statement is what the user's warrant must be for.
func (u User) Statement() pki.Statement {
	words := []string{u.Name, u.TokenHash, string(u.Site)}
	for _, role := range u.Roles {
		words = append(words, string(role))
	}
	return pki.State("user", words...)
}

// May reports whether the user has a role, or one that includes it.
func (u User) May(role Role) bool {
	return slices.Contains(u.Roles, role) || slices.Contains(u.Roles, Administer) ||
		role == Read && slices.Contains(u.Roles, Submit) || role == Monitor && u.May(Read)
}

// NeedAt is Need at one site's node.
func (u User) NeedAt(site piece.Site, role Role) error {
	if role == Load && u.Site != "" && u.Site != site && !u.May(Administer) {
		return fmt.Errorf("%w: user %s may load only at %s, and this is %s", ErrForbidden, u.Name, u.Site, site)
	}
	return u.Need(role)
}

// Need says why the user may not act in a role.
func (u User) Need(role Role) error {
	if !u.May(role) {
		return fmt.Errorf("%w: user %s lacks the role %q; ask an administrator", ErrForbidden, u.Name, role)
	}
	return nil
}

// A Gate checks tokens. It is safe for concurrent use.
type Gate struct {
	// Budgets has what each user holds of the node's memory.
	Budgets budget.Budgets

	self       *pki.Identity
	collection core.Collection[User]
	founder    User
	known      atomic.Pointer[map[string]User] // by token hash; nil until the ledger has answered
	refresh    singleflight.Group
	pace       *rate.Limiter
}

// NewGate follows the ledger's users until the context ends.
func NewGate(ctx context.Context, l *ledger.Ledger, self *pki.Identity, founderHash string) *Gate {
	g := &Gate{
		self:       self,
		collection: usersIn(l),
		founder:    User{Name: Founder, Roles: []Role{Administer}, TokenHash: founderHash},
		pace:       rate.NewLimiter(rate.Every(refreshGap), 1),
	}
	go g.collection.Follow(ctx, func(users map[string]User) { g.known.Store(new(g.byHash(users))) })
	return g
}

// believed adds the founder, and takes a user without a warrant for revoked.
func (g *Gate) believed(users map[string]User) map[string]User {
	all := map[string]User{Founder: g.founder}
	for name, u := range users {
		if u.Name != name || !g.self.Warranted(u.Statement(), u.Warrant) {
			u = User{Name: name}
		}
		all[name] = u
	}
	return all
}

func (g *Gate) byHash(users map[string]User) map[string]User {
	index := map[string]User{}
	for _, u := range g.believed(users) {
		index[u.TokenHash] = u
	}
	return index
}

// Check finds a token's user. The error is ErrStranger, or the ledger's.
func (g *Gate) Check(ctx context.Context, token string) (User, error) {
	if token == "" {
		return User{}, ErrStranger
	}
	hash := client.HashToken(token)
	if known := g.known.Load(); known != nil {
		if u, ok := (*known)[hash]; ok {
			return u, nil
		}
	}
	// The token may be newer than this node's list.
	select {
	case <-ctx.Done():
		return User{}, ctx.Err()
	case fresh := <-g.refresh.DoChan("", g.readFresh):
		if fresh.Err != nil {
			return User{}, fresh.Err
		}
		if u, ok := fresh.Val.(map[string]User)[hash]; ok {
			return u, nil
		}
		return User{}, ErrStranger
	}
}

func (g *Gate) readFresh() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), ledgerLimit)
	defer cancel()
	err := g.pace.Wait(ctx)
	g.refresh.Forget("") // whoever comes after the read begins needs a later one
	if err != nil {
		return nil, fmt.Errorf("%w: %w", core.ErrUnavailable, err)
	}
	users, err := g.collection.All(ctx)
	return g.byHash(users), err
}

// Users lists the users by name, the revoked ones too.
func (g *Gate) Users(ctx context.Context) ([]User, error) {
	users, err := g.collection.All(ctx)
	if err != nil {
		return nil, err
	}
	users = g.believed(users)
	var sorted []User
	for _, name := range slices.Sorted(maps.Keys(users)) {
		sorted = append(sorted, users[name])
	}
	return sorted, nil
}

// Named reads one user, who has no token hash if there is none, and gives the premise that this still holds.
func (g *Gate) Named(ctx context.Context, from *ledger.Ledger, name string) (User, core.Premise, error) {
	stored, premise, err := usersIn(from).Peek(ctx, name)
	users := map[string]User{}
	if stored != nil {
		users[name] = *stored
	}
	return g.believed(users)[name], premise, err
}

func usersIn(l *ledger.Ledger) core.Collection[User] {
	return core.NewCollection[User](&l.Core, "user")
}

// Set adds, replaces or revokes a user. It refuses to demote or revoke the only
// administrator, and to give one token to two users.
func (g *Gate) Set(ctx context.Context, u User) error {
	// One write checks and sets, or else two administrators could revoke each other.
	return g.collection.PutIf(ctx, u.Name, u, func(users map[string]User) error {
		return checkAmong(slices.Collect(maps.Values(g.believed(users))), u)
	})
}

func checkAmong(others []User, u User) error {
	known := len(others)
	others = slices.DeleteFunc(others, func(o User) bool { return o.Name == u.Name })
	switch {
	case u.TokenHash == "" && len(others) == known:
		return fmt.Errorf("user %s: %w", u.Name, core.ErrNotFound)
	case u.TokenHash != "" && slices.ContainsFunc(others, func(o User) bool { return o.TokenHash == u.TokenHash }):
		return fmt.Errorf("%w: another user has that token", core.ErrInvalid)
	case !slices.ContainsFunc(append(others, u), func(o User) bool { return o.May(Administer) }):
		return fmt.Errorf("%w: %s is the only administrator; add another first", core.ErrInvalid, u.Name)
	}
	return nil
}
