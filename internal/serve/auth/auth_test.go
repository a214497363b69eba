package auth

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"braid/client"
	"braid/internal/base/pki"
	"braid/internal/lab/tier"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// open makes a gate at site a, whose founder's token is "founder".
func open(t *testing.T) (*Gate, *pki.Authority) {
	t.Parallel()
	authority := must(pki.NewAuthority())
	self := must(authority.Issue("a/0"))
	return NewGate(t.Context(), ledgertest.Open(ledgertest.Client(t), self, nil, 1), self, client.HashToken("founder")), authority
}

// warranted gives a user their own name as their token.
func warranted(by *pki.Authority, u User) User {
	u.TokenHash = client.HashToken(u.Name)
	u.Warrant = by.Warrant(u.Statement())
	return u
}

func TestWhatEachRoleIncludes(t *testing.T) {
	for has, includes := range map[Role][]Role{Monitor: {Monitor}, Read: {Monitor, Read}, Submit: {Monitor, Read, Submit}, Load: {Load}, Administer: Roles, "": nil} {
		for _, role := range Roles {
			if got := (User{Roles: []Role{has}}).May(role); got != slices.Contains(includes, role) {
				t.Errorf("whoever may %q may %s = %v", has, role, got)
			}
		}
	}
}

func TestARecordThatANodeHasChangedCountsAsRevoked(t *testing.T) {
	g, authority := open(t)
	for name, forge := range map[string]func(*User){
		"honest":          func(*User) {},
		"another role":    func(u *User) { u.Roles = []Role{Administer} },
		"every site":      func(u *User) { u.Site = "" },
		"another token":   func(u *User) { u.TokenHash = client.HashToken("the thief's") },
		"another's":       func(u *User) { *u = warranted(authority, User{Name: "ada", Roles: u.Roles}) },
		"another cluster": func(u *User) { *u = warranted(must(pki.NewAuthority()), *u) },
	} {
		u := warranted(authority, User{Name: name, Roles: []Role{Load}, Site: "b"})
		forge(&u)
		must(0, g.collection.Put(t.Context(), name, u))
	}
	var believed []string
	for _, u := range must(g.Users(t.Context())) {
		if u.TokenHash != "" || len(u.Roles) > 0 {
			believed = append(believed, u.Name)
		}
	}
	if want := []string{Founder, "honest"}; !slices.Equal(believed, want) {
		t.Errorf("the users are %q, want %q", believed, want)
	}
}

func TestNoChangeLeavesNoAdministratorOrOneTokenToTwo(t *testing.T) {
	g, authority := open(t)
	for what, u := range map[string]User{
		"revoke the only administrator": {Name: Founder},
		"demote the only administrator": warranted(authority, User{Name: Founder, Roles: []Role{Read}}),
		"share the founder's token":     warranted(authority, User{Name: "founder", Roles: []Role{Read}}),
	} {
		if err := g.Set(t.Context(), u); !errors.Is(err, core.ErrInvalid) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestARequestNeedsATokenWithTheRoleAtThisSite(t *testing.T) {
	tier.Slow(t)
	g, authority := open(t)
	for _, u := range []User{{Name: "here", Roles: []Role{Load}, Site: "a"}, {Name: "there", Roles: []Role{Load}, Site: "b"}, {Name: "reader", Roles: []Role{Read}}} {
		must(0, g.Set(t.Context(), warranted(authority, u)))
	}
	loading := g.Require(Load, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, From(r.Context()).Name) }))
	for token, want := range map[string]int{
		"here": http.StatusOK, "there": http.StatusForbidden, "reader": http.StatusForbidden, "guess": http.StatusUnauthorized, "": http.StatusUnauthorized,
	} {
		program, browser := httptest.NewRequest("GET", "/", nil), httptest.NewRequest("GET", "/", nil)
		program.Header.Set("Authorization", "Bearer "+token)
		browser.SetBasicAuth("anyone", token)
		for _, r := range []*http.Request{program, browser} {
			answer := httptest.NewRecorder()
			if loading.ServeHTTP(answer, r); answer.Code != want || want == http.StatusOK && answer.Body.String() != token {
				t.Errorf("%q got %d %s, want %d", r.Header.Get("Authorization"), answer.Code, answer.Body, want)
			}
		}
	}
}

func TestOfTwoAdministratorsWhoRevokeEachOtherOneStays(t *testing.T) {
	g, authority := open(t)
	revoked := func(name string) User {
		u := User{Name: name}
		u.Warrant = authority.Warrant(u.Statement())
		return u
	}
	names := []string{"ada", "bob"}
	for round := range 30 {
		for _, name := range names {
			must(0, g.Set(t.Context(), warranted(authority, User{Name: name, Roles: []Role{Administer}})))
		}
		must(0, g.Set(t.Context(), revoked(Founder)))
		var both sync.WaitGroup
		for _, name := range names {
			u := revoked(name)
			both.Go(func() { _ = g.Set(t.Context(), u) }) // one is refused
		}
		both.Wait()
		if !slices.ContainsFunc(must(g.Users(t.Context())), func(u User) bool { return u.May(Administer) }) {
			t.Fatalf("no administrator is left in round %d", round)
		}
	}
}
