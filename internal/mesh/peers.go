package mesh

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
)

const (
	peersFormat = 1
	// seedsKept is how many nodes of each other site are remembered.
	seedsKept = 12
	// saveGap bounds how often the file is written while a cluster starts.
	saveGap = time.Second
)

// savedPeers is the contents of Config.PeersFile.
type savedPeers struct {
	Format        int            `json:"Format"`
	Peers         []Member       `json:"Peers"`
	StatusChanges []StatusChange `json:"Decrees"`
	// Configured names the configured peers at the time.
	Configured piece.ID `json:"Configured"`
	// Sites includes those of which no node is among the peers.
	Sites []piece.Site `json:"Sites,omitempty"`
}

// firstView believes what the node had learned over its configuration, unless that has changed since.
func (m *Mesh) firstView(saved savedPeers) *view {
	older, newer := m.config.Peers, saved.Peers
	if saved.Configured != piece.Name(m.config.Peers) {
		older, newer = newer, older
	}
	v := newView(m.config.Self, older, newer)
	v.restrictions = m.config.Rules
	v.putStatusChanges(saved.StatusChanges)
	v.putSites(saved.Sites)
	return v
}

// recallPeers ignores a damaged file, since the configured peers may be enough. One that cannot be read may be sound,
// and the node would write over it, and so forget which nodes have been removed.
func (m *Mesh) recallPeers() (saved savedPeers, _ error) {
	text, err := os.ReadFile(m.config.PeersFile)
	if errors.Is(err, fs.ErrNotExist) {
		return savedPeers{}, nil
	} else if err != nil {
		return savedPeers{}, fmt.Errorf("%w; start the node again or, if that file is lost for good, delete it", err)
	}
	if err = json.Unmarshal(text, &saved); err != nil || saved.Format != peersFormat {
		m.log.Warn("ignoring the remembered peers", "file", m.config.PeersFile, "format", saved.Format, "err", err)
		return savedPeers{}, nil
	}
	return saved, nil
}

func (m *Mesh) rememberPeers() {
	if m.config.PeersFile == "" {
		return
	}
	var last []byte
	configured := piece.Name(m.config.Peers)
	save := func() {
		if text := must(json.Marshal(savedPeers{peersFormat, m.Peers(), m.StatusChanges(), configured, m.Sites()})); !bytes.Equal(text, last) {
			if err := pki.WriteSecret(m.config.PeersFile, text); err != nil {
				m.log.Warn("cannot remember the peers", "err", err)
				return
			}
			last = text
		}
	}
	defer save()
	for m.awaitSaving() {
		changed := m.Changed()
		save()
		select {
		case <-changed:
		case <-m.ctx.Done():
		}
	}
}

// awaitSaving does not wait once a neighbour has moved. If this node were killed and moved too before
// it had saved that, neither would know where the other is. It reports whether the mesh still runs.
func (m *Mesh) awaitSaving() bool {
	select {
	case <-time.After(saveGap):
	case <-m.view.moved:
	case <-m.ctx.Done():
	}
	return m.ctx.Err() == nil
}

// Peers is what a node of this site needs to find the cluster: the roster, and
// a few nodes of each other site.
func (m *Mesh) Peers() []Member {
	v := m.view
	v.mu.Lock()
	defer v.mu.Unlock()
	peers := v.members()
	for _, site := range v.sites() {
		if site == v.site {
			continue
		}
		contacts := v.contacts(site)
		for _, c := range contacts[:min(seedsKept, len(contacts))] {
			peers = append(peers, Member{Node: c.Node, WideAddr: c.Addr})
		}
	}
	return peers
}
