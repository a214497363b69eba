package survey

import (
	"encoding/json"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/place"
	"braid/internal/lab/garble"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

func wire(f testing.TB, message any) []byte {
	data, err := mesh.Codec{}.Marshal(message)
	if err != nil {
		f.Fatal(err)
	}
	return data
}

// FuzzStory draws a job from whatever a driver says of it, or the ledger has kept.
func FuzzStory(f *testing.F) {
	bounds := piece.Bounds{{2, 'b', 0, 2, 0x80, 0, 0, 1}}
	seed := wire(f, job.Status{Sites: []piece.Site{"a", "b"}, Stages: []job.StageStatus{{
		Sites:  []job.SiteProgress{{Site: "a"}, {Site: "b"}},
		Key:    []job.KeyTerm{{Type: "VARCHAR"}, {Type: "DATE"}},
		Market: &job.Market{Market: place.Market{Bids: make([]place.Bid, 2)}, Reducers: []int{0, 1}},
		Groups: []job.GroupStatus{
			{Range: bounds.Range(0), Held: []int64{1, 2}, Reducer: "b", Why: "near", Rematched: time.Second},
			{Range: bounds.Range(1), Offered: "a", Moves: []job.Move{{From: "b", To: "a"}}, Detour: &job.Detour{}},
		},
	}}})
	for draw := range uint64(300) {
		f.Add(seed, draw)
	}
	f.Fuzz(func(t *testing.T, data []byte, draw uint64) {
		var status job.Status
		if (mesh.Codec{}).Unmarshal(data, &status) != nil {
			return
		}
		if garble.Fields(&status, draw); status.Check() == nil {
			runOf(status)
		}
	})
}

// FuzzReports draws the night from whatever a lead says of its site.
func FuzzReports(f *testing.F) {
	f.Add(wire(f, report{
		Census: Census{Lead: "b/0", Up: 2, Absent: []piece.Node{"b/1"}},
		Links:  map[piece.Site]linkReport{"a": {Rate: 1, RTT: time.Second}},
		Jobs:   map[tabledb.JobID]brief{"j": {Left: time.Hour, Percent: 1}},
		Unsent: []unsent{{Link: [2]piece.Site{"a", "b"}, Bytes: 1}},
	}), wire(f, Checkup{Room: 0.5, Ahead: time.Hour, Clocks: map[piece.Node]time.Duration{"b/1": 1}, Lost: map[string]int{"t": 1}}), uint64(0))
	f.Fuzz(func(t *testing.T, said, found []byte, draw uint64) {
		p, reports := sound(), make([]report, 3)
		if (mesh.Codec{}).Unmarshal(said, &reports[1]) != nil || (mesh.Codec{}).Unmarshal(found, &p.Sites[1].Checkup) != nil {
			return
		}
		garble.Fields(&reports[1], draw)
		garble.Fields(&p.Sites[1].Checkup, draw)
		p.Sites[1].Census = reports[1].Census
		p.addLinks(reports)
		p.addJobs(history{jobs: map[tabledb.JobID]ledger.Job{"j": {ID: "j", State: ledger.Running, Driver: "b"}}}, reports)
		if _, err := json.Marshal([]any{p, p.Findings()}); err != nil {
			t.Errorf("the page would be blank: %v", err)
		}
	})
}
