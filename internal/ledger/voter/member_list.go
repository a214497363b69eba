package voter

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"braid/internal/base/piece"
)

// A MemberID names one seat, or membership, of the ledger, with one log. It is never used again:
// a node that has lost any of its log comes back in a new seat.
type MemberID uint64

func (s MemberID) String() string { return strconv.FormatUint(uint64(s), 16) }

// socket is the file, in the child's working folder, that leads to the seat.
func (s MemberID) socket() string { return s.String() + ":0" }

func (s MemberID) url() string { return "unix://" + s.socket() }

func (s MemberID) urls() types.URLs { return types.MustNewURLs([]string{s.url()}) }

// A Member keeps a copy of the ledger. A learner does not vote.
type Member struct {
	Seat    MemberID   `cbor:"Seat" json:"Seat"`
	Node    piece.Node `cbor:"Node" json:"Node"`
	Learner bool       `cbor:"Learner,omitempty" json:"Learner"`
}

// name is what etcd calls the member.
func (m Member) name() string { return m.Seat.String() + "@" + string(m.Node) }

func parseName(name string) (Member, error) {
	seat, node, _ := strings.Cut(name, "@")
	n, err := strconv.ParseUint(seat, 16, 64)
	if err != nil {
		return Member{}, fmt.Errorf("etcd has a member %q that braid did not add", name)
	}
	return Member{Seat: MemberID(n), Node: piece.Node(node)}, nil
}

// An Origin tells apart the ledgers that restores have made. It is zero for a cluster's first.
type Origin struct {
	// Era is the minute of the restore, or more if that is needed to be above all that its node had met.
	Era uint64 `cbor:"Era,omitempty" json:"Era"`
	// After is the highest era that the restored node had met under disk format 10 or earlier, which kept no names. It counts as knowing all up to that.
	After      uint64     `cbor:"After,omitempty" json:"After"`
	RestoredAt piece.Node `cbor:"RestoredAt,omitempty" json:"RestoredAt"`
	// Former names the members before the restore, with spaces between. Their sites still count, though they have no seat yet.
	Former string `cbor:"Former,omitempty" json:"Former,omitempty"`
	// Knew names the other restores that the restored node knew of; see knownRestores.
	Knew string `cbor:"Knew,omitempty" json:"Knew,omitempty"`
	// OwnCopy says that a member's database was restored, and not a backup.
	OwnCopy bool `cbor:"OwnCopy,omitempty" json:"OwnCopy,omitempty"`
	// Epoch is for a site's log, where After is the era before this one; see sitelog.Epoch.
	Epoch uint64 `cbor:"Epoch,omitempty" json:"Epoch,omitempty"`

	_ struct{} `retired:"MayLack"`
}

// A MemberList lists the members, in order of seat, as of an index in the log.
type MemberList struct {
	Origin
	Index   uint64   `cbor:"Index" json:"Index"`
	Members []Member `cbor:"Members" json:"Members"`
}

func newMemberList(origin Origin, index uint64, members []Member) MemberList {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Seat, b.Seat) })
	return MemberList{origin, index, members}
}

// indexBits are those of an edition below its era.
const indexBits = 36

// edition rises with each newer member list. It is 0 for none.
func (r MemberList) edition() uint64 {
	if len(r.Members) == 0 {
		return 0
	}
	return r.Era<<indexBits + r.Index + 1
}

func (r MemberList) has(seat MemberID) bool {
	return slices.ContainsFunc(r.Members, func(m Member) bool { return m.Seat == seat })
}

func (r MemberList) voters() []Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Learner })
}

func foundingMemberList(founders []piece.Node) MemberList {
	var members []Member
	for _, node := range founders {
		id := piece.Name(node)
		members = append(members, Member{Seat: MemberID(binary.BigEndian.Uint64(id[:])), Node: node})
	}
	return newMemberList(Origin{}, 0, members)
}

const maxVoters = 7

// votersAmong is how many of so many members vote. An even number would survive
// no more losses than the odd number below it.
func votersAmong(members int) int { return max(0, min(members-1+members%2, maxVoters)) }

// enoughMembers survive the loss of any two disks. A cluster of fewer sites keeps
// more than one at some, if it has the nodes.
const enoughMembers = 5

// perSite is the most members that a site keeps. Of three sites or more, none
// has half the votes.
func perSite(sites int) int { return (enoughMembers - 1 + sites) / max(1, sites) }

// spread picks the first item of each site, and then others until there are enough.
func spread[T any](items []T, sites int, siteOf func(T) piece.Site) (firsts, others []T) {
	taken := map[piece.Site]int{}
	for _, item := range items {
		if taken[siteOf(item)]++; taken[siteOf(item)] == 1 {
			firsts = append(firsts, item)
		} else if taken[siteOf(item)] <= perSite(sites) {
			others = append(others, item)
		}
	}
	return firsts, others[:max(0, min(len(others), enoughMembers-len(firsts)))]
}

// Founders picks a new cluster's voters: each site's first node and, if those are
// few, the last ones too. The second is left to lead its site.
func Founders(nodes []piece.Node) []piece.Node {
	firsts, _ := spread(nodes, 1, piece.Node.Site)
	rest := slices.DeleteFunc(slices.Clone(nodes), func(n piece.Node) bool { return slices.Contains(firsts, n) })
	slices.Reverse(rest)
	_, others := spread(slices.Concat(firsts, rest), len(firsts), piece.Node.Site)
	return slices.Concat(firsts, others)[:votersAmong(len(firsts)+len(others))]
}
