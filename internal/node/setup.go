package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"braid/client"
	"braid/internal/base/durable"
	"braid/internal/base/look"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/kernel/duck"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/serve/membership"
)

// firstInvitation is how long the token that Init makes is valid.
const firstInvitation = 24 * time.Hour

// ownFolder is the remedy for a second node on one machine. A node's keys have fixed names beside its configuration.
const ownFolder = "name a file in a new folder with --config"

// Init makes a cluster of one node, whose configuration it writes to the path,
// with its certificates beside it. It returns a token for more nodes to join
// with, and writes the first administrator's profile. After a failure it can be run again.
func Init(path string, c Config, profilePath string) (_ pki.Token, err error) {
	undoInit(path, profilePath)
	dir, err := c.checkNew(path)
	if err != nil {
		return pki.Token{}, err
	}
	for _, file := range pki.IdentityFiles(dir) {
		if _, err := os.Lstat(file); err == nil {
			return pki.Token{}, fmt.Errorf("%s exists, and may be another cluster's only copy: %s", file, ownFolder)
		} else if look.UnlessAbsent(err) != nil {
			return pki.Token{}, err
		}
	}
	if _, err := os.Lstat(profilePath); err == nil {
		return pki.Token{}, fmt.Errorf("%s exists, and may be the only key to another cluster: name a new file with --profile", profilePath)
	} else if look.UnlessAbsent(err) != nil {
		return pki.Token{}, err
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return pki.Token{}, err
	}
	defer func() {
		if err != nil {
			undoInit(path, profilePath)
		}
	}()
	token := client.NewToken()
	c.Voter, c.AdminTokenHash = true, client.HashToken(token)
	if err := c.Write(unfinished(path)); err != nil {
		return pki.Token{}, err
	}
	if err := profile(authority, token, []Peer{c.Peer}).Write(profilePath); err != nil {
		return pki.Token{}, err
	}
	if err := c.writeIdentity(dir, authority, []piece.Node{c.Name}); err != nil {
		return pki.Token{}, err
	}
	return authority.Invite("", time.Now().Add(firstInvitation)), durable.Rename(unfinished(path), path)
}

// unfinished is where a configuration is until Init has written everything else. It is the proof that the keys beside
// it belong to a cluster that has never run. So it has one name in a folder, as they do, and any later Init or Join there clears it.
func unfinished(path string) string { return filepath.Join(filepath.Dir(path), "node.yaml.unfinished") }

// undoInit deletes what an Init has left that failed or was cut short, and that would stop the next try.
func undoInit(path, profilePath string) {
	c, err := ReadConfig(unfinished(path))
	if _, absent := os.Lstat(path); err != nil || !errors.Is(absent, fs.ErrNotExist) {
		return
	}
	if look.MayExist(c.StoreDir()) { // a node has run there
		return
	}
	if p, err := client.ReadProfile(profilePath); err == nil && client.HashToken(p.Token) == c.AdminTokenHash {
		os.Remove(profilePath)
	}
	os.RemoveAll(c.LedgerDir())
	for _, file := range append(pki.IdentityFiles(filepath.Dir(path)), unfinished(path)) {
		os.Remove(file)
	}
}

// Join asks the node at an address to admit this one, and writes what Init
// does. After a failure it can be run again.
func Join(ctx context.Context, path string, c Config, address string, token pki.Token) error {
	undoInit(path, "")
	dir, err := c.checkNew(path)
	if err != nil {
		return err
	}
	if err := pki.CheckJoin(dir, c.Name, token); err != nil {
		return fmt.Errorf("%w: %s", err, ownFolder)
	}
	key, err := pki.EnsureKey(dir)
	if err != nil {
		return err
	}
	welcome, err := membership.Join(ctx, address, token, c.member(), mesh.VersionWith(duck.Version()), key)
	if err != nil {
		return err
	}
	if err := welcome.Identity.Save(dir); err != nil {
		return err
	}
	c.AdminTokenHash = welcome.AdminTokenHash
	for _, m := range welcome.Peers {
		c.Peers = slices.DeleteFunc(c.Peers, func(p Peer) bool { return p.Name == m.Node })
		if m.Node.Site() == c.Name.Site() || m.WideAddr != "" {
			c.Peers = append(c.Peers, peerOf(m, c.Name.Site()))
		}
	}
	return c.Write(path)
}

// peerOf is a member as a node of the given site knows it.
func peerOf(m mesh.Member, site piece.Site) Peer {
	if m.Node.Site() != site {
		return Peer{Name: m.Node, Address: m.WideAddr}
	}
	p := Peer{Name: m.Node, Address: m.Addr, Private: m.WideAddr == "", Voter: m.Voter}
	if m.WideAddr != m.Addr {
		p.WideAddress = m.WideAddr
	}
	return p
}

// checkNew checks a configuration that is about to be written, and returns its folder.
func (c Config) checkNew(path string) (dir string, err error) {
	if found, err := look.Exists(path); err != nil {
		return "", err
	} else if found {
		return "", fmt.Errorf("%s exists, so this machine is set up already: start it with `braid node`, or %s", path, ownFolder)
	}
	c.Identity = filepath.Dir(path)
	if err := errors.Join(c.Check(), checkOwner(c.Identity)); err != nil {
		return "", err
	}
	return c.Identity, c.checkUnused()
}

// checkUnused refuses a data folder that has anything in it, since the node deletes what it does not expect there.
func (c Config) checkUnused() error {
	entries, err := os.ReadDir(c.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data: %w", err)
	}
	identity, _ := filepath.Abs(c.Identity) // both fail only if the working folder has gone
	for _, entry := range entries {
		path, _ := filepath.Abs(filepath.Join(c.Data, entry.Name()))
		// A new file system has the first. The rest is what a join that failed has left.
		halfWritten := filepath.Dir(path) == identity && strings.HasPrefix(entry.Name(), pki.TempPrefix)
		if entry.Name() != "lost+found" && path != identity && !slices.Contains(pki.IdentityFiles(identity), path) && !halfWritten {
			return fmt.Errorf("data: %s has been used, and has %s in it: name another folder, or empty this one", c.Data, entry.Name())
		}
	}
	return nil
}

// writeIdentity gives a node its certificate and, if it is a founder, the
// authority's key and its seat in the ledger.
func (c Config) writeIdentity(dir string, authority *pki.Authority, founders []piece.Node) error {
	identity, err := authority.Issue(c.Name)
	if err != nil {
		return err
	}
	if err := identity.Save(dir); err != nil || !slices.Contains(founders, c.Name) {
		return err
	}
	if c.Voter {
		if err := authority.Save(dir); err != nil {
			return err
		}
	}
	if err := voter.ForgetMemo(dir); err != nil {
		return err
	}
	return voter.Found(c.LedgerDir(), founders)
}
