package lead_test

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"
	"time"

	"braid/internal/lead"
	"braid/internal/mesh"
	"braid/internal/piece"

	"github.com/zeebo/xxh3"
)

// These benchmarks cost the designs that lost to the paged audit (journal/stored-files.md).

// BenchmarkRivalEveryFile has each node name all its files when it connects.
func BenchmarkRivalEveryFile(b *testing.B) {
	for _, nights := range []int{1, 7, 30} {
		b.Run(fmt.Sprint(nights, " nights"), func(b *testing.B) {
			for b.Loop() {
				a, before := hamburg(nights), liveHeap()
				t := &takeOver{archive: a, lead: newLead(3)}
				for node := range a.nodes {
					news := lead.News{Slots: 4}
					for owner := range a.owners() {
						name, _, _ := a.owner(owner)
						for _, f := range a.filesOn(node, owner) {
							news.Gained = append(news.Gained, lead.Hold{Owner: name, File: f, Durable: true})
						}
					}
					t.hear(node, news)
				}
				b.ReportMetric(t.work.Seconds(), "s-of-work")
				b.ReportMetric(float64(t.heard)/1e6, "MB-heard")
				b.ReportMetric(float64(liveHeap()-before)/1e6, "MB-of-heap")
				runtime.KeepAlive(t)
			}
		})
	}
}

type summary struct {
	_            struct{} `cbor:",toarray"`
	Owner        piece.Owner
	Files, Bytes int64
	Digest       uint64
}

// BenchmarkRivalSummaries has each node send a summary for each owner. The lead keeps
// each node's, as it must to take them out again, and to know an absent node's owners.
func BenchmarkRivalSummaries(b *testing.B) {
	type kept struct {
		node, files int32
		digest      uint64
	}
	for _, scale := range []int{1, 32} {
		b.Run(fmt.Sprint("splits x", scale), func(b *testing.B) {
			for b.Loop() {
				a, before, byOwner := hamburg(90), liveHeap(), map[piece.Owner][]kept{}
				a.splits *= scale
				var work time.Duration
				var heard, count, copies int
				for node := range a.nodes {
					var all []summary
					for owner := range a.owners() {
						name, files, each := a.owner(owner)
						if n := (files*each - (node+owner*151)%a.nodes + a.nodes - 1) / a.nodes; n > 0 {
							all, copies = append(all, summary{Owner: name, Files: int64(n), Bytes: int64(n) << 28, Digest: xxh3.HashString(string(name))}), copies+n
						}
					}
					wire, _ := mesh.Codec{}.Marshal(all)
					began := time.Now()
					all = nil
					_ = mesh.Codec{}.Unmarshal(wire, &all)
					for _, s := range all {
						byOwner[s.Owner] = append(byOwner[s.Owner], kept{int32(node), int32(s.Files), s.Digest})
					}
					work, heard, count = work+time.Since(began), heard+len(wire), count+len(all)
				}
				b.ReportMetric(work.Seconds(), "s-of-work")
				b.ReportMetric(float64(heard)/1e6, "MB-heard")
				b.ReportMetric(float64(count)/1e6, "M-summaries")
				b.ReportMetric(float64(copies)/1e6, "M-copies")
				b.ReportMetric(float64(liveHeap()-before)/1e6, "MB-of-heap")
				runtime.KeepAlive(byOwner)
			}
		})
	}
}

// BenchmarkRivalComputed places 16,384 groups by rendezvous hashing, and counts
// the copies that must move when a site of 400 nodes gains 40.
func BenchmarkRivalComputed(b *testing.B) {
	const groups = 1 << 14
	place := func(group, nodes int) (best [3]int) {
		var lots [3]uint64
		for n := range nodes {
			lot, at := xxh3.Hash(binary.BigEndian.AppendUint64(nil, uint64(group)<<32|uint64(n))), n
			for i := range best {
				if lot > lots[i] {
					lots[i], lot, best[i], at = lot, lots[i], at, best[i]
				}
			}
		}
		return best
	}
	for b.Loop() {
		moved, held := 0, make([]int, 400)
		for g := range groups {
			for _, n := range place(g, 440) {
				moved += n / 400
			}
			for _, n := range place(g, 400) {
				held[n]++
			}
		}
		most := 0
		for _, n := range held {
			most = max(most, n)
		}
		b.ReportMetric(100*float64(moved)/(3*groups), "%-moved")
		b.ReportMetric(float64(most)/(3.0*groups/400), "fullest/mean")
	}
}
