package mesh

import (
	"bytes"
	"encoding/json"
	"net"
	"testing"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
)

func fuzzMesh() *Mesh {
	self := Member{Node: "a/0", Addr: "a:1", WideAddr: "a:1"}
	return &Mesh{config: Config{Self: self}, view: newView(self, []Member{{Node: "b/0", WideAddr: "b:1"}})}
}

// useView does what a running node does with whatever it has been told.
func useView(t *testing.T, m *Mesh) {
	for _, site := range m.Sites() {
		for _, p := range m.view.paths(piece.Node(site+"/x"), true) {
			m.view.sound(p)
		}
	}
	if len(m.Roster()) == 0 {
		t.Error("the node has forgotten itself")
	}
	m.Peers()
}

func FuzzNews(f *testing.F) {
	f.Add(must(codec.Wire.Marshal(news{
		Notices:       []notice{{Version: version{Count: 1}, Lead: contact{Node: "c/1"}, Gateways: []contact{{Node: "c/2", Addr: "c:2"}}, Down: []piece.Site{"b"}}},
		Members:       []Member{{Node: "a/1", Addr: "a:2", Alive: true}},
		StatusChanges: []StatusChange{{Name: "b", Standing: Removed}},
	})))
	f.Fuzz(func(t *testing.T, data []byte) {
		var heard news
		if codec.Wire.Unmarshal(data, &heard) != nil {
			return
		}
		m := fuzzMesh()
		g := gossip{mesh: m, following: true, stream: &Stream[news, news]{conn: &conn{peer: "a/1"}}, notices: map[piece.Site]version{}}
		g.absorb(heard)
		g.compose()
		useView(t, m)
	})
}

func FuzzPeersFile(f *testing.F) {
	f.Add(must(json.Marshal(savedPeers{Format: peersFormat, Peers: fuzzMesh().Peers(), StatusChanges: []StatusChange{{Name: "b/0", Standing: Draining, Count: 1}}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		var saved savedPeers
		if json.Unmarshal(data, &saved) != nil {
			return
		}
		m := fuzzMesh()
		m.view = newView(m.config.Self, saved.Peers)
		m.Enact(saved.StatusChanges...)
		useView(t, m)
	})
}

func FuzzStreamBytes(f *testing.F) {
	frames := appendFrame(appendFrame(nil, nil), must(codec.Wire.Marshal(tunnelRequest{Onwards: path{"b/0"}})))
	var compressed bytes.Buffer
	if err := compressTo(&compressed)(frames); err != nil {
		f.Fatal(err)
	}
	f.Add(frames, false)
	f.Add(compressed.Bytes(), true)
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1}, false)
	f.Fuzz(func(t *testing.T, data []byte, wide bool) {
		m := fuzzMesh()
		m.ctx = t.Context()
		near, far := net.Pipe()
		go func() {
			_, _ = far.Write(data)
			far.Close()
		}()
		c := &conn{Conn: near, socket: m.newSocket(near), peer: "a/1"}
		if wide {
			c.peer = "b/0"
		}
		s := newStream[tunnelAnswer, tunnelRequest](m, c)
		for {
			if _, err := s.Recv(); err != nil {
				return
			}
		}
	})
}
