package voter

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"braid/internal/piece"
)

// A Seat is one membership of the ledger, with one log. It is never used again:
// a node that has lost any of its log comes back in a new seat.
type Seat uint64

func (s Seat) String() string { return strconv.FormatUint(uint64(s), 16) }

// socket is the file, in the child's working folder, that leads to the seat.
func (s Seat) socket() string { return s.String() + ":0" }

func (s Seat) url() string { return "unix://" + s.socket() }

// A Member keeps a copy of the ledger. A learner does not vote.
type Member struct {
	Seat    Seat
	Node    piece.Node
	Learner bool `cbor:",omitempty"`
}

// name is what etcd calls the member.
func (m Member) name() string { return m.Seat.String() + "@" + string(m.Node) }

func parseName(name string) (Member, error) {
	seat, node, _ := strings.Cut(name, "@")
	n, err := strconv.ParseUint(seat, 16, 64)
	if err != nil {
		return Member{}, fmt.Errorf("etcd has a member %q that braid did not add", name)
	}
	return Member{Seat: Seat(n), Node: piece.Node(node)}, nil
}

// A Roll lists the members, in order of seat, as of an index in the log.
type Roll struct {
	// Era is 0 until the ledger is restored, and then the minute of that.
	Era     uint64 `cbor:",omitempty"`
	Index   uint64
	Members []Member
}

func newRoll(era, index uint64, members []Member) Roll {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Seat, b.Seat) })
	return Roll{era, index, members}
}

// edition rises with each newer roll. It is 0 for none.
func (r Roll) edition() uint64 {
	if len(r.Members) == 0 {
		return 0
	}
	return r.Era<<36 + r.Index + 1
}

func (r Roll) has(seat Seat) bool {
	return slices.ContainsFunc(r.Members, func(m Member) bool { return m.Seat == seat })
}

func (r Roll) voters() []Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Learner })
}

func foundingRoll(founders []piece.Node) Roll {
	var members []Member
	for _, node := range founders {
		id := piece.Name(node)
		members = append(members, Member{Seat: Seat(binary.BigEndian.Uint64(id[:])), Node: node})
	}
	return newRoll(0, 0, members)
}

const maxVoters = 7

// votersAmong is how many of so many members vote. An even number would survive
// no more losses than the odd number below it.
func votersAmong(members int) int { return max(0, min(members-1+members%2, maxVoters)) }

// perSite is how many members each site keeps. A cluster too small to survive
// the loss of a site can still survive that of a node.
func perSite(sites int) int { return (2 + sites) / max(1, sites) }

// Founders picks a new cluster's voters, from the first nodes of each site.
func Founders(nodes []piece.Node) []piece.Node {
	sites := map[piece.Site]bool{}
	for _, n := range nodes {
		sites[n.Site()] = true
	}
	var picked []piece.Node
	taken := map[piece.Site]int{}
	for _, n := range nodes {
		if taken[n.Site()]++; taken[n.Site()] <= perSite(len(sites)) {
			picked = append(picked, n)
		}
	}
	return picked[:votersAmong(len(picked))]
}
