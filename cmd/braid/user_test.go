package main

import (
	"path/filepath"
	"testing"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/pki"
)

func TestANewTokenIsKeptIfTheOldOneMayHaveBeenRevoked(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	s := &session{profile: client.Profile{Addresses: []string{"127.0.0.1:1"}, Authority: string(pki.PEM(authority.Certificate())), Token: "old"}}
	if s.Client, err = client.New(s.profile, client.Options{Patience: time.Millisecond}); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "renewed.yaml")
	if err := addUser(t.Context(), s, &api.User{Name: "admin"}, s.profile, path); !client.IsUnavailable(err) {
		t.Fatalf("with no node to answer, it gave %v", err)
	}
	if kept, err := client.ReadProfile(path); err != nil || kept.Token == "" || kept.Token == "old" {
		t.Fatalf("the profile is %+v (%v)", kept, err)
	}
}
