package survey

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

func TestTheDoctorNamesWhatMachinesLack(t *testing.T) {
	type nodes map[piece.Node]Machine
	const why = "no such module"
	for name, c := range map[string]struct {
		nodes        nodes
		text, advice string
	}{
		"sound":            {nodes: nodes{"a/0": {ID: "x", Memory: 8, MemoryLimit: 8}, "b/0": {ID: "y"}}},
		"one site, no BBR": {nodes: nodes{"a/0": {ID: "x", NoBBR: why}, "a/1": {ID: "y", NoBBR: why}}},
		"a lab, no BBR":    {nodes: nodes{"a/0": {ID: "x", NoBBR: why}, "b/0": {ID: "x", NoBBR: why}}},
		"a lab, many nodes that each fit": {
			nodes: nodes{"a/0": {ID: "x", Memory: 6, MemoryLimit: 8}, "a/1": {ID: "x", Memory: 6, MemoryLimit: 8}},
		},
		"two sites, no BBR": {
			nodes{"a/0": {ID: "x", NoBBR: why}, "b/0": {ID: "y"}, "b/1": {ID: "z", NoBBR: why}},
			"links from a/0, b/1 will be slow if they lose packets: " + why, "modprobe tcp_bbr",
		},
		"too much memory": {
			nodes{"a/0": {ID: "x"}, "a/1": {ID: "x", Memory: 32 << 30, MemoryLimit: 16 << 30}},
			"`memory` is more than the machine or its cgroup allows at a/1 (32 GiB of 16 GiB)", "lower `memory`",
		},
	} {
		p := Picture{Sites: []Site{{Name: "a"}, {Name: "b"}}}
		for i, s := range p.Sites {
			var checkup Checkup
			for _, node := range slices.Sorted(maps.Keys(c.nodes)) {
				if node.Site() == s.Name {
					checkup.add(node, Vitals{Node: node, Machine: c.nodes[node]})
				}
			}
			if err := (mesh.Codec{}).Unmarshal(wire(t, checkup), &p.Sites[i].Checkup); err != nil {
				t.Fatal(err)
			}
		}
		found := slices.DeleteFunc(p.Findings(), func(f Finding) bool { return f.Check != "machines" })
		switch {
		case len(found) != 1:
			t.Errorf("%s: found %v", name, found)
		case c.text == "" && found[0].Level != OK:
			t.Errorf("%s: found %v, and should find nothing", name, found)
		case c.text != "" && (found[0].Level != Warning || found[0].Text != c.text || !strings.Contains(found[0].Advice, c.advice)):
			t.Errorf("%s: found %v, want %q", name, found, c.text)
		}
	}
}
