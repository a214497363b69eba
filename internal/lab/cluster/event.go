package cluster

import (
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
)

// Inject starts a checked event now, whatever its times say, and returns what
// ends it. Cancels and retries are a client's business, and are refused.
func (c *Cluster) Inject(event scenario.Event) (undo func() error, err error) {
	kind, target := event.What()
	onNodes := func(do, undo func(*Node) error) (func() error, error) {
		nodes := c.Nodes(target)
		return func() error { return Each(nodes, undo) }, Each(nodes, do)
	}
	switch kind {
	case scenario.Kill:
		return onNodes((*Node).Kill, (*Node).Restart)
	case scenario.Pause:
		return onNodes((*Node).Pause, (*Node).Resume)
	case scenario.Wipe:
		return onNodes((*Node).Wipe, (*Node).Restart)
	case scenario.Rewind:
		return onNodes((*Node).Rewind, (*Node).Restart)
	case scenario.Corrupt:
		return onNodes(func(n *Node) error { _, err := n.Corrupt(); return err }, func(*Node) error { return nil })
	case scenario.Cut, scenario.Reshape:
		if c.Network == nil {
			return nil, errors.New("the cluster is unshaped, so its links cannot change")
		}
		if kind == scenario.Cut {
			return func() error { return c.Network.Mend(piece.Site(target)) }, c.Network.Cut(piece.Site(target))
		}
		return c.reshape(event)
	}
	return nil, fmt.Errorf("%s is not a fault", kind)
}

func (c *Cluster) reshape(event scenario.Event) (undo func() error, err error) {
	before := map[network.Link]float64{}
	for _, link := range []network.Link{{From: event.Link[0], To: event.Link[1]}, {From: event.Link[1], To: event.Link[0]}} {
		before[link] = c.Network.Rate(link)
		err = errors.Join(err, c.Network.SetRate(link, *event.Mbps))
		if event.OneWay {
			break
		}
	}
	return func() (err error) {
		for link, mbps := range before {
			err = errors.Join(err, c.Network.SetRate(link, mbps))
		}
		return err
	}, err
}

// SitesUp lists the sites that are not cut, and have a node running.
func (c *Cluster) SitesUp() (up []piece.Site) {
	for _, site := range c.Sites {
		if cut := c.Network != nil && c.Network.IsCut(site.Name); !cut && slices.ContainsFunc(c.Nodes(string(site.Name)), (*Node).Up) {
			up = append(up, site.Name)
		}
	}
	return up
}
